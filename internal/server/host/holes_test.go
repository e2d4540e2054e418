package host

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
	"github.com/kestrel-odds/homeward/internal/storage/index"
)

// rotEverywhere damages an entry in both regions, and gives their scrubs the time to find it.
func (c *diskCluster) rotEverywhere(text string) {
	c.run(time.Second)
	for _, n := range c.nodes[:len(c.nodes)-1] {
		n.rot(text)
	}
	c.run(10 * time.Second)
}

func (c *diskCluster) restartEachRegion() {
	for _, n := range c.nodes[:len(c.nodes)-1] {
		n.kill()
		n.start()
		c.run(10 * time.Second)
	}
}

func TestAnEntryThatHasRottedEverywhereIsHealedFromMemory(t *testing.T) {
	c := newDiskCluster(t, 1, index.Tuning{})
	north, bet := c.nodes[0], betOn("north.derby", "the-rotten-bet")
	north.accept(creationOf("north.derby"))
	original := north.accept(bet)
	c.rotEverywhere("the-rotten-bet")
	for _, n := range c.nodes {
		if state := n.Disk.Inspect(); !state.Verified {
			t.Errorf("%v still has the holes %v", n.id, state.Holes)
		}
	}
	if c.restartEachRegion(); north.accept(bet) != original {
		t.Error("its retry gets another record")
	}
}

func TestARestartDoesNotNeedAnEntryThatHasRottedEverywhere(t *testing.T) {
	for name, tuning := range map[string]index.Tuning{
		"no checkpoint covers it": {},
		"it ends a run":           {CheckpointWork: 1, MaxWork: 1 << 20},
	} {
		t.Run(name, func(t *testing.T) {
			c := newDiskCluster(t, 1, tuning)
			north, sound := c.nodes[0], betOn("north.derby", "a-sound-bet")
			north.accept(creationOf("north.derby"))
			original := north.accept(sound)
			north.accept(betOn("north.derby", "the-rotten-bet"))
			c.run(time.Second)
			for _, n := range c.nodes[:2] { // Their indexes keep the runs that they have now.
				n.Disk.indexes.Tuning.CheckpointWork = 1 << 20
			}
			north.pushOutOfMemory("north.derby")
			c.rotEverywhere("the-rotten-bet")

			c.restartEachRegion()
			for _, n := range c.nodes[:2] {
				n.accept(betOn("north.derby", n.id))
				if retried := n.accept(sound); retried != original {
					t.Errorf("at %v, %+v has become %+v", n.id, original, retried)
				}
				if a := n.insist(time.Second, betOn("north.derby", "the-rotten-bet")); !a.Code.Undecided() {
					t.Errorf("at %v, a retry of the rotten bet gets %+v", n.id, a)
				}
			}
		})
	}
}

// No record of its epoch can be read, so only the anchor shows that the run is of this log.
func TestARestartDoesNotNeedTheFirstRecordOfAnEpoch(t *testing.T) {
	c := newDiskCluster(t, 1, index.Tuning{CheckpointWork: 1, MaxWork: 1 << 20})
	north := c.nodes[0]
	north.accept(creationOf("north.derby"))
	c.run(2 * time.Second)
	for _, n := range c.nodes {
		n.kill()
	}
	for _, n := range c.nodes {
		n.start()
	}
	c.run(10 * time.Second)
	north.accept(betOn("north.derby", "the-rotten-bet"))
	c.run(time.Second)
	for _, n := range c.nodes[:2] {
		n.Disk.indexes.Tuning.CheckpointWork = 1 << 20
	}
	north.pushOutOfMemory("north.derby")
	c.rotEverywhere("the-rotten-bet")

	c.restartEachRegion()
	for _, n := range c.nodes[:2] {
		n.accept(betOn("north.derby", n.id))
	}
}

// South's new disk cannot get past the entry. Its floor lets it vote all the same, so North needs no operator after a restart.
func TestARestartGoesOnWithoutAnEntryThatHasRottedEverywhere(t *testing.T) {
	c := newDiskCluster(t, 1, index.Tuning{CheckpointWork: 1 << 12})
	north, south, sound := c.nodes[0], c.nodes[1], betOn("north.derby", "a-sound-bet")
	north.accept(creationOf("north.derby"))
	north.accept(betOn("north.derby", "the-rotten-bet"))
	original := north.accept(sound)
	north.pushOutOfMemory("north.derby")
	c.rotEverywhere("the-rotten-bet")
	south.kill()
	south.fs = memfs.New(c.random)
	south.start()
	c.run(10 * time.Second)

	for restart := range 2 {
		north.kill()
		north.start()
		c.run(10 * time.Second)
		if waiting := north.Status().Replicas[0].Waiting; waiting != "" {
			t.Fatalf("the shard says %q", waiting)
		}
		south.accept(betOn("north.derby", restart))
		if retried := south.accept(sound); retried != original {
			t.Errorf("%+v has become %+v", original, retried)
		}
		if a := south.insist(time.Second, betOn("north.derby", "the-rotten-bet")); !a.Code.Undecided() {
			t.Errorf("a retry of the rotten bet gets %+v", a)
		}
	}
}

