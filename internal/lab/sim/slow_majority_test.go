package sim

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// .ci/known-misses has every such cell, but a small machine plays only a sample of them. These are one for each cause.
func TestAPairOfFaultsThatLeavesASlowMajorityStopsNoShard(t *testing.T) {
	if testing.Short() {
		t.Skip("each cell takes a second or two")
	}
	for cause, name := range map[string]string{
		"a laggard is needed":    "1+1+1/starved@north-1/dead@witness-1",
		"the only relay is thin": "1+1+1/uplink-thin@north-1/one-way-cut@south:witness",
		"that relay, both ways":  "1+1+1/uplink-thin@north-1/cut@south:witness",
	} {
		t.Run(cause, func(t *testing.T) {
			t.Parallel()
			var known *knownissue.Issue
			ceiling := time.Duration(math.MaxInt64)
			switch cause {
			case "a laggard is needed":
				known = knownissue.Requirement(t, "a-backlog-needs-its-bandwidth").Times(16)
			case "that relay, both ways": // About one timing in forty misses.
				known, ceiling = knownissue.Open(t, "pairs-miss-the-limits"), 15*time.Second
			}
			for seed := range uint64(16) { // Not all miss, and any change to the node deals them anew.
				c := newTrial(mustFindCell(t, name), seed, nil)
				c.playPhase(0)
				phase := c.playPhase(1)
				if c.violation != nil {
					t.Fatal(c.violation)
				}
				if phase.Stall >= stallLimit && known != nil {
					known.Miss(phase.Stall < ceiling, "seed %d: a shard decided no bet for %v", seed, phase.Stall)
				} else if phase.Stall >= stallLimit {
					t.Errorf("%s, seed %d: a shard decided no bet for %v", name, seed, phase.Stall)
				}
			}
		})
	}
}

// An owner that kept its shard for a few stalls was forwarded all the waiting bets, before its path was known to be narrow.
func TestAStarvedOwnerBesideAStarvedRegionStopsNoShard(t *testing.T) {
	if testing.Short() {
		t.Skip("each seed takes a second or two")
	}
	t.Parallel()
	for seed := range uint64(12) {
		if stall := stallBesideAStarvedRegion(t, seed); stall >= stallLimit {
			t.Errorf("seed %d: a shard decided no bet for %v", seed, stall)
		}
	}
}

// About one seed of thirty still misses, and any change to the node deals them anew.
func TestAStarvedOwnerBesideAStarvedRegionStopsNoShardInAnySeed(t *testing.T) {
	if testing.Short() {
		t.Skip("each seed takes a second or two")
	}
	t.Parallel()
	known := knownissue.Open(t, "pairs-miss-the-limits").Times(12)
	searchForAMiss(t, known, 0, 96, func(t *testing.T, seed uint64) {
		if stall := stallBesideAStarvedRegion(t, seed); stall >= stallLimit {
			known.Miss(true, "seed %d: a shard decided no bet for %v", seed, stall)
		}
	})
}

// searchForAMiss plays all of a round of seeds. A change to the node may deal a rare miss away, so more rounds follow until one has it.
func searchForAMiss(t *testing.T, known *knownissue.Issue, from, round uint64, play func(*testing.T, uint64)) {
	const lastSeed = 480
	for ; from < lastSeed && !known.Missed(); from += round {
		t.Run(fmt.Sprint("from ", from), func(t *testing.T) {
			for seed := from; seed < from+round; seed++ {
				t.Run(fmt.Sprint(seed), func(t *testing.T) {
					t.Parallel()
					play(t, seed)
				})
			}
		})
	}
}

func stallBesideAStarvedRegion(t *testing.T, seed uint64) time.Duration {
	result := mustFindCell(t, "2+2+1/starved@north/starved@south-1").Play(seed, nil)
	if result.Violation != nil {
		t.Fatal(result.Violation)
	}
	return result.Phases[1].Stall
}

// Such a stall may pass its limit, but must end. Through a thin uplink the backlog alone takes about two minutes.
func TestAStallEndsWhileItsFaultLasts(t *testing.T) {
	if testing.Short() {
		t.Skip("each cell takes some seconds")
	}
	for name, limit := range map[string]time.Duration{
		"1+1+1/uplink-thin@north-1/one-way-cut@south:witness": 2 * time.Minute,
		"1+1+1/starved@north-1/dead@witness-1":                time.Minute,
		"1+1+1/starved@north-1/dead@south-1":                  time.Minute,
		"1+1+1/uplink-thin@north-1/cut@south:witness":         2 * time.Minute,
		"1+1+1/uplink-thin@north-1/dead@witness-1":            4 * time.Minute,
		"1+1+1/uplink-thin@north-1/dead@south-1":              4 * time.Minute,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			requireStallToEnd(t, name, 0, limit)
		})
	}
}

