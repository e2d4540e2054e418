package client

import (
	"context"
	"net"
	"net/http"
	"time"
)

const (
	dialTimeout = 5 * time.Second
	idleTimeout = time.Minute
)

// transport adds the token to each request. It follows no redirects.
type transport struct {
	http.Transport
	authorization []string
}

// newMultiplexed speaks only HTTP/2, with or without TLS.
func newMultiplexed(life context.Context, c *Client) *transport {
	t := newTransport(life, c)
	t.Protocols.SetHTTP2(true)
	t.Protocols.SetUnencryptedHTTP2(true)
	// Pings find a connection that has died alone, while the pool still works.
	t.HTTP2 = &http.HTTP2Config{SendPingTimeout: 5 * time.Second}
	return t
}

// newPooled speaks only HTTP/1.1, where calls share no connection and no lock.
func newPooled(life context.Context, c *Client) *transport {
	t := newTransport(life, c)
	t.Protocols.SetHTTP1(true)
	t.MaxConnsPerHost, t.MaxIdleConnsPerHost = c.options.MaxConnections, c.options.MaxConnections
	return t
}

func newTransport(life context.Context, c *Client) *transport {
	t := &transport{authorization: []string{"Bearer " + c.token}}
	t.Protocols = new(http.Protocols)
	t.TLSClientConfig = c.options.TLS.Clone()
	t.TLSHandshakeTimeout, t.IdleConnTimeout = dialTimeout, idleTimeout
	t.DisableCompression = true
	t.DialContext = func(_ context.Context, network, address string) (net.Conn, error) {
		return c.dial(life, network, address)
	}
	return t
}

// Do implements connect.HTTPClient.
func (t *transport) Do(request *http.Request) (*http.Response, error) {
	request.Header["Authorization"] = t.authorization
	return t.RoundTrip(request)
}

// dial opens a connection that is closed when life ends. Cancelling requests is
// not enough, because it does not free a write that is stuck on a silent node.
func (c *Client) dial(life context.Context, network, address string) (net.Conn, error) {
	conn, err := c.options.Dial(life, network, address)
	if err != nil {
		return nil, err
	}
	return mortalConn{conn, context.AfterFunc(life, func() { _ = conn.Close() })}, nil
}

type mortalConn struct {
	net.Conn
	forget func() bool
}

func (c mortalConn) Close() error {
	c.forget()
	return c.Conn.Close()
}
