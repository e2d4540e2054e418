package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// distantTrial is a cluster under load whose sites have long been so many round trips apart.
func distantTrial(layout Layout, regions, witness time.Duration) *trial {
	return newTrial(Cell{Layout: layout}, 1, nil).moveApart(regions, witness)
}

func (c *trial) moveApart(regions, witness time.Duration) *trial {
	c.runFor(time.Second)
	c.regionRTT = regions
	c.witnessRTT = witness
	c.runFor(15 * time.Second)
	return c
}

// awaitOwnersIn returns a shard that has yet to be owned where it is wanted, or nothing.
func (c *trial) awaitOwnersIn(limit time.Duration, wanted func(topology.ShardID) topology.Site) string {
	return c.await(limit, func() string {
		for slot, id := range c.shards {
			owners := c.where(func(n *machine) bool { return n.up() && n.replicas[slot].role == shard.Owning })
			if len(owners) != 1 || owners[0].id.Site() != wanted(id) {
				return id.String()
			}
		}
		return ""
	})
}

func (c *trial) emptyAndReturnNorth(t *testing.T) {
	c.operator.empty(topology.North, true, func(bool) {})
	if left := c.awaitOwnersIn(40*time.Second, func(topology.ShardID) topology.Site { return topology.South }); left != "" {
		t.Fatalf("%s has not left North", left)
	}
	for c.operator.changing > 0 && c.violation == nil { // A failover may have moved the shards already, and the return must not overtake the emptying.
		c.runFor(100 * ms)
	}
	c.operator.empty(topology.North, false, func(bool) {})
	if left := c.awaitOwnersIn(40*time.Second, topology.ShardID.Home); left != "" {
		t.Fatalf("%s has not gone home", left)
	}
}

// The test below plays one seed. In one of four, the home region used to find its links slow for good.
func TestARegionReturnsOverALongPathInEverySeed(t *testing.T) {
	if testing.Short() {
		t.Skip("each seed takes a second or two")
	}
	t.Parallel()
	for seed := range uint64(48) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			newTrial(Cell{Layout: Layout{2, 1}}, seed, nil).moveApart(300*ms, 150*ms).emptyAndReturnNorth(t)
		})
	}
}