// In rare timings, the shard that goes on first still fills the path between the starved nodes, or a crowd does in the first second.
// None of these seeds has one, but any change to the node deals them anew. See journal/bugs/pairs-miss-the-limits.md.
func TestAStallOfAStarvedRegionEndsWhileTheOtherIsDead(t *testing.T) {
	if testing.Short() {
		t.Skip("each seed takes some seconds")
	}
	t.Parallel()
	for seed := range uint64(48) {
		requireStallToEnd(t, "2+2+1/starved@north/dead@south", seed, 2*time.Minute)
	}
}

// About one timing in fifty is such a one.
func TestAStallOfAStarvedRegionEndsInEveryTiming(t *testing.T) {
	if testing.Short() {
		t.Skip("each seed takes some seconds")
	}
	t.Parallel()
	known := knownissue.Open(t, "pairs-miss-the-limits").Times(6)
	searchForAMiss(t, known, 48, 48, func(t *testing.T, seed uint64) {
		if waiting := awaitEndOfStall(t, "2+2+1/starved@north/dead@south", seed, 2*time.Minute); waiting != "" {
			known.Miss(true, "seed %d: %s decided no bet in two minutes", seed, waiting)
		}
	})
}

func requireStallToEnd(t *testing.T, cell string, seed uint64, limit time.Duration) {
	if waiting := awaitEndOfStall(t, cell, seed, limit); waiting != "" {
		t.Fatalf("%s decided no bet in %v", waiting, limit)
	}
}

// awaitEndOfStall returns a shard that has decided no bet within a limit of a cell's second fault, or nothing.
func awaitEndOfStall(t *testing.T, cell string, seed uint64, limit time.Duration) (waiting string) {
	c := newTrial(mustFindCell(t, cell), seed, nil)
	c.playPhase(0)
	c.saboteur.inflict(c.cell.faults[1])
	c.runFor(grace)
	from := c.now
	waiting = c.await(limit-grace, func() string { return c.undecidedSince(from) })
	if c.violation != nil {
		t.Fatal(c.violation)
	}
	t.Logf("seed %d waited for %v", seed, (c.now - from + grace).Round(time.Second))
	return waiting
}

// The calls of a node that waits for a catch-up are a crowd that is offered again and again. When a relay took over from the
// thin link, it was all let through, to the same uplink: hundreds of bets, where four leave in a second.
func TestAChangeOfPathLetsNoCrowdIntoAThinUplink(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes ten seconds or more")
	}
	t.Parallel()
	c := newTrial(mustFindCell(t, "1+1+1/uplink-thin@north-1/wiped@south-1"), 0, nil)
	c.playPhase(0)
	c.saboteur.inflict(c.cell.faults[1])
	from := c.now + grace
	most := 0
	waiting := c.await(10*time.Minute, func() string {
		most = max(most, c.mostBetsInAQueue())
		return c.undecidedSince(from)
	})
	if c.violation != nil {
		t.Fatal(c.violation)
	}
	t.Logf("it waited %v, and the longest queue held %d bets", (c.now - from + grace).Round(time.Second), most)
	if waiting != "" || most > 200 {
		t.Errorf("the shard that still waits is %q, and a queue has held %d bets", waiting, most)
	}
}

// undecidedSince names a shard that has decided no bet since some time, if there is one.
func (t *trial) undecidedSince(from time.Duration) string {
	for slot, id := range t.shards {
		if !slices.ContainsFunc(t.load.bets, func(b *steadyBet) bool { return b.slot == slot && b.decidedAt > from }) {
			return id.String()
		}
	}
	return ""
}

func (t *trial) mostBetsInAQueue() (most int) {
	t.network.each(t.installed, t.installed, func(l *link) {
		for i := range l.channels {
			bets := 0
			for _, p := range l.channels[i].queue {
				bets += bytes.Count(p.payload, []byte(steadyAccount))
			}
			most = max(most, bets)
		}
	})
	return most
}

