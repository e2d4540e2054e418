package relay

import (
	"net"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/transport/socket"
)

func TestADirectCallerHearsNothingUntilThePowerIsBack(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	poller, err := socket.NewPoller(func() time.Duration { return time.Millisecond })
	if err != nil {
		t.Fatal(err)
	}
	defer poller.Close()
	power := new(Gate)
	conn, err := DialDirect(t.Context(), poller, listener.Addr().String(), power)
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	callee, err := listener.Accept()
	if err != nil {
		t.Fatal(err)
	}

	power.Shut()
	reset(callee.(*net.TCPConn))
	failures := make(chan error)
	go func() {
		_, err := conn.Read(make([]byte, 1))
		failures <- err
	}()
	go func() {
		var err error
		for err == nil {
			_, err = conn.Write([]byte("anyone there?"))
		}
		failures <- err
	}()
	go func() {
		_, err := DialDirect(t.Context(), poller, listener.Addr().String(), power)
		failures <- err
	}()
	select {
	case err := <-failures:
		t.Fatalf("a machine with no power said %v", err)
	case <-time.After(50 * time.Millisecond):
	}
	power.Open()
	for range 3 {
		if <-failures == nil {
			t.Error("a connection outlived its machine")
		}
	}
}
