package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

func requireDeadlinesJudged(t *testing.T, c *trial, ahead, limit time.Duration) {
	t.Helper()
	outvoteTheOwner(c, ahead)
	requireNoStall(t, c, limit)
}

// outvoteTheOwner sets the clock of a shard's owner ahead, and sends only bets with a distant notAfter.
func outvoteTheOwner(c *trial, ahead time.Duration) {
	c.load.validFor = time.Hour
	c.runFor(5 * time.Second)
	c.site(topology.North)[0].skewClock(ahead)
}

func requireNoStall(t *testing.T, c *trial, limit time.Duration) {
	t.Helper()
	for slot, stall := range stallsAhead(t, c) {
		if stall >= limit {
			t.Errorf("%v decided no bet for %v", c.shards[slot], stall.Round(100*ms))
		}
	}
}

// stallsAhead plays the next 20 s, and returns each shard's longest stall.
func stallsAhead(t *testing.T, c *trial) (stalls []time.Duration) {
	t.Helper()
	began := c.now
	if c.runFor(20 * time.Second); c.violation != nil {
		t.Fatal(c.violation)
	}
	for slot := range c.shards {
		stalls = append(stalls, c.longestStall(slot, began))
	}
	return stalls
}

// missAsNorthIsOutvoted expects bets to wait for as long as North's clocks are wrong, but no shard to tour the nodes.
func missAsNorthIsOutvoted(t *testing.T, c *trial, known *knownissue.Issue) {
	t.Helper()
	known.Times(len(c.shards))
	outvoteTheOwner(c, 5*time.Second)
	for slot, stall := range stallsAhead(t, c) {
		if stall >= stallLimit {
			known.Miss(c.moves[slot] <= 2*movesPerFault, "%v decided no bet for %v, and moved %d times", c.shards[slot], stall.Round(100*ms), c.moves[slot])
		}
	}
}

// Whether such a clock agrees depends on the reading. Its owner must either judge deadlines, or go.
func TestAClockAtTheEdgeOfTheToleranceStopsNoShard(t *testing.T) {
	if testing.Short() {
		t.Skip("it plays many cases of a second each")
	}
	for _, layout := range []Layout{{1, 1}, {2, 1}} {
		for ahead := 260 * ms; ahead <= 310*ms; ahead += 5 * ms {
			t.Run(fmt.Sprint(layout, ahead), func(t *testing.T) {
				t.Parallel()
				requireDeadlinesJudged(t, newTrial(Cell{Layout: layout}, 1, nil), ahead, stallLimit/2)
			})
		}
	}
}

func requireHandoverToSlowSouth(t *testing.T, kind faultKind, ahead time.Duration) {
	t.Helper()
	c := newTrial(Cell{Layout: Layout{1, 1}}, 1, nil)
	c.saboteur.inflict(lastingFault{kind: kind, site: topology.South})
	requireDeadlinesJudged(t, c, ahead, stallLimit)
	if c.moves[0] != 1 {
		t.Errorf("%v changed its owner %d times", c.shards[0], c.moves[0])
	}
}

func TestAnOutvotedOwnerHandsOverToARegionWithSlowDisks(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	t.Parallel()
	requireHandoverToSlowSouth(t, slowDisk, 5*time.Second)
	requireHandoverToSlowSouth(t, slowDisk, -286*ms) // By their heartbeats, the others still agree with this one.
}

func TestAnOutvotedOwnerHandsOverToAStarvedRegion(t *testing.T) {
	t.Parallel()
	known := knownissue.Open(t, "pairs-miss-the-limits")
	c := newTrial(Cell{Layout: Layout{1, 1}}, 1, nil)
	c.saboteur.inflict(lastingFault{kind: starved, site: topology.South})
	missAsNorthIsOutvoted(t, c, known)
}

// A full disk stops every bet, and a wrong clock only those with a deadline.
func TestAFullOwnerHandsOverToARegionWithWrongClocks(t *testing.T) {
	t.Parallel()
	c := newTrial(Cell{Layout: Layout{1, 1}}, 1, nil)
	c.site(topology.South)[0].skewClock(5 * time.Second)
	c.runFor(5 * time.Second)
	c.site(topology.North)[0].leaveFree(nearlyFull)
	requireNoStall(t, c, stallLimit)
	if c.moves[0] != 1 {
		t.Errorf("%v changed its owner %d times", c.shards[0], c.moves[0])
	}
}

