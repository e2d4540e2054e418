package client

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
	// maxIdle is how long a connection may rest and still be used. It is far below
	// the time after which a node closes one.
	maxIdle = 30 * time.Second
	// deadlineSlack is how much longer than attemptTimeout a call may last.
	deadlineSlack = 2 * time.Second
)

// pool makes HTTP/1.1 calls to one node on keep-alive connections, in the caller's
// own goroutine. net/http's Transport passes each call through two more, and wakes
// each of them. The pool need not watch an idle connection as those do: if the node
// has closed one, the attempt fails and is made again.
//
// It holds no more connections than it has had callers at once.
type pool struct {
	client *Client
	life   context.Context

	mu   sync.Mutex
	idle []*pooledConn // The last to be used comes last.
}

type pooledConn struct {
	net.Conn
	buffers *bufio.ReadWriter
	rested  time.Time

	deadline time.Time
	unsent   error // Why the last request could not be written whole.
}

// Do implements connect.HTTPClient. The call ends by its context's deadline, or
// else soon after attemptTimeout, or with the pool's life.
func (p *pool) Do(request *http.Request) (*http.Response, error) {
	request.Header["Authorization"] = p.client.authorization
	conn, err := p.take(request.URL)
	if err != nil {
		return nil, err
	}
	conn.send(request.Context(), func(w *bufio.Writer) error { return request.Write(w) })
	return p.receive(conn)
}

// take returns a connection for one call, which must end in receive or putBack.
func (p *pool) take(to *url.URL) (*pooledConn, error) {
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
		if deadline = c.deadline; time.Until(deadline) < attemptTimeout {
			deadline = time.Now().Add(attemptTimeout + deadlineSlack)
		}
	}
	if !deadline.Equal(c.deadline) {
		c.deadline = deadline
		_ = c.SetDeadline(deadline) // If it is closed, the write says so.
	}
	c.unsent = cmp.Or(write(c.buffers.Writer), c.buffers.Flush())
}

// receive reads the head of a response. Closing its body puts the connection back.
func (p *pool) receive(conn *pooledConn) (*http.Response, error) {
	response, err := http.ReadResponse(conn.buffers.Reader, nil)
	if err != nil {
		_ = conn.Close()
		p.closeIdle() // If the node has restarted, each of them would fail a call too.
		return nil, cmp.Or(conn.unsent, err)
	}
	response.Body = &pooledBody{Reader: response.Body, pool: p, conn: conn, keepAlive: !response.Close && conn.unsent == nil}
	return response, nil
}

func (p *pool) putBack(conn *pooledConn) {
	conn.rested = time.Now()
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, conn)
}

func (p *pool) takeIdle() *pooledConn {
	p.mu.Lock()
	defer p.mu.Unlock()
	for len(p.idle) > 0 {
		conn := p.idle[len(p.idle)-1]
		p.idle = p.idle[:len(p.idle)-1]
		if time.Since(conn.rested) < maxIdle {
			return conn
		}
		_ = conn.Close()
	}
	return nil
}

// dropOne closes a connection that has rested for some time, if there is one.
func (p *pool) dropOne(rested time.Duration) bool {
	p.mu.Lock()
	if len(p.idle) == 0 || time.Since(p.idle[0].rested) < rested {
		p.mu.Unlock()
		return false
	}
	conn := p.idle[0]
	p.idle[0], p.idle = nil, p.idle[1:]
	p.mu.Unlock()
	_ = conn.Close()
	return true
}

func (p *pool) closeIdle() {
	p.mu.Lock()
	defer p.mu.Unlock()
	for _, conn := range p.idle {
		_ = conn.Close()
	}
	p.idle = nil
}

func (p *pool) dial(u *url.URL) (*pooledConn, error) {
	port := cmp.Or(u.Port(), map[string]string{"http": "80", "https": "443"}[u.Scheme])
	conn, err := p.client.dial(p.life, "tcp", net.JoinHostPort(u.Hostname(), port))
	if err != nil {
		return nil, err
	}
	if u.Scheme == "https" {
		config := p.client.options.TLS.Clone()
		config.ServerName, config.NextProtos = cmp.Or(config.ServerName, u.Hostname()), []string{"http/1.1"}
		conn = tls.Client(conn, config)
	}
	return &pooledConn{Conn: conn, buffers: bufio.NewReadWriter(bufio.NewReader(conn), bufio.NewWriter(conn))}, nil
}

// pooledBody keeps its connection until it is closed.
type pooledBody struct {
	io.Reader
	pool             *pool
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
