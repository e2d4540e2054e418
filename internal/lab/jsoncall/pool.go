package jsoncall

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"io"
	"net"
	"net/http"
	"net/url"
	"sync"
	"time"
)

const (
	// maxIdle is how long a connection may be idle and still be used. It is far below
	// the time after which a node closes one.
	maxIdle = 30 * time.Second
	// callTimeout is when the SDK takes an attempt to be lost.
	callTimeout = 10 * time.Second
	// deadlineSlack is how much longer than callTimeout a call may last.
	deadlineSlack = 2 * time.Second
)

// connPool makes HTTP/1.1 calls to one node on keep-alive connections, in the caller's
// own goroutine. net/http's Transport passes each call through two more, and wakes
// each of them. The pool need not watch an idle connection as those do: if the node
// has closed one, the attempt fails and is made again.
//
// It holds no more connections than it has had callers at once.
type connPool struct {
	*shared
	ctx context.Context // When it ends, every connection is closed.

	mu   sync.Mutex
	idle []*pooledConn // The last to be used comes last.
}

type pooledConn struct {
	net.Conn
	forget    func() bool // Stops the pool's context from closing it.
	buffers   *bufio.ReadWriter
	idleSince time.Time

	deadline time.Time
	unsent   error // Why the last request could not be written whole.
}

func (c *pooledConn) Close() error {
	c.forget()
	return c.Conn.Close()
}

// Do implements connect.HTTPClient. The call ends by its context's deadline, or
// else soon after callTimeout, or when the pool's context ends.
func (p *connPool) Do(request *http.Request) (*http.Response, error) {
	request.Header["Authorization"] = p.authorization
	conn, err := p.take(request.URL)
	if err != nil {
		return nil, err
	}
	conn.send(request.Context(), func(w *bufio.Writer) error { return request.Write(w) })
	return p.receive(conn)
}

// take returns a connection for one call, which must end in receive or putBack.
func (p *connPool) take(to *url.URL) (*pooledConn, error) {
	if conn := p.takeIdle(); conn != nil {
		return conn, nil
	}
	return p.dial(to)
}

// send keeps its error for receive. A node may refuse a long request without
// reading it all, so a failed write can still have an answer.
func (c *pooledConn) send(ctx context.Context, write func(*bufio.Writer) error) {
	deadline, ok := ctx.Deadline()
	if !ok {
		// Moving a deadline moves a timer, so one is made to last for many calls.
		if deadline = c.deadline; time.Until(deadline) < callTimeout {
			deadline = time.Now().Add(callTimeout + deadlineSlack)
		}
	}
	if !deadline.Equal(c.deadline) {
		c.deadline = deadline
		_ = c.SetDeadline(deadline) // If it is closed, the write says so.
	}
	c.unsent = cmp.Or(write(c.buffers.Writer), c.buffers.Flush())
}

// receive reads the head of a response. Closing its body puts the connection back.
func (p *connPool) receive(conn *pooledConn) (*http.Response, error) {
	response, err := http.ReadResponse(conn.buffers.Reader, nil)
	if err != nil {
		_ = conn.Close()
		p.closeIdle() // If the node has restarted, each of them would fail a call too.
		return nil, cmp.Or(conn.unsent, err)
	}
	response.Body = &pooledBody{Reader: response.Body, pool: p, conn: conn, keepAlive: !response.Close && conn.unsent == nil}
	return response, nil
}

func (p *connPool) putBack(conn *pooledConn) {
	conn.idleSince = time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, conn)
}

func (p *connPool) takeIdle() *pooledConn {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.idle) > 0 {
		conn := p.idle[len(p.idle)-1]
		p.idle = p.idle[:len(p.idle)-1]
		if time.Since(conn.idleSince) < maxIdle {
			return conn
		}
		_ = conn.Close()
	}
	return nil
}

// closeOneIdle closes a connection that has been idle for at least d, if there is one.
func (p *connPool) closeOneIdle(d time.Duration) bool {
	p.mu.Lock()
	if len(p.idle) == 0 || time.Since(p.idle[0].idleSince) < d {
		p.mu.Unlock()
		return false
	}
	conn := p.idle[0]
	p.idle[0], p.idle = nil, p.idle[1:]
	p.mu.Unlock()
	_ = conn.Close()
	return true
}

func (p *connPool) closeIdle() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, conn := range p.idle {
		_ = conn.Close()
	}
	p.idle = nil
}

func (p *connPool) dial(u *url.URL) (*pooledConn, error) {
	port := cmp.Or(u.Port(), map[string]string{"http": "80", "https": "443"}[u.Scheme])
	conn, err := p.Dial(p.ctx, "tcp", net.JoinHostPort(u.Hostname(), port))
	if err != nil {
		return nil, err
	}
	tcp := conn
	forget := context.AfterFunc(p.ctx, func() { _ = tcp.Close() })
	if u.Scheme == "https" {
		config := p.tls.Clone()
		config.ServerName, config.NextProtos = cmp.Or(config.ServerName, u.Hostname()), []string{"http/1.1"}
		conn = tls.Client(conn, config)
	}
	return &pooledConn{Conn: conn, forget: forget, buffers: bufio.NewReadWriter(bufio.NewReader(conn), bufio.NewWriter(conn))}, nil
}

// pooledBody keeps its connection until it is closed.
type pooledBody struct {
	io.Reader
	pool             *connPool
	conn             *pooledConn
	keepAlive, ended bool
}

func (b *pooledBody) Read(into []byte) (int, error) {
	n, err := b.Reader.Read(into)
	b.ended = err == io.EOF
	return n, err
}

// Close gives the connection back, unless any of this response may still be on it.
func (b *pooledBody) Close() error {
	conn := b.conn
	if b.conn = nil; conn == nil {
		return nil
	}
	if !b.keepAlive || !b.ended {
		return conn.Close()
	}
	b.pool.putBack(conn)
	return nil
}
