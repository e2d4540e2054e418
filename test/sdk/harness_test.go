// Package sdk tests the Go SDK against real gateways. These tests live in the server's
// module, so that the SDK's own has none of the server's dependencies.
package sdk

import (
	"crypto/sha256"
	"crypto/tls"
	"encoding/hex"
	"log/slog"
	"net"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/line"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/registry/registrytest"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/server/feed"
	"github.com/kestrel-odds/homeward/internal/server/gateway"
)

const (
	token    = "open-sesame"
	shards   = 4
	commit   = 50 * time.Millisecond // How long a fake node takes to answer.
	hedge    = 120 * time.Millisecond
	promptly = 3 * time.Millisecond // How late a timer may be.
)

// fakeCluster is real gateways over one map of records. Its time is synctest's,
// so a sleep costs nothing and a latency is exact.
type fakeCluster struct {
	t *testing.T
	client.Cluster
	nodes map[string]*fakeNode

	firstServes atomic.Pointer[topology.ShardID]   // Node 1 is the entrance of this shard.
	absent      atomic.Pointer[fakeNode]           // It has yet to join.
	restate     atomic.Pointer[func(*node.Status)] // It has the last word on each status.
	cutOff      atomic.Pointer[topology.NodeID]    // It hears no other node.
	onlyInFirst atomic.Bool                        // North's only copy of every shard is on north-1.

	tls *tls.Config // For both ends. Nil unless useTLS was called.

	logs atomic.Pointer[feed.Source] // It takes the place of oneShardStopped.

	mu      sync.Mutex
	records map[schema.Key]schema.Record
}

// fakeNode is a gateway's backend. Every shard's entrance is its region's node 2.
type fakeNode struct {
	registrytest.Memory
	*port
	cluster *fakeCluster
	id      topology.NodeID

	// Guarded by the cluster's mutex.
	arrivals []time.Time
	credits  line.Statement // With no allowance, it has plenty.
	// meddle, if set, may replace the answer to a request, and its delay.
	meddle func(*schema.Request) (*call.Answer, time.Duration)
}

// simulate runs a test against a new cluster.
func simulate(t *testing.T, test func(*testing.T, *fakeCluster, client.Options)) {
	synctest.Test(t, func(t *testing.T) { test(t, newFakeCluster(t), client.Options{Region: "north"}) })
}

func newConfig(names ...string) *config.Config {
	hash := sha256.Sum256([]byte(token))
	c := &config.Config{Cluster: "test", Shards: shards, Copies: 1, TokenHashes: []string{hex.EncodeToString(hash[:])}}
	for _, name := range names {
		id, _ := topology.ParseNode(name)
		c.Nodes = append(c.Nodes, config.Node{ID: id, URL: "http://" + name})
	}
	return c
}

func serve(tb testing.TB, c *config.Config, id topology.NodeID, backend gateway.Backend, l net.Listener) {
	logs, ok := backend.(feed.Source)
	if !ok {
		logs = oneShardStopped{}
	}
	var statement func(uint16) line.Statement
	if n, ok := backend.(*fakeNode); ok {
		statement = n.statement
	}
	server := gateway.New(gateway.Options{Statement: statement, Config: c, Self: id, Backend: backend, Feed: logs, Metrics: prometheus.NewRegistry(), Log: slog.New(slog.DiscardHandler)})
	go server.Serve(l)
	tb.Cleanup(func() { server.Shutdown(tb.Context()) }) // That context has ended, so it does not wait.
}

func newFakeCluster(t *testing.T) *fakeCluster {
	t.Cleanup(func() { time.Sleep(time.Minute) }) // Let every held request end.
	f := &fakeCluster{t: t, nodes: map[string]*fakeNode{}, records: map[schema.Key]schema.Record{}}
	f.Token = token
	c := newConfig("north-1", "north-2", "south-1", "south-2", "witness-1")
	for _, n := range c.Nodes {
		fake := &fakeNode{port: newPort(), cluster: f, id: n.ID}
		f.nodes[n.ID.String()] = fake
		f.Nodes = append(f.Nodes, client.Node{Name: n.ID.String(), Site: n.ID.Site().String(), URL: n.URL})
		serve(t, c, n.ID, fake, fake.port)
	}
	return f
}

// open returns a client that has not yet reached any node.
func (f *fakeCluster) open(options client.Options) *client.Client {
	options.Dial, options.TLS = f.dial, f.tls
	c, err := client.New(f.Cluster, options)
	must(f.t, err)
	f.t.Cleanup(c.Close)
	return c
}

func (f *fakeCluster) connect(options client.Options) *client.Client {
	c := f.open(options)
	must(f.t, c.Warm(f.t.Context()))
	return c
}

// each applies an action to the nodes whose names start with prefix.
func (f *fakeCluster) each(prefix string, action func(*fakeNode)) {
	for name, n := range f.nodes {
		if strings.HasPrefix(name, prefix) {
			action(n)
		}
	}
}

func (f *fakeCluster) meddle(prefix string, meddle func(*schema.Request) (*call.Answer, time.Duration)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.each(prefix, func(n *fakeNode) { n.meddle = meddle })
}

// arrivals returns when requests have reached some nodes since the last call.
func (f *fakeCluster) arrivals(prefix string) (times []time.Time) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.each(prefix, func(n *fakeNode) { times, n.arrivals = append(times, n.arrivals...), nil })
	return times
}

