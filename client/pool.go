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

// maxIdle is how long a connection may rest and still be used. It is far below
// the time after which a node closes one.
const maxIdle = 30 * time.Second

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
}

// Do implements connect.HTTPClient. The call ends by its context's deadline, or
// else by attemptTimeout, or with the pool's life.
func (p *pool) Do(request *http.Request) (*http.Response, error) {
	request.Header["Authorization"] = p.client.authorization
	return p.call(request.Context(), request.URL, func(w *bufio.Writer) error { return request.Write(w) })
}

// call is Do for a request that the caller spells out.
func (p *pool) call(ctx context.Context, to *url.URL, write func(*bufio.Writer) error) (*http.Response, error) {
	deadline, _ := ctx.Deadline()
	deadline = cmp.Or(deadline, time.Now().Add(attemptTimeout))
	conn := p.takeIdle()
	if conn == nil {
		var err error
		if conn, err = p.dial(to); err != nil {
			return nil, err
		}
	}
	response, err := conn.exchange(write, deadline)
	if err != nil {
		_ = conn.Close()
		p.closeIdle() // If the node has restarted, each of them would fail a call too.
		return nil, err
	}
	response.Body = &pooledBody{Reader: response.Body, pool: p, conn: conn, keepAlive: !response.Close}
	return response, nil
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

func (c *pooledConn) exchange(write func(*bufio.Writer) error, deadline time.Time) (*http.Response, error) {
	if err := c.SetDeadline(deadline); err != nil {
		return nil, err
	}
	// A node may refuse a long request without reading it all, so a failed write
	// can still have an answer.
	unsent := cmp.Or(write(c.buffers.Writer), c.buffers.Flush())
	response, err := http.ReadResponse(c.buffers.Reader, nil)
	if err != nil {
		return nil, cmp.Or(unsent, err)
	}
	response.Close = response.Close || unsent != nil
	return response, nil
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
	conn.rested = time.Now()
	b.pool.mu.Lock()
	defer b.pool.mu.Unlock()
	b.pool.idle = append(b.pool.idle, conn)
	return nil
}
