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
)

const (
	ms = time.Millisecond
	// maxShards is enough to have one homed in each region, sharing the nodes' disks.
	maxShards = 2
	// A run that passes either of these has a message that breeds, or a loop that
	// never rests. It is stopped before it can use up the machine.
	maxAgenda = 100_000
	maxSteps  = 5_000_000
)

// shape is what stays fixed about a cluster through a run.
type shape struct {
	plot                  plot
	copies, seats, shards int

	lease, standInAfter, settle time.Duration
	catchUp                     float64 // Bytes a second, or zero for no limit.

	regionRTT, witnessRTT time.Duration
	sync                  time.Duration // What a healthy disk takes, at most.
	flushLag              time.Duration // How long a node may gather input before it flushes.
}

func (s shape) String() string {
	standIn := "never"
	if s.standInAfter > 0 {
		standIn = "after " + s.standInAfter.String()
	}
	return fmt.Sprintf("%d+%[1]d+%d, %d shard(s), lease %v, stand-in %s, round trips %v and %v to the witness",
		s.copies, s.seats, s.shards, s.lease, standIn, s.regionRTT, s.witnessRTT)
}

// cluster is a simulated world. Nothing happens in it but through its agenda.
type cluster struct {
	shape
	dice
	now    time.Duration // True time, which no node can read.
	agenda agenda

	nodes    []*node // Each site has one more than the layout needs, to swap in.
	layout   placement.Layout
	emptied  topology.Site // The region that an operator has emptied, if any.
	referees []*referee    // One for each shard.
	network  network
	client   client

	// onMoment, unless nil, hears of the moments at which a fault would hurt most.
	onMoment func(*node, moment)

	reached   Reached
	trace     io.Writer
	hash      uint64
	violation *Violation
}

// newCluster starts every node of a freshly made cluster.
func newCluster(s shape, d dice, trace io.Writer) *cluster {
	c := &cluster{shape: s, dice: d, trace: trace, reached: Reached{}}
	c.layout = placement.Layout{Copies: s.copies, Seats: s.seats}
	for site, count := range []int{topology.North: s.copies, topology.South: s.copies, topology.Witness: s.seats} {
		for number := 1; count > 0 && number <= count+1; number++ {
			id := topology.Node(topology.Site(site), number)
			c.nodes = append(c.nodes, newNode(c, id))
			if number <= count {
				c.layout.Nodes = append(c.layout.Nodes, id)
			}
		}
	}
	for _, id := range topology.Shards(1)[:s.shards] {
		c.referees = append(c.referees, newReferee(c, id))
	}
	c.network.init(c)
	c.client.cluster = c
	for _, id := range c.layout.Nodes {
		c.node(id).install()
	}
	return c
}

func (c *cluster) node(id topology.NodeID) *node {
	return c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.id == id })]
}

// where returns the installed nodes that pass.
func (c *cluster) where(pass func(*node) bool) []*node {
	var nodes []*node
	for _, n := range c.nodes {
		if n.replicas != nil && pass(n) {
			nodes = append(nodes, n)
		}
	}
	return nodes
}

func (c *cluster) all() []*node { return c.where(func(*node) bool { return true }) }

func (c *cluster) site(site topology.Site) []*node {
	return c.where(func(n *node) bool { return n.id.Site() == site })
}

// placed reports whether the layout wants the node.
func (c *cluster) placed(n *node) bool { return slices.Contains(c.layout.Nodes, n.id) }

// rank returns who should keep a shard, best owner first.
func (c *cluster) rank(id topology.ShardID) []topology.NodeID {
	return c.layout.Arrange([]topology.ShardID{id}, c.layout.Nodes, c.emptied)[0]
}

// swap has the layout replace a node with its site's spare. The old node keeps
// running, as one that was forgotten would.
func (c *cluster) swap(old *node) {
	spare := c.nodes[slices.IndexFunc(c.nodes, func(n *node) bool { return n.id.Site() == old.id.Site() && !c.placed(n) })]
	c.logf("%v is to replace %v", spare.id, old.id)
	c.layout.Nodes[slices.Index(c.layout.Nodes, old.id)] = spare.id
	old.swapped, spare.swapped = true, true
	if spare.replicas == nil {
		spare.install()
	}
	c.announce()
}

// empty ranks a region after the other. Zero puts the ranks back.
func (c *cluster) empty(region topology.Site) {
	if c.emptied = region; region != 0 {
		c.logf("an operator empties %v", region)
	} else {
		c.logf("an operator lets both regions own shards")
	}
	c.announce()
}

// announce lets each node hear of new ranks in its own time.
func (c *cluster) announce() {
	for _, n := range c.all() {
		c.after(c.upTo(100*ms), func() { n.input(n.steer) })
	}
}

func (c *cluster) after(d time.Duration, do func()) { c.agenda.push(c.now+d, do) }

func (c *cluster) step() {
	next := c.agenda.pop()
	c.now = next.at
	next.do()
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
