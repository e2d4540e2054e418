// Package jsoncall is a transport for the Go SDK that makes one Connect JSON call
// over HTTP/1.1 for each request, as a plain HTTP client would.
//
// It is what `--protocol json` sends with. It is tuned so that one machine can offer
// the peak load that way, and the figures show the cluster's cost and not the load's.
package jsoncall

import (
	"cmp"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/transport/socket"
)

const (
	dialTimeout = 5 * time.Second
	// maxResponseBytes is far above the largest page that a node sends.
	maxResponseBytes = 64 << 20
)

// Options adjust the transports of one client.
type Options struct {
	// MaxConnections bounds the calls that are open, over all nodes. Default 4,096.
	MaxConnections int
	// WarmConnections is how many connections to each node the client's Warm opens.
	WarmConnections int
	// Dial, if set, opens connections in place of TCP.
	Dial func(ctx context.Context, network, address string) (net.Conn, error)
}

// New returns a value for [client.Options.Transport]. Each client needs its own.
func New(cluster client.Cluster, options Options) func(context.Context, string) client.Transport {
	options.MaxConnections = cmp.Or(options.MaxConnections, 4096)
	if options.Dial == nil {
		options.Dial = dialTCP
	}
	s := &shared{Options: options, tls: cluster.TLS(), authorization: []string{"Bearer " + cluster.Token}}
	return s.open
}

// shared is what the transports to all of a client's nodes have in common.
type shared struct {
	Options
	tls           *tls.Config
	authorization []string

	urls  sync.Map     // Of the nodes met so far.
	nodes atomic.Int64 // How many those are.
	lent  atomic.Int64 // Workers that nodes have beyond their reserve.
}

// reservedWorkers is a node's even share of three quarters of MaxConnections. No other
// node can take these, so one that is silent holds up no call to the rest.
func (s *shared) reservedWorkers() int { return max(s.MaxConnections*3/4/int(s.nodes.Load()), 1) }

// lendable is the last quarter, which goes to whichever nodes are busiest.
func (s *shared) lendable() int64 { return int64(s.MaxConnections / 4) }

// transport makes the calls to one node.
type transport struct {
	*shared
	ctx     context.Context // When it ends, every connection is closed.
	url     string
	conns   *connPool
	placer  *betPlacer
	bets    homewardv1connect.BetServiceClient
	markets homewardv1connect.MarketServiceClient
	warmed  atomic.Int64 // Connections that Warm opened.
}

func (s *shared) open(ctx context.Context, url string) client.Transport {
	if _, known := s.urls.LoadOrStore(url, true); !known {
		s.nodes.Add(1)
	}
	conns := &connPool{shared: s, ctx: ctx}
	options := connect.WithClientOptions(
		connect.WithProtoJSON(), connect.WithReadMaxBytes(maxResponseBytes), connect.WithAcceptCompression("gzip", nil, nil),
	)
	return &transport{
		shared: s, ctx: ctx, url: url, conns: conns, placer: newBetPlacer(conns, url),
		bets:    homewardv1connect.NewBetServiceClient(conns, url, options),
		markets: homewardv1connect.NewMarketServiceClient(conns, url, options),
	}
}

// Capacity implements client.Transport.
func (t *transport) Capacity() int { return t.reservedWorkers() }

// Warm implements client.Transport. It ignores errors: the client notices a failed node by itself.
func (t *transport) Warm(ctx context.Context) {
	for range min(t.WarmConnections, t.reservedWorkers()) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, t.url+"/healthz", nil)
		if err != nil {
			return
		}
		response, err := t.conns.Do(request)
		if err != nil {
			return
		}
		// A connection stays taken until its response is closed, so the next request has to open another.
		defer response.Body.Close()
		_, _ = io.CopyN(io.Discard, response.Body, maxBetAnswer)
		t.warmed.Add(1)
	}
}

// call sends any request but a bet, through Connect.
func (t *transport) call(request client.Request) client.Result {
	switch r := request.(type) {
	case client.Resolve:
		m, err := unary(t.ctx, t.bets.ResolveBet, &v1.ResolveBetRequest{Market: r.Market, Account: r.Account, RequestId: r.RequestID})
		return client.Result{Receipt: client.Receipt{Record: m.GetRecord(), DurableIn: m.GetDurableIn()}, Err: err}
	case client.Lookup:
		m, err := unary(t.ctx, t.bets.GetBet, &v1.GetBetRequest{Market: r.Market, Account: r.Account, RequestId: r.RequestID})
		return client.Result{Receipt: client.Receipt{Record: m.GetRecord()}, Err: err}
	case client.StatusChange:
		m, err := unary(t.ctx, t.markets.SetMarketStatus, &v1.SetMarketStatusRequest{
			Market: r.Market, RequestId: r.RequestID, Status: r.Status, MarketVersion: r.MarketVersion,
		})
		return client.Result{Receipt: client.Receipt{Record: m.GetRecord(), DurableIn: m.GetDurableIn()}, Err: err}
	case client.Read:
		read := &v1.ReadMarketRequest{Market: r.Market, After: r.After, Limit: r.Limit, Consistency: v1.Consistency_CONSISTENCY_OWNER}
		if r.Local {
			read.Consistency = v1.Consistency_CONSISTENCY_LOCAL
		}
		m, err := unary(t.ctx, t.markets.ReadMarket, read)
		return client.Result{Reading: m, Err: err}
	}
	return client.Result{Err: fmt.Errorf("%T has no JSON call", request)}
}

func unary[Req, Res any](
	ctx context.Context, method func(context.Context, *connect.Request[Req]) (*connect.Response[Res], error), request *Req,
) (*Res, error) {
	response, err := method(ctx, connect.NewRequest(request))
	if err != nil {
		return nil, err
	}
	return response.Msg, nil
}

func dialTCP(ctx context.Context, _, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	return socket.Dial(ctx, address)
}
