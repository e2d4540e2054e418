package sim

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// The witness has a slow disk, and then South goes deaf: it still sends, and receives nothing. North and the
// witness are a safe majority, and hear each other well. If South dies instead, North takes over at once.
func TestADeafRegionDoesNotBlockTheElection(t *testing.T) {
	if testing.Short() {
		t.Skip("long")
	}
	t.Parallel()
	for _, how := range []string{"dead", "deaf"} {
		c := newTrial(Cell{Layout: Layout{2, 1}}, 1, nil)
		c.site(topology.Witness)[0].disk.slowBy = slowSync
		c.runFor(5 * time.Second)
		began, south := c.now, c.site(topology.South)
		if how == "deaf" {
			c.network.cut(c.allBut(south), south, false)
		} else {
			for _, n := range south {
				n.crash(powerLost)
			}
		}
		c.runFor(60 * time.Second)
		if c.violation != nil {
			t.Fatal(c.violation)
		}
		for slot, id := range c.shards {
			if stall := c.longestStall(slot, began); stall >= patience {
				t.Errorf("with South %s, %v decided no bet for %v of 60 s, and north-1 says: %s", how, id, stall.Round(100*ms), c.installed[0].replicas[slot].core().Status().Waiting)
			} else {
				t.Logf("with South %s, %v stalled for %v", how, id, stall.Round(100*ms))
			}
		}
	}
}

// With the witness dead, the four full replicas are a safe majority. The link between the regions loses
// nothing and has all its bandwidth, but is late. A lease may grow to 2 s, which covers these round trips.
func TestAnOwnerIsElectedOverALateLink(t *testing.T) {
	if testing.Short() {
		t.Skip("long")
	}
	t.Parallel()
	for _, c := range []struct {
		late      time.Duration // Each way.
		ownerDies bool
	}{{600 * ms, false}, {600 * ms, true}, {800 * ms, false}, {800 * ms, true}} {
		trial := newTrial(Cell{Layout: Layout{2, 1}}, 1, nil)
		north, south := trial.site(topology.North), trial.site(topology.South)
		trial.site(topology.Witness)[0].crash(powerLost)
		trial.runFor(4 * time.Second)
		began := trial.now
		trial.network.each(north, south, func(l *link) { l.slowBy = c.late })
		trial.network.each(south, north, func(l *link) { l.slowBy = c.late })
		if c.ownerDies {
			trial.runFor(15 * time.Second)
			began = trial.now
			north[0].crash(powerLost)
		}
		trial.runFor(30 * time.Second)
		if trial.violation != nil {
			t.Fatal(trial.violation)
		}
		for slot, id := range trial.shards {
			if stall := trial.longestStall(slot, began); stall >= patience {
				t.Errorf("%v late, owner dies %v: %v decided no bet for %v of 30 s", c.late, c.ownerDies, id, stall.Round(100*ms))
			} else {
				t.Logf("%+v: %v stalled for %v", c, id, stall.Round(100*ms))
			}
		}
	}
}

// North is starved, and then one node restarts. Every node is up again after a second, and all but North have the log.
func TestARestartDoesNotWaitForALaggard(t *testing.T) {
	if testing.Short() {
		t.Skip("long")
	}
	t.Parallel()
	for _, name := range []string{
		"2+2+1/starved@north/restarted@witness-1", "2+2+1/starved@north/restarted@south-2", "2+2+1/starved@north/restarted@south-1",
		"1+1+1/uplink-thin@north-1/restarted@witness-1", "1+1+1/uplink-thin@north-1/restarted@south-1",
	} {
		cell, _ := FindCell(name)
		if r := cell.Play(0, nil); r.Violation != nil || r.Phases[1].Stall >= stallLimit {
			t.Errorf("%s: a shard decided no bet for %v of %v; violation: %v", name, r.Phases[1].Stall, lastPhase, r.Violation)
		}
	}
}

// North-2 reaches South by way of the witness. North-1 would need two relays, and cannot.
func TestNoShardGoesHomeToANodeThatCannotReachTheOtherRegion(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	t.Parallel()
	cell, _ := FindCell("2+2+1/cut@north:south/uplink-cut@north-1")
	c := newTrial(cell, 0, nil)
	c.playPhase(0)
	phase := c.playPhase(1)
	if c.violation != nil {
		t.Fatal(c.violation)
	}
	c.load.stop()
	c.runFor(time.Second)
	north := c.node(topology.Node(topology.North, 2)).replicas[0].synced.last()
	south := c.node(topology.Node(topology.South, 1)).replicas[0].synced.last()
	if phase.Moves > movesPerFault || south < north {
		t.Errorf("the shard moved %d times, and South has %d of its %d entries", phase.Moves, south, north)
	}
}

// One lasting fault is one piece of news. Here a region's disks take 150 ms a sync, which is just over stand_in_after.
func TestAStandInThatFlapsIsLoggedAsOne(t *testing.T) {
	t.Parallel()
	cell, _ := FindCell("1+1+1/slow-disk@north-1")
	trial := newTrial(cell, 0, nil)
	began := 0
	trial.onMoment = func(_ *replica, m moment) {
		if m == moment(shard.EventStandIn) {
			began++
		}
	}
	trial.saboteur.inflict(cell.faults[0])
	trial.runFor(20 * time.Second)
	if trial.violation != nil {
		t.Fatal(trial.violation)
	}
	if began == 0 || began > 5*len(trial.shards) {
		t.Errorf("%d shards logged %q %d times in 20 s, for one fault", len(trial.shards), shard.EventStandIn, began)
	}
}
