package sim

import (
	"fmt"
	"io"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/placement"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
	"github.com/kestrel-odds/homeward/internal/storage/shelf"
)

const (
	ms          = time.Millisecond
	clusterName = "sim"
	// A run that passes either of these has a message that breeds, or a loop that
	// never rests. It is stopped before it can use up the machine.
	maxAgenda = 100_000
	maxSteps  = 5_000_000
)

var allSites = []topology.Site{topology.North, topology.South, topology.Witness}

// cluster is a simulated world. Nothing happens in it but through its agenda.
type cluster struct {
	shape
	dice
	now    time.Duration // True time, which no node can read.
	agenda agenda
	calmAt time.Duration // When the faults ended.

	nodes     []*machine // Each site has one more than it was founded with, for an operator to add.
	installed []*machine // Those that have ever been started.
	founding  placement.Layout
	shards    []topology.ShardID
	network   network
	client    client
	operator  operator
	stores    *stores    // Nil if there is no archive.
	customers *customers // Nil unless a workload has funded accounts.

	*history     // The one that the operator means to go on with.
	histories    map[topology.Generation]*history
	generationOf map[topology.Boot]topology.Generation // Of each boot that has had one.

	// onMoment, unless nil, hears of the moments at which a fault would hurt most.
	onMoment func(*replica, moment)
	// keepsCopies is set if a fault may roll a disk back. Each sync then leaves a copy.
	keepsCopies bool

	reached   Reached
	trace     io.Writer
	hash      uint64
	violation *Violation
}

// newCluster returns a cluster that has just been founded.
func newCluster(s shape, d dice, trace io.Writer) *cluster {
	c := newEmptyCluster(s, d, trace)
	c.operator.found()
	return c
}

// newEmptyCluster starts every founder on an empty disk.
func newEmptyCluster(s shape, d dice, trace io.Writer) *cluster {
	c := &cluster{shape: s, dice: d, trace: trace, reached: Reached{}, shards: topology.Shards(s.shardsPerRegion)}
	c.stores, c.volumeTuning.Each = newStores(s.storeSeed), shelf.InTurn
	c.founding = placement.Layout{Copies: s.copies, Seats: s.seats}
	var all []topology.NodeID
	for site, count := range []int{topology.North: s.copies + s.extra, topology.South: s.copies + s.extra, topology.Witness: s.seats} {
		for number := 1; count > 0 && number <= count+1; number++ {
			id := topology.Node(topology.Site(site), number)
			all = append(all, id)
			if number <= count {
				c.founding.Nodes = append(c.founding.Nodes, id)
			}
		}
	}
	c.histories, c.generationOf = map[topology.Generation]*history{}, map[topology.Boot]topology.Generation{}
	c.history = newHistory(c, nil)
	for _, id := range all {
		c.nodes = append(c.nodes, newMachine(c, id))
	}
	c.network.init(c)
	c.client.cluster, c.operator.cluster = c, c
	for _, id := range c.founding.Nodes {
		c.install(c.node(id))
	}
	return c
}

// install starts a machine for the first time.
func (c *cluster) install(n *machine) {
	c.installed = append(c.installed, n)
	n.join(c.history)
	n.mount(memfs.New(c.Rand))
	n.keepCopy()
	n.start()
}

func (c *cluster) node(id topology.NodeID) *machine {
	return c.nodes[slices.IndexFunc(c.nodes, func(n *machine) bool { return n.id == id })]
}

// slot returns a shard's place in shards, referees and each machine's replicas.
func (c *cluster) slot(id topology.ShardID) int { return slices.Index(c.shards, id) }

// where returns the installed machines that pass.
func (c *cluster) where(pass func(*machine) bool) []*machine {
	return slices.DeleteFunc(slices.Clone(c.installed), func(n *machine) bool { return !pass(n) })
}

func (c *cluster) site(site topology.Site) []*machine {
	return c.where(func(n *machine) bool { return n.id.Site() == site })
}

func (c *cluster) after(d time.Duration, do func()) { c.agenda.push(c.now+d, do) }

func (c *cluster) step() {
	next := c.agenda.pop()
	c.now = next.at
	next.do()
	c.operator.judgeClaims()
	if len(c.agenda.items) > maxAgenda || c.agenda.count > maxSteps {
		c.fail("work stays bounded", "%d steps have been taken, and %d are waiting", c.agenda.count, len(c.agenda.items))
	}
}

// runFor lets time pass, unless a promise has been broken.
func (c *cluster) runFor(d time.Duration) {
	end := c.now + d
	for c.violation == nil && len(c.agenda.items) > 0 && c.agenda.items[0].at <= end {
		c.step()
	}
	if c.violation == nil {
		c.now = end
	}
}

// await runs until nothing is missing, or for limit. It returns what is still missing.
func (c *cluster) await(limit time.Duration, missing func() string) string {
	for end := c.now + limit; ; c.runFor(100 * ms) {
		if what := missing(); what == "" || c.now >= end || c.violation != nil {
			return what
		}
	}
}

// fail ends the run at its first violation.
func (c *cluster) fail(check, format string, args ...any) {
	if c.violation == nil {
		c.violation = &Violation{Check: check, At: c.now, Detail: fmt.Sprintf(format, args...)}
	}
}

// digest folds something that happened into the hash of the run.
func (c *cluster) digest(what []byte) { c.hash = xxh3.HashSeed(what, c.hash+uint64(c.now)) }

func (c *cluster) logf(format string, args ...any) {
	if c.trace != nil {
		fmt.Fprintf(c.trace, "%10.6f  %s\n", c.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// dice is a run's only source of chance.
type dice struct{ *rand.Rand }

func newDice(seed uint64) dice { return dice{rand.New(rand.NewPCG(seed, 0x686f6d6577617264))} }

func (d dice) oneIn(n int) bool { return n > 0 && d.IntN(n) == 0 }

func (d dice) upTo(most time.Duration) time.Duration { return time.Duration(d.Int64N(int64(most) + 1)) }

// between draws from a range that spans several scales, favouring none of them.
// It uses no floating point, whose last digit may differ between machines.
func (d dice) between(least, most time.Duration) time.Duration {
	least <<= d.IntN(bits.Len64(uint64(most / least)))
	return min(least+d.upTo(least), most)
}

func pick[T any](d dice, from ...T) T { return from[d.IntN(len(from))] }
