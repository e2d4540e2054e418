package shard_test

import (
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/index"
)

// BenchmarkBets times the replicas' own work for a bet, with real indexes but no
// log on disk and no network. Half the bets enter at the owner, and half at the
// follower. Set the size with -benchtime, such as 30000000x.
func BenchmarkBets(b *testing.B) {
	b.Run("one market", func(b *testing.B) { benchmarkBets(b, 1, 1, 2000, 0) })
	b.Run("one capped market", func(b *testing.B) { benchmarkBets(b, 1, 1, 2000, 1e9) })
	b.Run("many markets", func(b *testing.B) { benchmarkBets(b, 16, 4000, 80, 0) })
}

const (
	turnEvery = 8 * time.Millisecond
	// oneWay is how many turns a message takes.
	oneWay = 3
)

func benchmarkBets(b *testing.B, shards, marketsPerShard, betsPerTurn int, maxLiability int64) {
	c := newBenchCluster(b, shards)
	owner, follower := c.nodes[0], c.nodes[1]
	markets, rules := make([]string, marketsPerShard), schema.Rules{Selections: 8, MaxLiability: maxLiability}
	for i := range markets {
		markets[i] = fmt.Sprint("north.market-", i)
		for n := range shards {
			owner.call(n, schema.Request{Op: schema.Create, Key: schema.Key{Market: markets[i]}, Rules: rules})
		}
	}
	c.finish()
	owner.spent, follower.spent = 0, 0

	random, placed := rand.New(rand.NewPCG(1, 2)), 0
	for b.Loop() {
		c.nodes[placed%2].call(placed/betsPerTurn%shards, randomBet(random, markets))
		if placed++; placed%(shards*betsPerTurn) == 0 {
			c.turn()
		}
	}
	c.finish()
	b.ReportMetric(float64(owner.spent-owner.reading)/float64(b.N), "owner-ns/op")
	b.ReportMetric(float64(owner.reading)/float64(b.N), "owner-jobs-ns/op")
	b.ReportMetric(float64(follower.spent-follower.reading)/float64(b.N), "follower-ns/op")
}

func randomBet(random *rand.Rand, markets []string) schema.Request {
	var raw, text [64]byte
	market := append(text[:0], markets[random.IntN(len(markets))]...)
	account := strconv.AppendInt(append(market, 'a'), random.Int64N(3_000_000), 10)
	all := string(base64.RawURLEncoding.AppendEncode(account, wire.Word(wire.Word(raw[:0], random.Uint64()), random.Uint64())))
	return schema.Request{
		Op: schema.Place, Key: schema.Key{Market: all[:len(market)], Account: all[len(market):len(account)], RequestID: all[len(account):]},
		Bet: schema.Bet{Selection: 3, Side: schema.Lay, Price: 250, Stake: 1000},
	}
}

// benchCluster is one node in each site, taking turns on one goroutine.
type benchCluster struct {
	b     *testing.B
	nodes []*benchNode
	turns int
	open  int // Calls that are not yet answered.
}

type benchNode struct {
	*benchCluster
	id       topology.NodeID
	replicas []*shard.Shard
	logs     []*memLog
	calls    []call.Sorter // By shard.
	arriving [oneWay + 1][]shard.Message
	out      shard.Effects
	spent    time.Duration
	reading  time.Duration // The part of that which a node spends in jobs, beside its loop.
}

func newBenchCluster(b *testing.B, shards int) *benchCluster {
	c := &benchCluster{b: b}
	founders := []topology.NodeID{topology.Node(topology.North, 1), topology.Node(topology.South, 1), topology.Node(topology.Witness, 1)}
	for _, id := range founders {
		indexes, err := index.Open(b.TempDir(), index.Options{Shards: shards})
		c.must(err)
		b.Cleanup(func() { c.must(indexes.Close()) })
		n := &benchNode{benchCluster: c, id: id, calls: make([]call.Sorter, shards)}
		for number := range shards {
			cfg := shard.Config{Peers: allWell{}, Shard: topology.Shard(topology.North, number), Self: id, Boot: 1, Founders: founders, Lease: time.Second}
			log := new(memLog)
			keys, err := indexes.Shard(cfg.Shard, shardlog.Stored{}, log)
			c.must(err)
			replica, err := shard.New(cfg, shardlog.Stored{}, log, keys, shard.Time{}, &n.out)
			c.must(err)
			n.replicas, n.logs = append(n.replicas, replica), append(n.logs, log)
		}
		c.nodes = append(c.nodes, n)
	}
	for range 5 * time.Second / turnEvery { // Time for an election.
		c.turn()
	}
	return c
}