func TestARegionIsEmptiedAndReturnedOverALongPath(t *testing.T) {
	if testing.Short() {
		t.Skip("each case takes a second or two")
	}
	for _, layout := range []Layout{{1, 1}, {2, 1}} {
		for _, trips := range [][2]time.Duration{{300 * ms, 150 * ms}, {600 * ms, 150 * ms}, {600 * ms, 300 * ms}} {
			t.Run(fmt.Sprint(layout, trips), func(t *testing.T) {
				t.Parallel()
				c := distantTrial(layout, trips[0], trips[1])
				began := c.now
				c.emptyAndReturnNorth(t)
				if c.runFor(5 * time.Second); c.violation != nil {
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

func TestAnOwnerThatMustGoHandsOverAcrossALongPath(t *testing.T) {
	if testing.Short() {
		t.Skip("each case takes a second or two")
	}
	for name, afflict := range map[string]func(*machine){
		"its disk is full":   func(n *machine) { n.leaveFree(nearlyFull) },
		"its clock is wrong": func(n *machine) { n.skewClock(time.Hour) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := distantTrial(Layout{1, 1}, 300*ms, 150*ms)
			afflict(c.site(topology.North)[0])
			if left := c.awaitOwnersIn(10*time.Second, func(topology.ShardID) topology.Site { return topology.South }); left != "" || c.violation != nil {
				t.Errorf("%q has not left North, with %v", left, c.violation)
			}
		})
	}
}

func TestAFullRegionHandsOverToOneThatIsFarFromBothOtherSites(t *testing.T) {
	if testing.Short() {
		t.Skip("each case takes a second or two")
	}
	for _, layout := range []Layout{{1, 1}, {2, 1}} {
		t.Run(fmt.Sprint(layout), func(t *testing.T) {
			t.Parallel()
			c := farSouthTrial(layout, 300*ms)
			began := c.now
			for _, n := range c.site(topology.North) {
				n.leaveFree(nearlyFull)
			}
			if c.runFor(15 * time.Second); c.violation != nil {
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

func TestAFullRegionHandsOverToOneThatIsOverASecondAway(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a second or two")
	}
	t.Parallel()
	known := knownissue.Open(t, "a-region-change-waits-for-a-late-link")
	c := farSouthTrial(Layout{1, 1}, 1500*ms)
	began := c.now
	c.site(topology.North)[0].leaveFree(nearlyFull)
	if c.runFor(15 * time.Second); c.violation != nil {
		t.Fatal(c.violation)
	}
	if stall := c.longestStall(0, began); stall >= stallLimit {
		known.Miss(true, "%v decided no bet for %v", c.shards[0], stall.Round(100*ms))
	}
}

// failOverToSouth has North's shards leave it, and brings North back.
func (c *trial) failOverToSouth(t *testing.T) {
	for _, n := range c.site(topology.North) {
		n.crash(powerLost)
	}
	if left := c.awaitOwnersIn(10*time.Second, func(topology.ShardID) topology.Site { return topology.South }); left != "" {
		t.Fatalf("%s has not failed over", left)
	}
	c.runFor(3 * time.Second)
	for _, n := range c.site(topology.North) {
		n.start()
	}
}

func TestOverALongPathOnlyAnOperatorUndoesAFailover(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a second or two")
	}
	t.Parallel()
	c := distantTrial(Layout{1, 1}, 300*ms, 150*ms)
	c.failOverToSouth(t)
	if c.awaitOwnersIn(30*time.Second, topology.ShardID.Home) == "" {
		t.Fatal("a shard went home over a late link, unasked")
	}
	c.operator.empty(topology.North, true, func(bool) { c.operator.empty(topology.North, false, func(bool) {}) })
	if left := c.awaitOwnersIn(40*time.Second, topology.ShardID.Home); left != "" || c.violation != nil {
		t.Errorf("%q has not gone home, with %v", left, c.violation)
	}
}

func TestARegionReturnsAlthoughItsShardsFailOverMeanwhile(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a second or two")
	}
	t.Parallel()
	c := distantTrial(Layout{1, 1}, 300*ms, 150*ms)
	c.failOverToSouth(t)
	c.operator.empty(topology.North, false, func(bool) {})
	left := c.awaitOwnersIn(30*time.Second, topology.ShardID.Home)
	if c.violation != nil {
		t.Fatal(c.violation)
	}
	if left != "" {
		t.Errorf("%s has not gone home", left)
	}
}

// farSouthTrial has North and the witness near each other. South is then much slower than North, however steady its links.
func farSouthTrial(layout Layout, late time.Duration) *trial {
	c := newTrial(Cell{Layout: layout}, 1, nil)
	south := c.site(topology.South)
	c.network.each(south, c.allBut(south), func(l *link) { l.slowBy = late })
	c.runFor(15 * time.Second)
	return c
}

func TestARegionIsEmptiedIntoOneThatIsFarFromBothOtherSites(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a second or two")
	}
	t.Parallel()
	c := farSouthTrial(Layout{1, 1}, 300*ms)
	c.operator.empty(topology.North, true, func(bool) {})
	left := c.awaitOwnersIn(30*time.Second, func(topology.ShardID) topology.Site { return topology.South })
	if c.violation != nil {
		t.Fatal(c.violation)
	}
	if left != "" {
		t.Errorf("%s has not left North", left)
	}
}

// South stepped aside for its distance. It must keep what it is given, and still make way if it is slow for another reason.
func TestAFarRegionKeepsTheShardsOfOneThatIsEmptiedUntilItHasReasonNotTo(t *testing.T) {
	if testing.Short() {
		t.Skip("each case takes a few seconds")
	}
	north := func(topology.ShardID) topology.Site { return topology.North }
	south := func(topology.ShardID) topology.Site { return topology.South }
	crossesIntoSouth := func(from, to topology.NodeID) bool {
		return (from.Site() == topology.South) != (to.Site() == topology.South)
	}
	for name, reason := range map[string]func(*trial){
		"North is returned":   func(c *trial) { c.operator.empty(topology.North, false, func(bool) {}) },
		"its links turn thin": func(c *trial) { narrow(c.saboteur.linksWhere(crossesIntoSouth), peakBytes*thinShare/100) },
		"its disks turn slow": func(c *trial) {
			for _, n := range c.site(topology.South) {
				n.disk.slowBy = 700 * ms
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := farSouthTrial(Layout{2, 1}, 700*ms)
			began := c.now
			c.operator.empty(topology.North, true, func(bool) {})
			if left := c.awaitOwnersIn(30*time.Second, south); left != "" {
				t.Fatalf("%s has not left North", left)
			}
			moves := slices.Clone(c.moves)
			if c.runFor(10 * time.Second); !slices.Equal(c.moves, moves) {
				t.Fatalf("the shards had moved %v times, and now %v", moves, c.moves)
			}
			if st := c.site(topology.South)[0].process.host.Status(); !st.Ready {
				t.Errorf("South is not ready: %s", st.NotReady)
			}
			reason(c)
			if left := c.awaitOwnersIn(10*time.Second, north); left != "" || c.violation != nil {
				t.Fatalf("%q has not left South, with %v", left, c.violation)
			}
			for slot, id := range c.shards {
				if stall := c.longestStall(slot, began); stall >= stallLimit {
					t.Errorf("%v decided no bet for %v", id, stall.Round(100*ms))
				}
			}
		})
	}
}

func TestARegionIsEmptiedIntoOneThatIsOverASecondAway(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a second or two")
	}
	t.Parallel()
	known := knownissue.Open(t, "a-region-change-waits-for-a-late-link")
	c := farSouthTrial(Layout{1, 1}, 1500*ms)
	c.operator.empty(topology.North, true, func(bool) {})
	left := c.awaitOwnersIn(30*time.Second, func(topology.ShardID) topology.Site { return topology.South })
	if c.violation != nil {
		t.Fatal(c.violation)
	}
	if left != "" {
		known.Miss(true, "%s has not left North", left)
	}
}

// node restart waits for that.
func TestAShardHasEveryCopyOverALongPath(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a second or two")
	}
	t.Parallel()
	c := distantTrial(Layout{1, 1}, 600*ms, 150*ms)
	lacking := c.await(20*time.Second, func() string {
		if len(c.where(func(n *machine) bool { return statusOf(n).Redundant })) == 0 {
			return c.shards[0].String()
		}
		return ""
	})
	if c.violation != nil {
		t.Fatal(c.violation)
	}
	if lacking != "" {
		t.Errorf("%s never had every copy", lacking)
	}
}

func (c *trial) showsEveryCopy() bool {
	return c.operator.survey(c.members()).Tally().Redundant == len(c.shards)
}

// Each disk is erased as soon as status allows it.
func TestEveryCopyOverALongPathLetsOneSiteAfterAnotherLoseItsDisk(t *testing.T) {
	if testing.Short() {
		t.Skip("each case takes a few seconds")
	}
	for _, layout := range []Layout{{1, 1}, {2, 1}} {
		for _, trips := range [][2]time.Duration{{160 * ms, 80 * ms}, {600 * ms, 150 * ms}, {800 * ms, 400 * ms}} {
			t.Run(fmt.Sprint(layout, trips), func(t *testing.T) {
				t.Parallel()
				c := distantTrial(layout, trips[0], trips[1])
				began := c.now
				awaitEveryCopy := func() {
					for limit := c.now + time.Minute; !c.showsEveryCopy(); c.runFor(20 * ms) {
						if c.violation != nil || c.now > limit {
							t.Fatalf("status does not show every copy, with %v", c.violation)
						}
					}
				}
				for _, site := range []topology.Site{topology.Witness, topology.North, topology.Witness, topology.South} {
					awaitEveryCopy()
					for _, n := range c.site(site) {
						n.crash(powerLost)
						n.wipe()
						n.start()
					}
				}
				if awaitEveryCopy(); c.violation != nil {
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

func TestALongPathHidesNoOtherReasonToStandIn(t *testing.T) {
	if testing.Short() {
		t.Skip("each case takes a second or two")
	}
	between := func(c *trial) []*link {
		return c.saboteur.linksWhere(func(from, to topology.NodeID) bool { return from.Site().Other() == to.Site() })
	}
	for name, afflict := range map[string]func(*trial){
		"the link is cut one way": func(c *trial) {
			c.network.each(c.site(topology.South), c.site(topology.North), func(l *link) { l.cut = true })
		},
		"the link is thin":     func(c *trial) { narrow(between(c), peakBytes*thinShare/100) },
		"the link is too long": func(c *trial) { c.regionRTT = 1500 * ms },
		"South's disk is slow": func(c *trial) { c.site(topology.South)[0].disk.slowBy = 700 * ms },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := distantTrial(Layout{1, 1}, 130*ms, 70*ms)
			afflict(c)
			c.runFor(2 * time.Second)
			for range 200 {
				for _, s := range c.operator.survey(c.members()).Shards {
					if s.StandIn && s.Redundant {
						t.Fatalf("%s has every copy, at %v", s.Name, c.now)
					}
				}
				c.runFor(100 * ms)
			}
		})
	}
}

func TestADistantRegionWithASlowDiskIsACopyOnlyWhileItIsUpToDate(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a second or two")
	}
	t.Parallel()
	c := distantTrial(Layout{1, 1}, 130*ms, 70*ms)
	north, south := c.site(topology.North)[0], c.site(topology.South)[0]
	south.disk.slowBy = 900 * ms
	for range 40 {
		last := statusOf(north).Last
		c.runFor(500 * ms)
		if synced := south.replicas[0].synced.last(); statusOf(north).Redundant && synced < last {
			t.Fatalf("the shard has every copy, while South has %d of the %d entries of half a second ago", synced, last)
		}
	}
}

// A voter that has restarted promises nothing until it is vouched for, and that takes the far ones.
func TestANearWitnessRestartsWhileTheOtherRegionIsFarAway(t *testing.T) {
	if testing.Short() {
		t.Skip("each case takes a second or two")
	}
	for _, layout := range []Layout{{1, 1}, {2, 1}} {
		for _, late := range []time.Duration{520 * ms, 600 * ms} {
			t.Run(fmt.Sprint(layout, late), func(t *testing.T) {
				t.Parallel()
				c := farSouthTrial(layout, late)
				began := c.now
				moves := slices.Clone(c.moves)
				witness := c.site(topology.Witness)[0]
				witness.crash(powerLost)
				witness.start()
				if c.runFor(15 * time.Second); c.violation != nil {
					t.Fatal(c.violation)
				}
				for slot, id := range c.shards {
					if stall := c.longestStall(slot, began); stall >= stallLimit {
						t.Errorf("%v decided no bet for %v", id, stall.Round(100*ms))
					}
				}
				if !slices.Equal(c.moves, moves) {
					t.Errorf("the shards had moved %v times, and now %v", moves, c.moves)
				}
			})
		}
	}
}

// South falls behind as its links turn long, and must fetch what it lacks from the witness.
func TestARegionTakesOverJustAfterItsLinksHaveTurnedLong(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a second or two")
	}
	t.Parallel()
	for _, after := range []time.Duration{3 * time.Second, 4 * time.Second, 5 * time.Second} {
		c := newTrial(Cell{Layout: Layout{1, 1}}, 1, nil)
		south := c.site(topology.South)
		lengthen := func(l *link) { l.slowBy = 450 * ms }
		c.network.each(south, c.allBut(south), lengthen)
		c.network.each(c.allBut(south), south, lengthen)
		c.runFor(after)
		began := c.now
		c.site(topology.North)[0].crash(powerLost)
		if c.runFor(15 * time.Second); c.violation != nil {
			t.Fatal(c.violation)
		}
		for slot, id := range c.shards {
			if stall := c.longestStall(slot, began); stall >= stallLimit {
				t.Errorf("%v decided no bet for %v", id, stall.Round(100*ms))
			}
		}
	}
}

// The near two kept spoiling each other's campaigns. That took over 9 s in these seeds, and over 11 with real nodes.
func TestAnElectionByEveryoneWaitsForTheFarthestVoter(t *testing.T) {
	if testing.Short() {
		t.Skip("each case takes a second or two")
	}
	for _, seed := range []uint64{16, 48} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newTrial(Cell{Layout: Layout{1, 1}}, seed, nil)
			south := c.site(topology.South)
			c.network.each(south, c.allBut(south), func(l *link) { l.slowBy = 600 * ms })
			c.runFor(15 * time.Second)
			for _, n := range c.where((*machine).up) {
				n.crash(powerLost)
				n.start()
			}
			requireNoStall(t, c, 9*time.Second)
		})
	}
}