func (n *fakeNode) Submit(calls []call.Call) {
	n.cluster.mu.Lock()
	defer n.cluster.mu.Unlock()
	for _, sent := range calls {
		n.arrivals = append(n.arrivals, time.Now())
		var answer *call.Answer
		delay := commit
		if n.meddle != nil {
			answer, delay = n.meddle(&sent.Request)
		}
		if answer == nil {
			answer = n.decide(&sent.Request)
		}
		time.AfterFunc(delay, func() { sent.Caller.Answer(sent.Tag, answer) })
	}
}

func (n *fakeNode) decide(r *schema.Request) *call.Answer {
	records := n.cluster.records
	record, found := records[r.Key]
	switch {
	case r.Op == schema.Read:
		return &call.Answer{Reading: &call.Reading{View: schema.View{Position: uint64(len(records)), Version: uint64(len(records))}, ServedBy: n.id, Authoritative: !r.Local}}
	case found && r.Op.Writes() && r.Conflicts(&record):
		return &call.Answer{Code: call.Conflict}
	case !found && r.Op == schema.Get:
		return &call.Answer{Code: call.NotFound}
	case !found:
		record = schema.Record{Key: r.Key, Position: uint64(len(records) + 1), Outcome: schema.Accepted, Bet: r.Bet, Status: r.Status, Rules: r.Rules}
		if r.Op == schema.SetStatus {
			record.MarketVersion = r.MarketVersion
		}
		if r.Op == schema.Resolve {
			record.Outcome = schema.Aborted
		}
		records[r.Key] = record
	}
	return &call.Answer{Record: ledgertest.Pack(record), DurableIn: topology.BothRegions}
}

func (n *fakeNode) Status() node.Status {
	status := node.Status{Node: n.id, Ready: true, Plan: &generation.Plan{Summary: generation.Summary{Generation: 1}}}
	if n.cluster != nil {
		for name, other := range n.cluster.nodes {
			if other != n.cluster.absent.Load() {
				status.Members = append(status.Members, node.Member{ID: other.id, URL: n.cluster.scheme() + name})
			}
		}
	}
	for _, id := range topology.Shards(shards) {
		entrances := []topology.NodeID{topology.Node(topology.North, 2), topology.Node(topology.South, 2)}
		if n.cluster != nil && n.cluster.firstServes.Load() != nil && *n.cluster.firstServes.Load() == id {
			entrances = []topology.NodeID{topology.Node(topology.North, 1), topology.Node(topology.South, 1)}
		}
		status.Routes = append(status.Routes, node.Route{Shard: id, Entrances: entrances})
	}
	if n.cluster != nil {
		n.cluster.reroute(&status)
		if restate := n.cluster.restate.Load(); restate != nil {
			(*restate)(&status)
		}
	}
	return status
}

// reroute changes a node's routes as cutOff and onlyInFirst would.
func (f *fakeCluster) reroute(status *node.Status) {
	cutOff := f.cutOff.Load()
	status.Ready = cutOff == nil || *cutOff != status.Node
	for i := range status.Routes {
		switch route := &status.Routes[i]; {
		case !status.Ready:
			route.Entrances = []topology.NodeID{status.Node}
		case f.onlyInFirst.Load() && cutOff == nil:
			route.Entrances[0] = topology.Node(topology.North, 1)
		case f.onlyInFirst.Load():
			route.Owner = route.Entrances[1]
			route.Entrances = route.Entrances[1:]
		}
	}
}

func (*fakeNode) Recover(lease.Permission) error { return nil }

func bet(market string) client.Bet {
	return client.Bet{Market: market, Account: "ana", Selection: 1, Side: client.Back, Price: 250, Stake: 100}
}

// wantLatency places a bet, which must be accepted after about the given time.
func wantLatency(t *testing.T, c *client.Client, b client.Bet, want time.Duration) {
	t.Helper()
	start := time.Now()
	receipt, err := c.PlaceBet(t.Context(), b)
	must(t, err)
	if took := time.Since(start); receipt.Outcome != client.Accepted || took < want || took > want+promptly {
		t.Fatalf("%v after %v, want it accepted after %v", receipt.Outcome, took, want)
	}
}

func wantArrivals(t *testing.T, f *fakeCluster, want map[string]int) {
	t.Helper()
	for name := range f.nodes {
		if got := len(f.arrivals(name)); got != want[name] {
			t.Errorf("%s got %d requests, want %d", name, got, want[name])
		}
	}
}

// watcher is an Observer.
type watcher struct {
	mu      sync.Mutex
	sent    int
	regions []string
}

func (w *watcher) Sent() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sent++
}

func (w *watcher) Answered(r client.Result) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.regions = append(w.regions, r.Region)
}

func (w *watcher) want(t *testing.T, sent int, regions string) {
	t.Helper()
	w.mu.Lock()
	defer w.mu.Unlock()
	if got := strings.Join(w.regions, " "); w.sent != sent || got != regions {
		t.Errorf("observed %d sendings and answers from %q, want %d and %q", w.sent, got, sent, regions)
	}
}

// send starts a call, and returns the channel on which its result will come.
func send(t *testing.T, c *client.Client, call client.Call) <-chan client.Result {
	t.Helper()
	results := make(chan client.Result, 1)
	call.Done = func(r client.Result) {
		results <- r
		close(results) // So a second result panics.
	}
	must(t, c.Send(call))
	return results
}

func must(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}