func TestARestartBesideASlowRegionMovesAShardOnlyTwice(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a second or two")
	}
	t.Parallel()
	if result := mustFindCell(t, "2+2+1/starved@north/restarted@south-1").Play(0, nil); !result.Passed() {
		t.Errorf("%v, with %v", result.Phases, result.Violation)
	}
}

// The witness reaches North by way of South, where a node is then starved. It used to keep that relay, whose every pause held up a commit.
func TestAStarvedRelayIsLeftForOneThatIsWell(t *testing.T) {
	if testing.Short() {
		t.Skip("each seed takes a second or two")
	}
	t.Parallel()
	starved := topology.Node(topology.South, 2)
	for seed := range uint64(4) {
		c := newTrial(mustFindCell(t, "2+2+3/one-way-cut@witness:north/starved@south-2"), seed, nil)
		for _, fault := range c.cell.faults {
			c.saboteur.inflict(fault)
			c.runFor(grace)
		}
		for _, n := range c.site(topology.Witness) {
			for _, p := range n.process.host.Status().Peers {
				if p.Via == starved {
					t.Errorf("seed %d: %v still reaches %v by way of %v", seed, n.id, p.Node, starved)
				}
			}
		}
	}
}

// South's log still reaches North, whose answers need only a little of the witness's uplink. The witness used to
// drop North's heartbeats, so South gave North up, and sent every bet through that uplink. One seed in three stalled.
func TestAThinWitnessStillPassesHeartbeatsRoundAOneWayCut(t *testing.T) {
	if testing.Short() {
		t.Skip("each seed takes a second or so")
	}
	t.Parallel()
	for seed := range uint64(5) {
		if result := mustFindCell(t, "1+1+1/one-way-cut@north:south/uplink-thin@witness-1").Play(seed, nil); !result.Passed() {
			t.Errorf("seed %d: %v, with %v", seed, result.Phases, result.Violation)
		}
	}
}

// The witness's uplink looks well as soon as north-1 is vouched for, since it is then idle.
func TestARestartBesideAThinWitnessMovesAShardOnlyTwice(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a second or two")
	}
	t.Parallel()
	known := knownissue.Open(t, "pairs-miss-the-limits")
	if result := mustFindCell(t, "1+1+1/uplink-thin@witness-1/restarted@north-1").Play(0, nil); !result.Passed() {
		known.Miss(result.Violation == nil && result.Phases[1].Moves == 3 && len(result.Phases[0].Misses)+len(result.Phases[1].Misses) == 1, "%v, with %v", result.Phases, result.Violation)
	}
}

// Only the witness could commit the entry that vouches for north-1, and it is behind a thin uplink. About one seed in four used to stall for 16 s or more.
func TestARestartedVoterDoesNotWaitForAWitnessBehindAThinUplink(t *testing.T) {
	if testing.Short() {
		t.Skip("each seed takes a second or two")
	}
	t.Parallel()
	for _, seed := range []uint64{0, 3, 5, 7} {
		result := mustFindCell(t, "1+1+1/uplink-thin@witness-1/restarted@north-1").Play(seed, nil)
		if result.Violation != nil || result.Phases[1].Stall > 10*time.Second {
			t.Errorf("seed %d: %v, with %v", seed, result.Phases, result.Violation)
		}
	}
}

// No link works both ways, but each site reaches each other, directly or by way of the third.
func TestBetsGoOnThroughARingOfOneWayCuts(t *testing.T) {
	if testing.Short() {
		t.Skip("each ring takes a second or two")
	}
	for _, layout := range []Layout{{1, 1}, {2, 1}, {2, 3}} {
		for _, ring := range [][]topology.Site{{topology.North, topology.South, topology.Witness}, {topology.South, topology.North, topology.Witness}} {
			t.Run(fmt.Sprint(layout, ring), func(t *testing.T) {
				t.Parallel()
				c := newTrial(Cell{Layout: layout}, 1, nil)
				c.runFor(2 * time.Second)
				began := c.now
				for i, site := range ring {
					c.network.cut(c.site(site), c.site(ring[(i+1)%len(ring)]), false)
				}
				c.runFor(2 * stallLimit)
				if c.violation != nil {
					t.Fatal(c.violation)
				}
				for slot, id := range c.shards {
					if stall := c.longestStall(slot, began); stall >= stallLimit {
						t.Errorf("%v decided no bet for %v", id, stall.Round(100*ms))
					}
				}
			})
		}
	}
}
