package gateway

import (
	"bytes"
	"crypto/tls"
	"errors"
	"net"
	"strings"

	"golang.org/x/net/http2"
)

// readPreface reads until it is clear which protocol a connection speaks. It returns HTTP/2's
// whole preface, or else the first bytes of a request in HTTP/1.1.
//
// It ignores empty lines before those, as RFC 9112 (2.2) advises. net/http does so only before a request that follows a POST.
func (s *Server) readPreface(plaintext net.Conn) (first string, err error) {
	buffer := make([]byte, len(http2.ClientPreface))
	for len(first) < len(buffer) && strings.HasPrefix(http2.ClientPreface, first) {
		n, err := plaintext.Read(buffer[:len(buffer)-len(first)])
		if n == 0 {
			return "", err
		}
		arrived := buffer[:n]
		if first == "" {
			arrived = bytes.TrimLeft(arrived, "\r\n")
		}
		if len(arrived) == 0 {
			s.awaitTurn(nil)
		}
		first += string(arrived)
	}
	if secure, ok := plaintext.(*tls.Conn); ok && secure.ConnectionState().NegotiatedProtocol == http2.NextProtoTLS && first != http2.ClientPreface {
		return "", errors.New("it chose HTTP/2, and sent another preface") // RFC 9113, 3.4.
	}
	return first, nil
}

// http1Conn is a connection as net/http reads it: above TLS, if there is any, and from its start.
type http1Conn struct {
	net.Conn // A *tls.Conn, or else conn.
	conn     *conn
	unread   string // What readPreface took.
}

func (c *http1Conn) Read(b []byte) (int, error) {
	if c.unread == "" {
		return c.Conn.Read(b)
	}
	n := copy(b, c.unread)
	c.unread = c.unread[n:]
	return n, nil
}

// CloseWrite lets net/http refuse a long request without a TCP reset, which would
// discard the answer before the client reads it.
func (c *http1Conn) CloseWrite() error {
	below := c.Conn
	if below == c.conn {
		below = c.conn.Conn
	}
	if half, ok := below.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return errors.ErrUnsupported
}
