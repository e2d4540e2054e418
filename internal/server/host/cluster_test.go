package host

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/placement"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
	"github.com/kestrel-odds/homeward/internal/storage/index"
	"github.com/kestrel-odds/homeward/internal/storage/store"
)

// diskCluster is whole nodes on simulated disks, with one shard for each home. It runs on one
// goroutine and a clock of its own, and a frame takes one tick.
type diskCluster struct {
	*testing.T
	random *rand.Rand
	now    time.Duration
	nodes  []*diskNode
	tuning index.Tuning

	// These hold from a node's next start.
	markets      int // That a shard may have open.
	standInAfter time.Duration

	linked func(from, to *diskNode) bool // Nil links all.
	loses  func(from node.Sender, to *diskNode, payload []byte) bool
}

type diskNode struct {
	*Host // Nil while it is down.
	c     *diskCluster
	id    topology.NodeID
	fs    *memfs.FS
	tasks *background.Manual
	boots int
	exit  error // Why it last stopped by itself.

	// Its turn takes slowness longer each time that it looks at the time, which limits what the turn gets done.
	slowness, elapsed time.Duration
}

const (
	clusterTick    = 2 * time.Millisecond
	clusterMarkets = 100
)

// newDiskCluster has so many nodes in each region, North's first, and then one witness.
func newDiskCluster(t *testing.T, perRegion int, tuning index.Tuning) *diskCluster {
	return newDiskClusterAt(t, perRegion, tuning, protocol.Newest)
}

// newDiskClusterAt founds it with some protocol in force.
func newDiskClusterAt(t *testing.T, perRegion int, tuning index.Tuning, version protocol.Version) *diskCluster {
	if testing.Short() {
		t.Skip("it plays minutes of a whole cluster")
	}
	c := &diskCluster{T: t, random: rand.New(rand.NewPCG(1, 2)), tuning: tuning, markets: clusterMarkets, standInAfter: 120 * time.Millisecond}
	for _, site := range []topology.Site{topology.North, topology.South, topology.Witness} {
		for number := 1; number == 1 || number <= perRegion && site.IsRegion(); number++ {
			n := &diskNode{c: c, id: topology.Node(site, number), fs: memfs.New(c.random)}
			c.must(store.Format("/data", "test", n.id, store.Options{FS: n.fs, Random: c.random.Uint64}))
			c.nodes = append(c.nodes, n)
		}
	}
	var signers []generation.Signer
	for _, n := range c.nodes {
		signers = append(signers, generation.Signer{Node: n.id})
	}
	plan := generation.FoundUnder(version, generation.Cluster{ID: "test", Founding: c.layout()}, signers, generation.Occasion{})
	for _, n := range c.nodes {
		tasks := new(background.Manual)
		disk, err := store.Open("/data", "test", n.id, store.Options{FS: n.fs, Runner: tasks, Random: c.random.Uint64, Tuning: logTuning})
		c.must(err)
		disk.Write([]shardlog.Write{generation.Saved{Current: plan}.Write()}, c.must)
		c.must(disk.Close())
		n.start()
	}
	c.run(5 * time.Second)
	return c
}

var logTuning = store.Tuning{SegmentBytes: 256 << 10, PreallocateBytes: 4 << 10}

func (c *diskCluster) layout() placement.Layout {
	layout := placement.Layout{Seats: 1}
	for _, n := range c.nodes {
		if !slices.Contains(layout.Nodes, n.id) { // Two machines may have one name.
			layout.Nodes = append(layout.Nodes, n.id)
		}
	}
	layout.Copies = len(layout.Nodes) / 2
	return layout
}

func (c *diskCluster) must(err error) {
	if c.Helper(); err != nil {
		c.Fatal(err)
	}
}

// start boots the node as the server would, again and again while its failures are Repairable.
func (n *diskNode) start() {
	c, addresses := n.c, map[topology.NodeID]node.Address{}
	for _, other := range c.nodes {
		addresses[other.id] = node.Address{URL: "https://" + other.id.String(), Peer: other.id.String() + ":7501"}
	}
	for attempt := 0; attempt == 0 || n.Host == nil && Repairable(n.exit) && attempt < 5; attempt++ {
		n.tasks, n.boots = new(background.Manual), n.boots+1
		superseded, _ := errors.AsType[node.Superseded](n.exit)
		var err error
		n.Host, err = Open(Options{
			Node: node.Config{
				Cluster: "test", Self: n.id, After: superseded.By, Seed: c.random.Uint64() | 1, ShardsPerRegion: 1, Founding: c.layout(), Addresses: addresses,
				TokenHashes: []string{"0123456789abcdef"}, Lease: 200 * time.Millisecond, StandInAfter: c.standInAfter,
				CatchUpBytesPerSecond: 512 << 10, // The disks are small, and so are their reserves.
				MaxLiveMarkets:        c.markets,
				Speaks:                func(topology.NodeID) protocol.Version { return protocol.Newest },
			},
			Storage: StorageOptions{
				Dir: "/data", Charter: "test", WitnessBudget: 1 << 30, FS: n.fs, Runner: n.tasks, Random: c.random.Uint64,
				LogTuning: logTuning, IndexTuning: c.tuning,
			},
			Network: n, Workers: n, Wake: func() {}, Log: slog.New(slog.DiscardHandler),
			Clock: func() shard.Time {
				return shard.Time{Mono: lease.Instant(c.now), Awake: lease.Instant(c.now), Wall: schema.Micros(1.8e15 + c.now.Microseconds())}
			},
		})
		if err != nil {
			n.exit = err
		}
	}
}