func TestAStuckOwnerGivesWayToARegionWithWrongClocks(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	t.Parallel()
	c := newTrialWithSmallIndex(Layout{1, 1})
	c.site(topology.South)[0].skewClock(5 * time.Second)
	c.runFor(5 * time.Second)
	stopIndex(c.site(topology.North)[0])
	requireNoStall(t, c, stallLimit)
	if !c.ownerReadWorks() {
		t.Error("the market cannot be read from its owner")
	}
}

// Each node of North finds the other sound, and says so.
func TestAnOutvotedRegionHandsOverToOneWithSlowDisks(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	t.Parallel()
	c := newTrial(Cell{Layout: Layout{2, 1}}, 1, nil)
	c.saboteur.inflict(lastingFault{kind: slowDisk, site: topology.South})
	c.load.validFor = time.Hour
	c.runFor(5 * time.Second)
	for _, n := range c.site(topology.North) {
		n.skewClock(5 * time.Second)
	}
	requireNoStall(t, c, stallLimit)
	if c.moves[0] != 1 {
		t.Errorf("%v changed its owner %d times", c.shards[0], c.moves[0])
	}
}

func TestAnOutvotedOwnerHandsOverToADistantRegion(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a second or two")
	}
	t.Parallel()
	requireDeadlinesJudged(t, farSouthTrial(Layout{1, 1}, 200*ms), 5*time.Second, stallLimit)
}

// Such an owner steps down whenever a sync takes too long, and must not win its shard back.
func TestAnOwnerWhoseDiskKeepsStallingGivesWayToARegionWithWrongClocks(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a second or two")
	}
	t.Parallel()
	c := newTrial(Cell{Layout: Layout{2, 1}}, 1, nil)
	for _, n := range c.site(topology.South) {
		n.skewClock(5 * time.Second)
	}
	c.runFor(5 * time.Second)
	for _, n := range c.site(topology.North) {
		n.disk.slowBy = 1250 * ms
	}
	requireNoStall(t, c, stallLimit/2)
	if left := c.awaitOwnersIn(time.Second, func(topology.ShardID) topology.Site { return topology.South }); left != "" {
		t.Errorf("%s has not left North", left)
	}
}

func TestAnOutvotedRegionHandsOverToADistantOne(t *testing.T) {
	if testing.Short() {
		t.Skip("each case takes a second or two")
	}
	for _, layout := range []Layout{{1, 1}, {2, 1}, {2, 3}} {
		t.Run(fmt.Sprint(layout), func(t *testing.T) {
			t.Parallel()
			c := farSouthTrial(layout, 200*ms)
			c.load.validFor = time.Hour
			c.runFor(5 * time.Second)
			for _, n := range c.site(topology.North) {
				n.skewClock(5 * time.Second)
			}
			requireNoStall(t, c, stallLimit)
		})
	}
}

// South's disks are slow but work, and its clock is right.
func TestAnOutvotedOwnerHandsOverToDisksThatTakeOverHalfASecond(t *testing.T) {
	if testing.Short() {
		t.Skip("each case takes a second or two")
	}
	for _, sync := range []time.Duration{450 * ms, 520 * ms, 800 * ms} {
		t.Run(fmt.Sprint(sync), func(t *testing.T) {
			t.Parallel()
			c := newTrial(Cell{Layout: Layout{1, 1}}, 1, nil)
			c.site(topology.South)[0].disk.slowBy = sync
			requireDeadlinesJudged(t, c, 5*time.Second, stallLimit)
		})
	}
}

// With North dead instead, no bet waits for over 2 s.
func TestAnOutvotedOwnerHandsOverToDisksThatTakeOverASecond(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a second or two")
	}
	t.Parallel()
	known := knownissue.Open(t, "pairs-miss-the-limits")
	c := newTrial(Cell{Layout: Layout{1, 1}}, 1, nil)
	c.site(topology.South)[0].disk.slowBy = 1050 * ms
	missAsNorthIsOutvoted(t, c, known)
}
