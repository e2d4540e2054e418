package gateway

import (
	"net"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/server/config"
)

func TestTheKernelHoldsLittleForAClientThatReadsNothing(t *testing.T) {
	const little = 256 << 10
	listener, err := Listen(config.Node{APIListen: "127.0.0.1:0", URL: "http://127.0.0.1"})
	must(t, err)
	defer listener.Close()
	client, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	defer client.Close()
	must(t, client.(*net.TCPConn).SetReadBuffer(4096))
	socket, err := listener.Accept()
	must(t, err)
	defer socket.Close()

	held := 0
	for err == nil {
		var n int
		must(t, socket.SetWriteDeadline(time.Now().Add(time.Second)))
		n, err = socket.Write(make([]byte, 1<<20))
		held += n
	}
	if held > little {
		t.Errorf("the kernel holds %d KiB that are charged to no token", held>>10)
	}
}
