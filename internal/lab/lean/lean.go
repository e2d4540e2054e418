// Package lean makes single calls over HTTP/2, as gRPC or as JSON, for a fraction of the CPU
// that a stock library takes. It lets one machine offer a cluster the rate of many.
//
// It is only a transport. Package stock still chooses the node, tries the other region and
// sends again, so a load keeps the same rules with either. On the wire a call is what any
// client sends: a stream of its own, within the node's limits on streams and bytes. Use it
// to reach a rate, and a stock library to say what a call costs.
package lean

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/url"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/stock"
)

// Options say how calls travel to each node.
type Options struct {
	Format Format
	// Connections is how many take the calls in turn. Each is opened by its first call. Zero means one.
	Connections int
	// Gather is how long a call waits for others to share its write, which saves both ends
	// system calls. The wait counts as latency. With zero, each call is written at once.
	Gather time.Duration
}

// Dial is a [stock.Dial].
func (o Options) Dial(cluster client.Cluster, nodeURL string) (stock.Stub, error) {
	target, err := url.Parse(nodeURL)
	if err != nil {
		return nil, err
	}
	s := &stub{Options: o, target: target, authorization: "Bearer " + cluster.Token, lines: make([]line, max(o.Connections, 1))}
	s.open, s.close = context.WithCancel(context.Background())
	if target.Scheme == "https" {
		s.tls = cluster.TLS()
		s.tls.ServerName, s.tls.NextProtos = target.Hostname(), []string{http2.NextProtoTLS}
	}
	for i := range s.lines {
		s.lines[i].dialling = make(chan struct{}, 1)
	}
	return s, nil
}

// stub calls one node.
type stub struct {
	Options
	target        *url.URL
	tls           *tls.Config // Nil on a plain port.
	authorization string

	lines []line
	turn  atomic.Uint64
	open  context.Context // Its end closes every connection.
	close context.CancelFunc
}

// line holds a connection, and then the one that replaces it.
type line struct {
	conn     atomic.Pointer[conn]
	dialling chan struct{} // A lock that a call can give up waiting for.
}

// Invoke implements stock.Stub.
func (s *stub) Invoke(ctx context.Context, procedure string, request, response proto.Message) error {
	body, err := s.Format.encode(request)
	if err != nil {
		return err
	}
	answer, err := s.exchange(ctx, &s.lines[s.turn.Add(1)%uint64(len(s.lines))], procedure, body)
	if err != nil {
		return err
	}
	return s.Format.decode(answer, response)
}

// Ready implements stock.Stub.
func (s *stub) Ready(ctx context.Context) (bool, error) {
	answer, err := s.exchange(ctx, &s.lines[0], readyPath, nil)
	return err == nil && answer.status == statusOK, err
}

// Close implements stock.Stub.
func (s *stub) Close() { s.close() }

const readyPath = "/readyz"

// headers returns those of a request for a path.
func (s *stub) headers(path string) []hpack.HeaderField {
	fields := []hpack.HeaderField{
		{Name: ":scheme", Value: s.target.Scheme}, {Name: ":authority", Value: s.target.Host}, {Name: ":path", Value: s.target.Path + path},
	}
	if path == readyPath {
		return append(fields, hpack.HeaderField{Name: ":method", Value: http.MethodGet})
	}
	fields = append(fields, hpack.HeaderField{Name: ":method", Value: http.MethodPost}, hpack.HeaderField{Name: "authorization", Value: s.authorization})
	return append(fields, s.Format.headers...)
}

func (s *stub) exchange(ctx context.Context, l *line, path string, body []byte) (*answer, error) {
	c := l.conn.Load()
	if !c.usable() {
		var err error
		if c, err = s.reopen(ctx, l); err != nil {
			return nil, err
		}
	}
	return c.exchange(ctx, path, body)
}

// reopen gives a line a new connection, unless another call has just done so.
func (s *stub) reopen(ctx context.Context, l *line) (*conn, error) {
	select {
	case l.dialling <- struct{}{}:
		defer func() { <-l.dialling }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	if c := l.conn.Load(); c.usable() {
		return c, nil
	}
	address := net.JoinHostPort(s.target.Hostname(), cmp.Or(s.target.Port(), s.target.Scheme))
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	if s.tls != nil {
		socket = tls.Client(socket, s.tls)
	}
	c, err := newConn(ctx, s, socket)
	if err != nil {
		return nil, err
	}
	l.conn.Store(c)
	return c, nil
}
