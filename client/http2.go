package client

import (
	"context"
	"encoding/binary"
	"io"
	"net"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/api/lookup"
)

const (
	dialTimeout = 5 * time.Second
	// Pings find a dead connection that no health probe uses, such as that of stops. They close it before an attempt
	// on it times out, or the retry would take it too.
	pingAfter, pingLasts = 5 * time.Second, 3 * time.Second
	// maxIdle is far below the time after which a node closes an idle connection.
	maxIdle = 30 * time.Second
	// maxFrameBytes lets a batch of answers be one frame, and so one write.
	maxFrameBytes = 256 << 10
	// windowBytes is what a node may send on a stream in one round trip. At 600 ms, that is some 200,000 records a second.
	windowBytes = 16 << 20
)

var dialTCP = lookup.System.Through(&net.Dialer{Timeout: dialTimeout, Control: tune})

// http2Client speaks HTTP/2, with or without TLS, and adds the token to each request.
type http2Client struct {
	http.Transport
	authorization []string
}

func newHTTP2Client(ctx context.Context, c *Client) *http2Client {
	t := &http2Client{authorization: c.authorization}
	t.Protocols = new(http.Protocols)
	t.Protocols.SetHTTP2(true)
	t.Protocols.SetUnencryptedHTTP2(true)
	t.HTTP2 = &http.HTTP2Config{SendPingTimeout: pingAfter, PingTimeout: pingLasts, MaxReadFrameSize: maxFrameBytes, MaxReceiveBufferPerStream: windowBytes}
	t.TLSClientConfig, t.TLSHandshakeTimeout = c.options.TLS.Clone(), dialTimeout
	t.DisableCompression = true
	t.DialContext = func(_ context.Context, network, address string) (net.Conn, error) {
		return c.dial(ctx, network, address)
	}
	return t
}

// newListeningClient sets heard whenever bytes come. It sends no ping, whose answer would pass for a part of a page.
func newListeningClient(ctx context.Context, c *Client, heard *atomic.Bool) *http2Client {
	t := newHTTP2Client(ctx, c)
	t.HTTP2.SendPingTimeout = 0
	t.DialContext = func(_ context.Context, network, address string) (net.Conn, error) {
		conn, err := c.dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return heardConn{conn, heard}, nil
	}
	return t
}

type heardConn struct {
	net.Conn
	heard *atomic.Bool
}

func (c heardConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.heard.Store(n > 0)
	return n, err
}

// Do implements connect.HTTPClient.
func (t *http2Client) Do(request *http.Request) (*http.Response, error) {
	request.Header["Authorization"] = t.authorization
	if request.ContentLength <= 0 && strings.HasPrefix(request.Header.Get("Content-Type"), "application/grpc") {
		request.Body = &wholeMessages{ReadCloser: request.Body}
	}
	return t.RoundTrip(request)
}

// wholeMessages reads each gRPC message together with its prefix. Connect writes
// the two apart, and net/http would make a frame and a system call of each.
type wholeMessages struct {
	io.ReadCloser
	left int // Of the message that was begun.
}

func (w *wholeMessages) Read(p []byte) (n int, err error) {
	const prefixBytes = 5
	if w.left == 0 {
		if len(p) < prefixBytes {
			return 0, io.ErrShortBuffer
		}
		if n, err = io.ReadFull(w.ReadCloser, p[:prefixBytes]); err != nil {
			return n, err
		}
		w.left = int(binary.BigEndian.Uint32(p[1:]))
	}
	more, err := io.ReadFull(w.ReadCloser, p[n:min(len(p), n+w.left)])
	w.left -= more
	return n + more, err
}

// dial opens a connection that is closed when ctx ends. Cancelling requests is
// not enough, because it does not free a write that is stuck on a silent node.
func (c *Client) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := c.options.Dial(ctx, network, address)
	if err != nil {
		return nil, err
	}
	return scopedConn{conn, context.AfterFunc(ctx, func() { _ = conn.Close() })}, nil
}

type scopedConn struct {
	net.Conn
	forget func() bool
}

func (c scopedConn) Close() error {
	c.forget()
	return c.Conn.Close()
}
