package relay

import (
	"context"
	"errors"
	"net"

	"github.com/kestrel-odds/homeward/internal/transport/socket"
)

var errWasOff = errors.New("the machine was off when it was dialled")

// DialDirect returns what a caller would get from a route with only a Target and a Callee, but
// with nothing in between. To forward a small message costs more than to send and receive it.
func DialDirect(ctx context.Context, poller *socket.Poller, target string, callee *Gate) (net.Conn, error) {
	if !callee.isShut() {
		conn, err := socket.Dial(ctx, target)
		if err == nil {
			conn, err = poller.Adopt(conn)
		}
		if err == nil {
			open, cancel := context.WithCancel(context.Background())
			return &direct{conn, callee, open, cancel}, nil
		}
		if !callee.isShut() { // Or else it was killed just now.
			return nil, err
		}
	}
	callee.wait(ctx)
	return nil, errWasOff
}

// direct keeps quiet about a failure for as long as the callee has no power.
type direct struct {
	net.Conn
	callee *Gate
	open   context.Context
	cancel context.CancelFunc
}

func (d *direct) Read(b []byte) (int, error)  { return d.hush(d.Conn.Read(b)) }
func (d *direct) Write(b []byte) (int, error) { return d.hush(d.Conn.Write(b)) }

// TryWrite writes what it can without waiting, which is nothing where there is no Poller.
func (d *direct) TryWrite(b []byte) int {
	if conn, ok := d.Conn.(interface{ TryWrite([]byte) int }); ok {
		return conn.TryWrite(b)
	}
	return 0
}

func (d *direct) hush(n int, err error) (int, error) {
	if err != nil {
		d.callee.wait(d.open)
	}
	return n, err
}

func (d *direct) Close() error {
	d.cancel()
	return d.Conn.Close()
}
