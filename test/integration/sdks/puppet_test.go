package sdks

import (
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/durationpb"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/test/harness"
)

// These scenarios need answers that a real node cannot be made to give on cue.

const puppetKey = "north.final/ana/b1"

// The first node holds the bet and goes on giving its status, so only a hedge can get an answer.
func hedge(t *testing.T, s sdk) {
	var attempts atomic.Int32
	var gaveUpFirst atomic.Bool
	cluster := puppets(t, func(ctx context.Context) *v1.ItemError {
		if attempts.Add(1) > 1 {
			return nil
		}
		<-ctx.Done()
		gaveUpFirst.Store(attempts.Load() == 1)
		return &v1.ItemError{Code: v1.ErrorCode_ERROR_CODE_UNAVAILABLE}
	})
	d := startBeside(t, s, cluster)
	d.want(place(puppetKey, 10), "record "+puppetKey)
	if gaveUpFirst.Load() {
		t.Error("the second attempt came only after the first had ended")
	}
}

// Both regions refuse the bet for twice as long as they ask it to wait. On its back-off alone, an SDK would come
// 14 times or more. One that waits comes twice, or on a slow machine hedges each of those before it hears the refusal.
func pushback(t *testing.T, s sdk) {
	const wait, mostRefusals = 1500 * time.Millisecond, 6
	var refusals atomic.Int32
	firstArrival := sync.OnceValue(time.Now)
	cluster := puppets(t, func(context.Context) *v1.ItemError {
		if time.Since(firstArrival()) > 2*wait {
			return nil
		}
		refusals.Add(1)
		return &v1.ItemError{Code: v1.ErrorCode_ERROR_CODE_RESOURCE_EXHAUSTED, RetryAfter: durationpb.New(wait)}
	})
	startBeside(t, s, cluster).want(place(puppetKey, 10), "record "+puppetKey)
	if n := refusals.Load(); n > mostRefusals {
		t.Errorf("told to wait %v, it came %d times in %v", wait, n, 2*wait)
	}
}

// The first attempt may have committed, so the refusal of the second says nothing of the bet.
func deniedRetry(t *testing.T, s sdk) {
	var attempts atomic.Int32
	cluster := puppets(t, func(context.Context) *v1.ItemError {
		if attempts.Add(1) == 1 {
			return &v1.ItemError{Code: v1.ErrorCode_ERROR_CODE_UNAVAILABLE}
		}
		return &v1.ItemError{Code: v1.ErrorCode(connect.CodeUnauthenticated)}
	})
	startBeside(t, s, cluster).want(place(puppetKey, 10), "doubt "+puppetKey)
}

// Through a tunnel, the plain URLs that a node names belong to whatever listens on the client's own host.
func noTokenForAStranger(t *testing.T, s sdk) {
	stranger := serve(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { t.Errorf("a stranger was sent %s", r.URL) }))
	p := &puppet{name: "north-1", decide: acceptAll}
	url := serve(t, p.handler())
	p.nodes = []*v1.Node{{Name: "north-1", Site: "north", Url: url}, {Name: "south-1", Site: "south", Url: stranger}}
	d := s.start(t, client.Cluster{Token: "secret", Nodes: []client.Node{{URL: url}}}, "south")
	p.awaitStatuses(t)
	d.want(place(puppetKey, 10), "record "+puppetKey)
}

// A node must have a certificate from the cluster's authority, and for the name by which it was dialled.
func noTokenWithoutProof(t *testing.T, s sdk) {
	p := &puppet{name: "north-1", decide: acceptAll}
	var hangUps atomic.Int32
	server := newServer(t, p.handler())
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			hangUps.Add(1)
		}
	}
	ca := startTLS(server)
	at := func(url, ca string) client.Cluster {
		return client.Cluster{Token: "secret", CA: ca, Nodes: []client.Node{{URL: url}}}
	}
	for name, cluster := range map[string]client.Cluster{
		"authority": at(server.URL, ""),
		"name":      at(strings.Replace(server.URL, "127.0.0.1", "localhost", 1), ca),
	} {
		t.Run(name, func(t *testing.T) {
			before, d := hangUps.Load(), s.start(t, cluster)
			harness.Await(t, "the client to hang up", func() error { return harness.Expect(hangUps.Load() > before, "it has not") })
			d.want(command("place", puppetKey, 10, bettorsPatience), "doubt")
			if p.statuses.Load() > 0 {
				t.Error("it sent the token")
			}
		})
	}
	s.start(t, at(server.URL, ca)).want(place(puppetKey, 10), "record "+puppetKey)
}

// puppet is a node that is always ready, and whose answer to each bet the test decides: nil accepts it.
type puppet struct {
	homewardv1connect.UnimplementedBetServiceHandler
	homewardv1connect.UnimplementedClusterServiceHandler
	name     string
	nodes    []*v1.Node
	routes   []*v1.Route  // By default, one for each home.
	removed  atomic.Int32 // So many of the last nodes are no longer listed.
	decide   func(context.Context) *v1.ItemError
	statuses atomic.Int32
	protocol atomic.Uint32 // In force.
	feed     puppetFeed
}