// exhaustAndRotIndex leaves a node no way to mend a shard's index but a restart.
func (n *diskNode) exhaustAndRotIndex(dir string) {
	const size = 8 << 20
	n.fs.SetCapacity(size)
	filler, err := n.fs.Create("/filler")
	n.c.must(err)
	_, err = filler.Write(make([]byte, n.Disk.disk.Space().Free-size/40))
	n.c.must(err)
	n.c.must(n.fs.FlipBit(n.fs.Files("/data/shard-index/" + dir)[0], 20, 0))
}

func TestAHoleHoldsUpOnlyARepairThatWouldReplayIt(t *testing.T) {
	for dir, restarts := range map[string]bool{"north-0": false, "south-0": true} {
		t.Run(dir, func(t *testing.T) {
			c := newDiskCluster(t, 1, index.Tuning{CheckpointWork: 1 << 13})
			south := c.nodes[1]
			for _, market := range []string{"north.derby", "south.oaks"} {
				south.accept(creationOf(market))
				south.accept(betOn(market, "old-on-"+market[6:]))
				south.pushOutOfMemory(market)
			}
			c.rotEverywhere("old-on-derby")
			south.exhaustAndRotIndex(dir)
			if c.run(time.Minute); south.boots > 1 != restarts {
				t.Errorf("South has booted %d times, and has %d damaged runs", south.boots, south.Disk.Inspect().DamagedRuns)
			}
		})
	}
}

// North has a new disk, whose log is short and so verified, and cannot catch up past a hole. Were South to restart,
// nobody could vouch for it.
func TestARepairWaitsForANodeThatIsCatchingUp(t *testing.T) {
	c := newDiskCluster(t, 1, index.Tuning{CheckpointWork: 1 << 13})
	north, south := c.nodes[0], c.nodes[1]
	for _, market := range []string{"north.derby", "south.oaks"} {
		south.accept(creationOf(market))
		south.accept(betOn(market, "old-on-"+market[6:]))
		south.pushOutOfMemory(market)
	}
	c.rotEverywhere("old-on-derby")
	north.kill()
	north.fs = memfs.New(c.random)
	north.start()
	south.exhaustAndRotIndex("south-0")
	c.run(time.Minute)
	south.fs.SetCapacity(1 << 30)
	if a := south.insist(time.Minute, betOn("north.derby", "a-new-bet")); a.Code != call.OK {
		t.Errorf("South has booted %d times, and a bet gets %q", south.boots, a.Detail)
	}
}

// North's disk is not full, but has no room for a second copy of the run. The restart that would mend it waits for the dead node.
func TestAnOwnerThatCannotMendItsIndexHandsOver(t *testing.T) {
	c := newDiskCluster(t, 2, index.Tuning{CheckpointWork: 1 << 16, TotalsBytes: 200})
	north := c.nodes[0]
	creation := creationOf("north.derby")
	creation.Rules.MaxLiability = 1e15
	north.accept(creation)
	betOf := func(account int, id string) schema.Request {
		bet := betOn("north.derby", id)
		bet.Key.Account = fmt.Sprint("a", account)
		return bet
	}
	for first := 0; first < 60_000; first += 500 {
		var bets []schema.Request
		for i := range 500 {
			bets = append(bets, betOf(first+i, "first"))
		}
		north.ask(bets...)
	}
	c.nodes[3].kill()
	c.run(5 * time.Second)

	north.fs.SetCapacity(1 << 30)
	room := north.Disk.disk.Space()
	north.fs.SetCapacity((room.Size - room.Free) * 100 / 87)
	run := north.fs.Files("/data/shard-index/north-0")[0]
	info, err := north.fs.Stat(run)
	c.must(err)
	for at := info.Size() / 2; at < info.Size()*9/10; at += 4096 { // The accounts' totals are there.
		c.must(north.fs.FlipBit(run, at, 0))
	}
	c.run(time.Minute)
	if disk := north.Disk.Inspect(); disk.Full || disk.Postponed == nil {
		t.Fatalf("North's disk is %+v", disk)
	}
	for account := range 200 {
		if a := c.nodes[2].insist(10*time.Second, betOf(account, "second")); a.Code != call.OK {
			t.Fatalf("a bet of account %d, sent to South, gets %q", account, a.Detail)
		}
	}

	c.nodes[3].start()
	if c.run(time.Minute); north.Disk.Inspect().DamagedRuns > 0 {
		t.Error("with every node up, North has not mended its index")
	}
}
