package socket

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestADialledConnectionUsesReno(t *testing.T) {
	listener, err := Listen("127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	conn, err := Dial(t.Context(), listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer conn.Close()
	var algorithm string
	control(conn, func(fd int) { algorithm, err = unix.GetsockoptString(fd, unix.IPPROTO_TCP, unix.TCP_CONGESTION) })
	if algorithm != "reno" {
		t.Errorf("it uses %q (%v)", algorithm, err)
	}
}