func (c *benchCluster) must(err error) {
	if err != nil {
		c.b.Fatal(err)
	}
}

func (c *benchCluster) finish() {
	for c.open > 0 {
		c.turn()
	}
}

func (c *benchCluster) turn() {
	c.turns++
	var now shard.Time
	now.Mono = now.Mono.Add(time.Duration(c.turns) * turnEvery)
	now.Awake = now.Mono
	for _, n := range c.nodes {
		began := time.Now()
		n.work(now)
		n.spent += time.Since(began)
		n.carryOut(now)
	}
}

func (n *benchNode) call(number int, req schema.Request) {
	c := call.Call{Request: req}
	n.calls[number].Add(shard.LabelOf(&c), &c)
	n.open++
}

func (n *benchNode) work(now shard.Time) {
	messages := &n.arriving[n.turns%len(n.arriving)]
	for _, m := range *messages {
		n.replicas[m.Shard.Number()].Receive(now, m)
	}
	*messages = nil
	for number, r := range n.replicas {
		for _, slab := range n.calls[number].Take() {
			r.Submit(now, slab)
		}
	}
	for _, r := range n.replicas {
		r.Tick(now)
		for r.HasCalls() {
			r.TakeCalls(now)
		}
		r.Seal(now)
		for r.Flush(now) || n.read(r, now) {
		}
	}
}

// read carries out the reads that a replica has asked for, and reports whether there were any.
func (n *benchNode) read(r *shard.Shard, now shard.Time) bool {
	reads := n.out.Reads
	n.out.Reads = nil
	for _, read := range reads {
		began := time.Now()
		read.Run()
		n.reading += time.Since(began)
		r.Finish(now, read)
	}
	return len(reads) > 0
}

func (n *benchNode) carryOut(now shard.Time) {
	for _, w := range n.out.Writes {
		n.logs[w.Shard.Number()].append(w.Entries)
		n.replicas[w.Shard.Number()].Synced(now)
	}
	for _, m := range n.out.Sends {
		to := n.nodes[slices.IndexFunc(n.nodes, func(to *benchNode) bool { return to.id == m.To })]
		due := &to.arriving[(n.turns+oneWay)%len(to.arriving)]
		*due = append(*due, m)
	}
	for i := range n.out.Replies {
		if a := &n.out.Replies[i].Answer; a.Record.Unpack().Outcome != schema.Accepted {
			n.b.Fatalf("%v answered %+v", n.id, *a)
		}
	}
	n.open -= len(n.out.Replies)
	n.out = shard.Effects{Replies: n.out.Replies[:0]}
}

// memLog is a log that is only ever appended to. An index reads it in the background.
type memLog struct {
	mu      sync.Mutex
	entries []shardlog.Entry
}

func (l *memLog) append(entries []shardlog.Entry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.entries = append(l.entries, entries...)
}

func (l *memLog) Entries(lo, _ uint64, _ int) ([]shardlog.Entry, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.entries[lo-1 : lo], nil
}

// allWell is the view of a node whose peers never fail.
type allWell struct{}

var well = peers.Facts{InTouch: true, Hears: []topology.NodeID{topology.Node(topology.North, 1), topology.Node(topology.South, 1), topology.Node(topology.Witness, 1)}}

func (allWell) Of(topology.NodeID) *peers.Facts                           { return &well }
func (allWell) CouldDoWithout(func(func(topology.NodeID) bool) bool) bool { return false }
