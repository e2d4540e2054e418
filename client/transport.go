package client

import (
	"context"
	"net"
	"net/http"
	"time"
)

const dialTimeout = 5 * time.Second

// transport speaks HTTP/2, with or without TLS, and adds the token to each request.
type transport struct {
	http.Transport
	authorization []string
}

func newTransport(life context.Context, c *Client) *transport {
	t := &transport{authorization: c.authorization}
	t.Protocols = new(http.Protocols)
	t.Protocols.SetHTTP2(true)
	t.Protocols.SetUnencryptedHTTP2(true)
	// Pings find a connection that has died alone, while the pool still works.
	t.HTTP2 = &http.HTTP2Config{SendPingTimeout: 5 * time.Second}
	t.TLSClientConfig, t.TLSHandshakeTimeout = c.options.TLS.Clone(), dialTimeout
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