func (n *diskNode) kill() { n.Host, n.fs = nil, n.fs.Kill() }

// pauseFor has the node take no turn and no frame. It borrows the timers of another that runs.
func (n *diskNode) pauseFor(d time.Duration) {
	paused := n.Host
	n.Host = nil
	other := slices.IndexFunc(n.c.nodes, func(other *diskNode) bool { return other.Host != nil })
	n.c.nodes[other].tasks.Run(d, func() { n.Host = paused })
}

func (n *diskNode) SetPeers(map[topology.NodeID]string) {}

func (n *diskNode) Elapsed() time.Duration {
	n.elapsed += n.slowness
	return n.elapsed
}

func (n *diskNode) Each(count, _ int, do func(int)) {
	for i := range count {
		do(i)
	}
}

func (n *diskNode) Send(to topology.NodeID, _ node.Channel, payload []byte) {
	from := node.Sender{Node: n.id, Boot: n.Node.Boot}
	from.Incarnation, from.Mark = n.Disk.Mark()
	for _, other := range n.c.nodes {
		if other.id == to && other.Host != nil && (n.c.linked == nil || n.c.linked(n, other)) && (n.c.loses == nil || !n.c.loses(from, other, payload)) {
			other.Receive(from, slices.Clone(payload))
		}
	}
}

func (c *diskCluster) run(d time.Duration) {
	for range d / clusterTick {
		c.now += clusterTick
		for _, n := range c.nodes {
			if n.Host == nil {
				continue
			}
			n.elapsed = 0
			if _, err := n.Turn(); err == nil {
				n.tasks.Advance(clusterTick)
			} else if n.exit, n.Host = n.Close(), nil; Repairable(n.exit) {
				n.start()
			}
		}
	}
}

type answerBook map[uint64]call.Answer

func (as answerBook) Answer(tag uint64, a *call.Answer) { as[tag] = *a }

// ask sends valid requests to one node, all at once, and returns their answers.
func (n *diskNode) ask(reqs ...schema.Request) answerBook { return n.askWithTokens(1, reqs) }

// askWithTokens deals the requests out to so many tokens, since one alone may have only some thousands of changes open.
func (n *diskNode) askWithTokens(tokens int, reqs []schema.Request) answerBook {
	answers, calls := answerBook{}, make([]call.Call, len(reqs))
	for i, req := range reqs {
		if req.IsOfHalt() {
			n.c.must(req.ValidateFromNode())
		} else {
			n.c.must(req.Validate())
		}
		calls[i] = call.Call{Request: req, Token: uint16(i % tokens), Ticket: call.Ticket{Caller: answers, Tag: uint64(i)}}
	}
	n.Submit(calls)
	for deadline := n.c.now + 10*time.Second; len(answers) < len(reqs); n.c.run(clusterTick) {
		if n.c.now > deadline {
			n.c.Fatalf("%v gave no answer, and last stopped with %v", n.id, n.exit)
		}
	}
	return answers
}

// insist repeats a request for as long as it is undecided, up to a limit, and returns the last answer.
func (n *diskNode) insist(limit time.Duration, req schema.Request) (a call.Answer) {
	for deadline := n.c.now + limit; ; n.c.run(100 * time.Millisecond) {
		if a = n.ask(req)[0]; !a.Code.Undecided() || n.c.now > deadline {
			return a
		}
	}
}

func (n *diskNode) accept(req schema.Request) schema.Record {
	n.c.Helper()
	a := n.insist(10*time.Second, req)
	if a.Code != call.OK || a.Record.Unpack().Outcome != schema.Accepted {
		n.c.Fatalf("%+v got %+v", req.Key, a)
	}
	return *a.Record.Unpack()
}

// rot flips a bit in the stored entry that holds some text.
func (n *diskNode) rot(text string) {
	for _, path := range n.fs.Files("/data/shard-log") {
		f, err := n.fs.Open(path)
		n.c.must(err)
		data, err := io.ReadAll(f)
		n.c.must(err)
		n.c.must(f.Close())
		if at := strings.Index(string(data), text); at >= 0 {
			n.c.must(n.fs.FlipBit(path, int64(at), 0))
			return
		}
	}
	n.c.Fatalf("%v does not hold %q", n.id, text)
}

func creationOf(market string) schema.Request {
	return schema.Request{Op: schema.Create, Key: schema.Key{Market: market}, Rules: schema.Rules{Selections: 1}}
}

func betOn(market string, id any) schema.Request {
	key := schema.Key{Market: market, Account: "ana", RequestID: fmt.Sprint(id)}
	return schema.Request{Op: schema.Place, Key: key, Bet: schema.Bet{Selection: 1, Side: schema.Back, Price: 200, Stake: 100}}
}

func suspensionOf(market string, id any) schema.Request {
	return schema.Request{Op: schema.SetStatus, Key: schema.Key{Market: market, RequestID: fmt.Sprint(id)}, Status: schema.Suspended}
}

// pushOutOfMemory places bets, one to an entry, until earlier entries have left the nodes' memory.
func (n *diskNode) pushOutOfMemory(market string) {
	for range 1200 {
		n.accept(betOn(market, n.c.now.Microseconds()))
	}
}
