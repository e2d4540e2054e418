package gateway

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// conn is a client's TCP connection, below TLS. It is charged to the anonymous pool
// until a request on it shows a valid token, and from then on to that token.
type conn struct {
	net.Conn
	server   *Server
	opened   time.Time
	atStart  bool         // The connection is plain HTTP, and its first request has not begun.
	evicted  bool         // Guarded by the anonymous pool's lock.
	requests atomic.Int64 // Those whose handlers are running.

	// mu is never held while the pool is charged, because that may close this connection.
	mu          sync.Mutex
	closed      bool
	owner       *account // Nil while the connection is anonymous.
	cost        int64    // What the owner, or else the pool, is charged for the connection itself.
	headerBytes int64    // What has arrived since a handler last ran.
}

// newConn returns nil if the connection had to be closed.
func (s *Server) newConn(socket net.Conn) *conn {
	c := &conn{Conn: socket, server: s, opened: time.Now(), cost: connectionCost}
	s.usage.openConnections.Add(1)
	if !c.anonymous().take(connectionCost, forRequests) {
		return nil
	}
	return c
}

func (c *conn) anonymous() anonymous { return anonymous{&c.server.usage.anonymous, c} }

// Read charges for a handshake or for headers as they arrive. No handler is running to
// do it, and net/http keeps what it has parsed for as long as the client withholds the rest.
func (c *conn) Read(p []byte) (int, error) {
	n, err := c.readPastEmptyLines(p)
	if n == 0 || c.requests.Load() > 0 {
		return n, err
	}
	if !c.chargeHeaders(int64(n)) {
		return 0, net.ErrClosed
	}
	return n, err
}

// chargeHeaders closes the connection if its payer has no room for n more bytes. One that
// has an owner must stay out of the anonymous pool, where a flood could have it evicted.
func (c *conn) chargeHeaders(n int64) bool {
	c.mu.Lock()
	if c.closed {
		c.mu.Unlock()
		return true // The next read fails.
	}
	owner, more := c.owner, unparsedCost(c.headerBytes+n)-unparsedCost(c.headerBytes)
	fits := owner == nil || more == 0 || owner.memory.take(more, forAnswers)
	if fits {
		c.headerBytes += n
	}
	c.mu.Unlock()

	if !fits {
		c.cutOff()
		return false
	}
	return owner != nil || more == 0 || c.anonymous().take(more, forRequests)
}

// payer returns whoever is charged for the connection. The caller holds mu.
func (c *conn) payer() payer {
	if c.owner != nil {
		return &c.owner.memory
	}
	return c.anonymous()
}

// readPastEmptyLines ignores empty lines before the first request, as RFC 9112 (2.2) advises.
// net/http does so only before a request that follows a POST.
func (c *conn) readPastEmptyLines(p []byte) (n int, err error) {
	for c.atStart && len(p) > 0 {
		n, err = c.Conn.Read(p)
		if n = copy(p, bytes.TrimLeft(p[:n], "\r\n")); n > 0 || err != nil {
			c.atStart = false
			return n, err
		}
	}
	return c.Conn.Read(p)
}

// unparsedCost is zero for ordinary headers, which connectionCost covers.
func unparsedCost(headerBytes int64) int64 {
	const ordinary = 1 << 10
	return headerFactor * min(max(headerBytes-ordinary, 0), maxHeaderBytes)
}

// beginRequest moves the connection to the request's account, if it is still anonymous and
// the account has room. The account is nil for a request without a valid token.
func (c *conn) beginRequest(r *http.Request, a *account) {
	c.requests.Add(1)
	c.mu.Lock()
	c.releaseHeaders()
	var more int64
	if c.owner == nil && !c.closed {
		cost := int64(connectionCost)
		if r.ProtoMajor == 2 {
			cost += http2Cost
		}
		if a != nil && a.takeConnection(cost) {
			c.anonymous().release(c.cost)
			c.owner = a
		} else {
			more = cost - c.cost
		}
		c.cost = cost
	}
	c.mu.Unlock()
	if more > 0 {
		c.anonymous().take(more, forRequests) // If this fails, the connection has been closed.
	}
}

func (c *conn) endRequest() { c.requests.Add(-1) }

func (c *conn) releaseHeaders() {
	if cost := unparsedCost(c.headerBytes); cost > 0 {
		c.payer().release(cost)
	}
	c.headerBytes = 0
}

// cutOff closes the connection because its client holds too much.
func (c *conn) cutOff() {
	c.server.metrics.cutOff.Inc()
	_ = c.Close() // It may be closed already.
}

func (c *conn) Close() error {
	c.mu.Lock()
	if !c.closed {
		c.closed = true
		c.server.usage.openConnections.Add(-1)
		c.releaseHeaders()
		if c.owner == nil {
			c.anonymous().release(c.cost)
		} else {
			c.owner.memory.release(c.cost)
			c.owner.connections.release(1)
		}
	}
	c.mu.Unlock()
	return c.Conn.Close()
}

// CloseWrite lets net/http refuse a long request without a TCP reset, which would
// discard the answer before the client reads it.
func (c *conn) CloseWrite() error {
	if half, ok := c.Conn.(interface{ CloseWrite() error }); ok {
		return half.CloseWrite()
	}
	return errors.ErrUnsupported
}

// connKey finds a request's *conn in its context.
type connKey struct{}

func withConn(ctx context.Context, c net.Conn) context.Context {
	if secure, ok := c.(*tls.Conn); ok {
		c = secure.NetConn()
	}
	return context.WithValue(ctx, connKey{}, c)
}
