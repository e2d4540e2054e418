package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// Run lets only one store go bad at a time. Here both lose an evicted volume, or hang, while nodes restart and lose their disks.
func TestTheStatusIsTrueWhileBothStoresFail(t *testing.T) {
	t.Parallel()
	const allSeeds = 24
	seeds, losses := uint64(allSeeds), 0
	if testing.Short() {
		seeds = 3
	}
	// Three seeds may lose no bet by chance, and would then show little. So a short run goes on until one has.
	for seed := uint64(1); seed <= seeds || losses == 0 && seed <= allSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := failBothStores(seed)
			if c.violation != nil {
				t.Error(c.violation)
			}
			for _, ref := range c.referees {
				if ref.firstLost().Index > 0 {
					losses++
					break
				}
			}
		})
	}
	if losses < int(seeds)/3 {
		t.Errorf("only %d of %d seeds lost a bet", losses, seeds)
	}
}

func failBothStores(seed uint64) *cluster {
	d := newDice(seed)
	shape := drawShape(d)
	shape.plot, shape.storeSeed, shape.witnessBudget = storms, seed, 1<<30
	shape.fixtures = false
	c := newCluster(shape, d, nil)
	c.requireRest()
	c.operator.watch()
	w, s := newWorkload(c), newStorm(c)
	w.gap, w.left = 5*ms, 2000
	w.run()
	c.await(patience, func() string {
		for _, r := range c.referees[0].replicas {
			if r.steady && r.id.Site().IsRegion() && len(r.stubs()) == 0 {
				return r.String() + " has evicted nothing"
			}
		}
		return ""
	})
	w.left = 0

	regions := []topology.Site{topology.North, topology.South}
	c.Shuffle(2, func(i, j int) { regions[i], regions[j] = regions[j], regions[i] })
	doomed, all := 1+c.Uint64N(20), c.oneIn(3)
	for _, region := range regions {
		store := c.stores.of[region]
		for _, file := range store.Names(".volume") {
			if all || storedVolume(file).Range().Contains(doomed) {
				delete(store.Files, file)
			}
		}
		if c.oneIn(4) {
			store.Hangs = 1
		}
	}
	for range 3 {
		c.runFor(c.upTo(2 * time.Second))
		struck := pick(d, c.installed, c.site(regions[0]), c.site(regions[0]), c.site(regions[1]))
		for _, n := range struck {
			if s.kill(n); n.id.Site() == regions[0] && !c.oneIn(3) {
				n.wipe()
			}
			c.after(c.upTo(time.Second), n.start)
		}
		c.runFor(2 * time.Second)
	}
	return c
}

// The only node with a ledger has applied a salvage's plan, and its disk stalls before it has synced the opening entry.
// That entry follows from the plan and the log, so the node makes it again after a loss of power.
func TestAnOpeningEntryThatIsNotYetSyncedIsNoLoss(t *testing.T) {
	withDice(t, func(s *story) {
		s.play("cluster 1+1+1 \n bet kept at north-1 \n crash north \n at applied: stall south-1")
		s.must(s.salvage([]string{"among", "south,witness"}))
		s.play("run 2s")
		ref, south := s.c.referees[0], s.nodes("south-1")[0]
		if r := south.replicas[0]; r.written.end() != ref.opening || r.synced.end() == ref.opening {
			s.Fatalf("south-1 has written %v and synced %v, so this shows nothing", r.written.end(), r.synced.end())
		}
		if s.play("crash south-1"); ref.firstLost().Index > 0 {
			s.Errorf("entry %v counts as lost", ref.firstLost())
		}
		if lost := ref.firstBeyond(func(r *replica) bool { return r.machine != south }); lost.Index == 0 {
			s.Error("nothing would be lost without south-1")
		}
		s.play("heal south-1")
		s.reopen()
		s.requireKept("south-1")
	})
}
