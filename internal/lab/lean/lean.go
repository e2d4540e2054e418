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
	"errors"
	"net"
	"net/http"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/protobuf/proto"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/stock"
)

// Options say how calls travel to each node.
type Options struct {
	Format Format
	// Connections is how many take the calls in turn. Zero means one.
	Connections int
	// Gather is how long a call waits for others to share its write, which saves both ends
	// system calls. The wait counts as latency. With zero, each call is written at once.
	Gather time.Duration
	// Connect, if set, opens connections in place of a net.Dialer.
	Connect func(ctx context.Context, network, address string) (net.Conn, error)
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
	if s.Connect == nil {
		s.Connect = new(net.Dialer).DialContext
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

// Start implements stock.Starter.
func (s *stub) Start(procedure string, request, response proto.Message, timeout time.Duration, done func(error)) {
	body, err := s.Format.encode(request)
	if len(body) > maxFrameBytes {
		err = errTooLarge
	}
	if err != nil {
		go done(err)
		return
	}
	line := &s.lines[s.turn.Add(1)%uint64(len(s.lines))]
	s.start(line, &call{path: procedure, request: body, response: response, deadline: time.Now().Add(timeout), done: done})
}

// Warm implements stock.Starter. A connection that fails is left for its next call to open again.
func (s *stub) Warm(ctx context.Context) {
	var calls sync.WaitGroup
	for range s.lines {
		calls.Go(func() {
			_ = s.Invoke(ctx, homewardv1connect.ClusterServiceGetStatusProcedure, &v1.GetStatusRequest{RoutesOnly: true}, new(v1.GetStatusResponse))
		})
	}
	calls.Wait()
}

// line holds a connection, and then the one that replaces it.
type line struct {
	mu   sync.Mutex
	conn *conn
}

func (s *stub) start(l *line, c *call) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for l.conn == nil || !l.conn.start(c) {
		l.conn = newConn(s)
	}
}

var errNotReady = errors.New("the node is not ready")

// outcome reads the answer to a call that has finished.
func (s *stub) outcome(c *call) error {
	switch {
	case c.err != nil:
		return c.err
	case c.response != nil:
		return stock.Pushback(s.Format.decode(&c.answer, c.response), c.pushback)
	case c.status != statusOK:
		return errNotReady
	}
	return nil
}

// Invoke implements stock.Stub. Of ctx, it heeds only the deadline.
func (s *stub) Invoke(ctx context.Context, procedure string, request, response proto.Message) error {
	ended := make(chan error, 1)
	s.Start(procedure, request, response, time.Until(deadlineOf(ctx)), func(err error) { ended <- err })
	return <-ended
}

// Ready implements stock.Stub.
func (s *stub) Ready(ctx context.Context) (bool, error) {
	ended := make(chan error, 1)
	s.start(&s.lines[0], &call{path: readyPath, deadline: deadlineOf(ctx), done: func(err error) { ended <- err }})
	select {
	case err := <-ended:
		if err == errNotReady {
			return false, nil
		}
		return err == nil, err
	case <-ctx.Done():
		return false, ctx.Err()
	}
}

func deadlineOf(ctx context.Context) time.Time {
	if deadline, ok := ctx.Deadline(); ok {
		return deadline
	}
	return time.Now().Add(time.Minute)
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

// connect opens a socket to the node.
func (s *stub) connect(ctx context.Context) (net.Conn, error) {
	socket, err := s.Connect(ctx, "tcp", net.JoinHostPort(s.target.Hostname(), cmp.Or(s.target.Port(), s.target.Scheme)))
	if err == nil && s.tls != nil {
		socket = tls.Client(socket, s.tls)
	}
	return socket, err
}
