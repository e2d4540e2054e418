package gateway

import (
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"errors"
	"io"
	"log/slog"
	"net"
	"net/http"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/registry/registrytest"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

const token = "open-sesame"

var (
	north1   = topology.Node(topology.North, 1)
	south1   = topology.Node(topology.South, 1)
	witness1 = topology.Node(topology.Witness, 1)
)

// fakeBackend answers each call as decide says. If that returns nil, it puts the
// call in held, for the test to answer.
type fakeBackend struct {
	registrytest.Memory
	t      testing.TB
	decide func(*schema.Request) *call.Answer
	held   chan call.Call

	mu         sync.Mutex
	status     node.Status
	recovered  []topology.NodeID
	permission lease.Permission
}

func (b *fakeBackend) Submit(calls []call.Call) {
	for i := range calls {
		c := &calls[i]
		mayBeItsOwn := c.Request.Op == schema.Get || c.Request.Op == schema.Compare || c.Request.IsOfHalt()
		if err := c.Request.Validate(); err != nil && (!mayBeItsOwn || c.Request.ValidateFromNode() != nil) {
			b.t.Errorf("the backend got an invalid request: %v", err)
		}
		b.checkPeersCanRead(&c.Request)
		if c.Doubted {
			c.Caller.Answer(c.Tag, &call.Answer{Code: call.Unavailable, Detail: call.WhyDoubted})
		} else if a := b.decide(&c.Request); a != nil {
			c.Caller.Answer(c.Tag, a)
		} else {
			b.held <- *c
		}
	}
}

// checkPeersCanRead sends a request over the wire. A peer that cannot read one drops the rest of its packet.
func (b *fakeBackend) checkPeersCanRead(sent *schema.Request) {
	var got schema.Request
	r := wire.NewReader(schema.AppendRequest(nil, sent))
	if schema.ReadRequest(&r, &got); r.Close() != nil || got != *sent {
		b.t.Errorf("a peer reads %+v as %+v, with the error %v", *sent, got, r.Err())
	}
}

func (b *fakeBackend) Status() node.Status {
	b.mu.Lock()
	defer b.mu.Unlock()
	status := b.status
	if status.Plan == nil {
		status.Plan = &generation.Plan{Summary: generation.Summary{Generation: 1}}
	}
	status.Members = []node.Member{{ID: north1, URL: "http://n"}, {ID: south1, URL: "http://s"}, {ID: witness1, URL: "http://w"}}
	return status
}

func (b *fakeBackend) setStatus(s node.Status) {
	b.mu.Lock()
	defer b.mu.Unlock()
	b.status = s
}

func (b *fakeBackend) Recover(p lease.Permission) error {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.recovered != nil {
		return errors.New("already recovering")
	}
	b.recovered, b.permission = p.Without, p
	return nil
}

// accept records whatever is asked.
func accept(r *schema.Request) *call.Answer {
	rec := schema.Record{
		Key: r.Key, Position: 7, Epoch: 3, Outcome: schema.Accepted, DecidedAt: 1_800_000_000_000_250,
		Bet: r.Bet, Liability: r.Bet.Stake, Status: r.Status, Rules: r.Rules,
	}
	switch r.Op {
	case schema.Resolve:
		rec.Outcome = schema.Aborted
	case schema.Create, schema.SetStatus:
		rec.Version = 1
	case schema.Deposit, schema.Withdraw, schema.SetAccountStatus:
		rec.Op = r.Op
	case schema.Read:
		return &call.Answer{Code: call.NotFound}
	case schema.Get:
		if r.IsOfHalt() {
			return &call.Answer{Code: call.NotFound}
		}
	case schema.List:
		return &call.Answer{Reading: new(call.Reading)}
	case schema.Compare:
		return &call.Answer{Reading: &call.Reading{View: schema.View{Standing: new(schema.Standing)}}}
	}
	return &call.Answer{Record: ledgertest.Pack(rec), DurableIn: topology.BothRegions}
}

func hold(*schema.Request) *call.Answer { return nil }

func acceptHeld(calls ...call.Call) {
	for _, c := range calls {
		c.Caller.Answer(c.Tag, accept(&c.Request))
	}
}

// harness is a real server on loopback, and stock clients for it.
type harness struct {
	*fakeBackend
	server  *Server
	metrics *prometheus.Registry
	served  atomic.Int64 // Requests whose handlers have returned.
	yields  atomic.Int64
	url     string
	tls     *tls.Config // For clients. Nil if the port is plain.
	grpc    *grpc.ClientConn
}

// starter is start or startTLS.
type starter func(testing.TB, func(*schema.Request) *call.Answer, ...func(*limits)) *harness

func start(t testing.TB, decide func(*schema.Request) *call.Answer, adjust ...func(*limits)) *harness {
	t.Helper()
	return startWith(t, nil, nil, decide, adjust...)
}

// startTLS is start with a client port as a real cluster has it.
func startTLS(t testing.TB, decide func(*schema.Request) *call.Answer, adjust ...func(*limits)) *harness {
	t.Helper()
	hosts, dir := []string{"localhost"}, t.TempDir()
	c, err := bootstrap.Plan{North: hosts, South: hosts, Witness: hosts}.Config()
	must(t, err)
	c.Nodes[0].URL = "https://127.0.0.1:1"
	must(t, bootstrap.Create(dir, c, bootstrap.ClientFile))
	folder, err := c.OpenCredentials(c.Nodes[0])
	must(t, err)
	cluster, err := client.LoadCluster(filepath.Join(dir, bootstrap.ClientFile))
	must(t, err)
	return startWith(t, folder.ForClients(), cluster.TLS(), decide, adjust...)
}

func startWith(t testing.TB, serverTLS, clientTLS *tls.Config, decide func(*schema.Request) *call.Answer, adjust ...func(*limits)) *harness {
	t.Helper()
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	h := &harness{fakeBackend: &fakeBackend{t: t, decide: decide, held: make(chan call.Call, 1000)}, url: "http://" + l.Addr().String()}
	h.metrics = prometheus.NewRegistry()
	h.server = newServerWith(h.fakeBackend, h.metrics)
	handler := h.server.http.Handler
	h.server.http.Handler = http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		defer h.served.Add(1)
		handler.ServeHTTP(w, r)
	})
	h.Shape.TokenHashes = h.server.config.TokenHashes
	h.server.tls = serverTLS
	h.server.yield = func() { h.yields.Add(1) }
	for _, f := range adjust {
		f(&h.server.limits)
	}
	h.server.usage.setLimits(h.server.limits)
	served := make(chan error, 1)
	go func() { served <- h.server.Serve(l) }()

	security := insecure.NewCredentials()
	if h.tls = clientTLS; clientTLS != nil {
		h.url, security = "https://"+l.Addr().String(), credentials.NewTLS(clientTLS)
	}
	// A fixed window lets a client that does not read fill it soon.
	h.grpc, err = grpc.NewClient(l.Addr().String(), grpc.WithTransportCredentials(security),
		grpc.WithStaticStreamWindowSize(1<<20), grpc.WithStaticConnWindowSize(4<<20))
	must(t, err)
	t.Cleanup(func() { must(t, errors.Join(h.grpc.Close(), h.server.close(), <-served)) })
	t.Cleanup(h.server.endStop)
	return h
}

