package gateway

import (
	"bufio"
	"net"
	"net/http"
	"slices"
)

// giveBack has a server take on a hijacked connection as if it were new, starting
// with the bytes that were read ahead.
func giveBack(server *http.Server, conn net.Conn, ahead *bufio.Reader) {
	returned, again := conn.(*returnedConn)
	if !again {
		returned = &returnedConn{Conn: conn}
	}
	unread, _ := ahead.Peek(ahead.Buffered())
	returned.unread = slices.Concat(unread, returned.unread)
	if l := (&loneListener{conn: returned}); server.Serve(l) != nil && !l.accepted {
		_ = conn.Close() // The server is shutting down.
	}
}

type returnedConn struct {
	net.Conn
	unread []byte
}

func (c *returnedConn) Read(p []byte) (int, error) {
	if len(c.unread) == 0 {
		return c.Conn.Read(p)
	}
	n := copy(p, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

func (c *returnedConn) CloseWrite() error { return closeWrite(c.Conn) }

// loneListener offers one connection. Serve then returns, and leaves it running.
type loneListener struct {
	conn     net.Conn
	accepted bool
}

func (l *loneListener) Accept() (net.Conn, error) {
	if l.accepted {
		return nil, net.ErrClosed
	}
	l.accepted = true
	return l.conn, nil
}

func (l *loneListener) Addr() net.Addr { return l.conn.LocalAddr() }
func (l *loneListener) Close() error   { return nil }
