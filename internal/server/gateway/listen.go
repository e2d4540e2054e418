package gateway

import (
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"sync"
	"syscall"

	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/transport/socket"
)

// Listen opens a node's client port. Every call carries a token, so only a port
// that no other machine can reach may go without TLS.
func Listen(n config.Node) (net.Listener, error) {
	listener, err := socket.Listen(n.APIListen)
	if err != nil {
		return nil, err
	}
	// The socket is asked, since a name in api_listen could stand for anything.
	if !n.ServesTLS() && !listener.Addr().(*net.TCPAddr).IP.IsLoopback() {
		_ = listener.Close()
		return nil, fmt.Errorf("%s would take tokens in plain HTTP on %s, and only loopback may go without TLS: "+
			"begin its url with https://, or set its api_listen to 127.0.0.1", n.ID, n.APIListen)
	}
	return listener, nil
}

// guard puts the bound on connections in front of l, and then TLS if the node serves it.
func (s *Server) guard(l net.Listener) net.Listener {
	l = boundedListener{l, s}
	if s.tls == nil {
		return l
	}
	settings := s.tls.Clone()
	settings.NextProtos = []string{"h2", "http/1.1"}
	return tls.NewListener(l, settings)
}

// maxConnections leaves a quarter of the process's files to the disk and the
// peers. A node that cannot open a segment has to stop.
func maxConnections() int64 {
	const most = 1 << 16
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return most
	}
	return int64(min(files.Cur/4*3, most))
}

// boundedListener closes connections beyond the bound at once. Left in the kernel's
// backlog, their clients would wait there instead of trying another node.
type boundedListener struct {
	net.Listener
	*Server
}

func (l boundedListener) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		if l.admission.connections.take(1, l.limits.connections) {
			return &countedConn{Conn: conn, release: sync.OnceFunc(func() { l.admission.connections.release(1) })}, nil
		}
		l.metrics.connectionsRefused.Inc()
		_ = conn.Close()
	}
}

type countedConn struct {
	net.Conn
	release func()
}

func (c *countedConn) Close() error {
	c.release()
	return c.Conn.Close()
}

func (c *countedConn) CloseWrite() error { return closeWrite(c.Conn) }

// closeWrite lets net/http refuse a long request without a reset that would
// swallow its answer.
func closeWrite(conn net.Conn) error {
	if half, ok := conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return errors.ErrUnsupported
}