// roomForBets raises the cost of a record until one token has room for just n bets.
func roomForBets(n int) func(*limits) {
	return func(l *limits) {
		l.recordCost = int64(float64(l.memory) * float64(forBets/(1+forBets)) / (float64(n) + 0.5))
	}
}

// serveDirectly calls the handler with no socket.
func serveDirectly(s *Server, w http.ResponseWriter, r *http.Request) {
	socket, _ := net.Pipe()
	c := s.newConn(socket)
	defer c.Close()
	s.http.Handler.ServeHTTP(w, r.WithContext(withConn(r.Context(), &http1Conn{conn: c})))
}

func newServer(backend Backend) *Server { return newServerWith(backend, prometheus.NewRegistry()) }

func newServerWith(backend Backend, metrics *prometheus.Registry) *Server {
	hash := sha256.Sum256([]byte(token))
	return New(Options{
		Feed:      idleLogs{},
		Successor: func() (Successor, error) { return Successor{}, errors.New("there is no program") }, Restart: func() {},
		Config: &config.Config{
			Cluster: "c1", Shards: 2, Copies: 1,
			TokenHashes: []string{strings.Repeat("0", 64), hex.EncodeToString(hash[:])},
			Nodes:       []config.Node{{ID: north1, URL: "http://n"}, {ID: south1, URL: "http://s"}, {ID: witness1, URL: "http://w"}},
		},
		Self:    north1,
		Backend: backend,
		Metrics: metrics,
		Log:     slog.New(slog.DiscardHandler),
	})
}

func (h *harness) takeHeld(n int) []call.Call {
	calls := make([]call.Call, n)
	for i := range calls {
		calls[i] = <-h.held
	}
	return calls
}

type response struct {
	*http.Response
	body string
}

// do makes a plain HTTP request. Headers are pairs of name and value.
func (h *harness) do(client *http.Client, method, path, body string, headers ...string) response {
	h.t.Helper()
	req, err := http.NewRequest(method, h.url+path, strings.NewReader(body))
	must(h.t, err)
	req.Header.Set("Content-Type", "application/json")
	for i := 0; i < len(headers); i += 2 {
		req.Header.Set(headers[i], headers[i+1])
	}
	resp, err := client.Do(req)
	must(h.t, err)
	defer resp.Body.Close()
	b, err := io.ReadAll(resp.Body)
	must(h.t, err)
	return response{resp, string(b)}
}

// post calls a method, such as BetService/PlaceBet, as curl would.
func (h *harness) post(method, body string) response {
	h.t.Helper()
	return h.do(http.DefaultClient, "POST", "/homeward.v1."+method, body, "Authorization", "Bearer "+token)
}

func authorized(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+token)
}

type betStream = grpc.GenericClientStream[pb.PlaceBetsRequest, pb.PlaceBetsResponse]

func (h *harness) openStream(ctx context.Context) *betStream {
	h.t.Helper()
	s, err := h.grpc.NewStream(authorized(ctx), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, homewardv1connect.BetServicePlaceBetsProcedure)
	must(h.t, err)
	return &betStream{ClientStream: s}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eventually waits for something that the server does after a client has left.
func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	poll, deadline := time.Tick(time.Millisecond), time.After(time.Minute)
	for !done() {
		select {
		case <-poll:
		case <-deadline:
			t.Fatalf("gave up waiting until %s", what)
		}
	}
}