func acceptAll(context.Context) *v1.ItemError { return nil }

// puppets returns one for each region.
func puppets(t *testing.T, decide func(context.Context) *v1.ItemError) (all []*puppet) {
	var nodes []*v1.Node
	for _, site := range []string{"north", "south"} {
		p := &puppet{name: site + "-1", decide: decide}
		all, nodes = append(all, p), append(nodes, &v1.Node{Name: p.name, Site: site, Url: serve(t, p.handler())})
	}
	for _, p := range all {
		p.nodes = nodes
	}
	return all
}

// startBeside returns a driver that is connected to each of the puppets.
func startBeside(t *testing.T, s sdk, all []*puppet) *driver {
	cluster := client.Cluster{Token: "secret"}
	for _, n := range all[0].nodes {
		cluster.Nodes = append(cluster.Nodes, client.Node{Name: n.Name, Site: n.Site, URL: n.Url})
	}
	d := s.start(t, cluster)
	for _, p := range all {
		p.awaitStatuses(t)
	}
	return d
}

// awaitStatuses returns once the client has dealt with one. Each of its three connections may ask for a first.
func (p *puppet) awaitStatuses(t *testing.T) {
	harness.Await(t, "the client to ask again", func() error { return harness.Expect(p.statuses.Load() > 3, "it has not") })
}

func serve(t *testing.T, handler http.Handler) (url string) {
	server := newServer(t, handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	return server.URL
}

// startTLS gives every server the same certificate, unless it has one. That is for 127.0.0.1, and not for localhost.
func startTLS(server *httptest.Server) (ca string) {
	server.EnableHTTP2 = true
	server.StartTLS()
	return string(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}))
}

func newServer(t *testing.T, handler http.Handler) *httptest.Server {
	server := httptest.NewUnstartedServer(handler)
	server.Config.ErrorLog = log.New(io.Discard, "", 0) // Clients come and go.
	t.Cleanup(server.Close)
	return server
}

func (p *puppet) handler() http.Handler {
	mux := http.NewServeMux()
	mux.Handle(homewardv1connect.NewBetServiceHandler(p))
	mux.Handle(homewardv1connect.NewClusterServiceHandler(p))
	mux.Handle(homewardv1connect.NewMarketServiceHandler(puppetMarkets{}))
	mux.Handle(homewardv1connect.NewAccountServiceHandler(puppetAccounts{}))
	mux.Handle(homewardv1connect.NewFeedServiceHandler(&p.feed))
	mux.HandleFunc("/healthz", func(http.ResponseWriter, *http.Request) {})
	return mux
}

func (p *puppet) GetStatus(context.Context, *connect.Request[v1.GetStatusRequest]) (*connect.Response[v1.GetStatusResponse], error) {
	p.statuses.Add(1)
	routes := p.routes
	if routes == nil {
		routes = []*v1.Route{{Shard: "north/0", Owner: "north-1"}, {Shard: "south/0", Owner: "south-1"}}
	}
	nodes := p.nodes[:len(p.nodes)-int(p.removed.Load())]
	protocol := &v1.Protocol{InForce: p.protocol.Load()}
	return connect.NewResponse(&v1.GetStatusResponse{Node: p.name, Ready: true, ShardsPerHome: uint32(len(routes) / 2), Nodes: nodes, Routes: routes, Protocol: protocol}), nil
}

func (p *puppet) PlaceBet(ctx context.Context, request *connect.Request[v1.PlaceBetRequest]) (*connect.Response[v1.PlaceBetResponse], error) {
	if refusal := p.decide(ctx); refusal != nil {
		return nil, asError(refusal)
	}
	bet := request.Msg
	return connect.NewResponse(&v1.PlaceBetResponse{Record: &v1.Record{Market: bet.Market, Account: bet.Account, RequestId: bet.RequestId}}), nil
}

func (p *puppet) PlaceBets(ctx context.Context, stream *connect.BidiStream[v1.PlaceBetsRequest, v1.PlaceBetsResponse]) error {
	for {
		batch, err := stream.Receive()
		if err != nil {
			return err
		}
		for _, item := range batch.Items {
			answer := &v1.Answer{Tag: item.Tag, Error: p.decide(ctx)}
			if answer.Error == nil {
				answer.Record = &v1.Record{Market: item.Market, Account: item.Account, RequestId: item.RequestId}
			} else if connect.Code(answer.Error.Code) == connect.CodeUnauthenticated {
				return asError(answer.Error) // A node refuses the whole stream.
			}
			if err := stream.Send(&v1.PlaceBetsResponse{Answers: []*v1.Answer{answer}}); err != nil {
				return err
			}
		}
	}
}

func asError(refusal *v1.ItemError) error {
	err := connect.NewError(connect.Code(refusal.Code), errors.New("refused on cue"))
	if refusal.RetryAfter != nil {
		err.Meta().Set("grpc-retry-pushback-ms", fmt.Sprint(refusal.RetryAfter.AsDuration().Milliseconds()))
	}
	return err
}
