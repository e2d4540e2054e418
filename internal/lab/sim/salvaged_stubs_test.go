package sim

import (
	"path"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// salvageWithNoStore makes a plan that cannot name the last entry which both regions had, since that one is evicted.
func (s evictedStory) salvageWithNoStore(among string) {
	s.Helper()
	s.north.Gone, s.south.Gone = true, true
	s.must(s.salvage([]string{"among", among}))
	s.north.Gone, s.south.Gone = false, false
	s.play("run 1s")
	s.reopen()
	if inBoth := s.c.plan.Shards[0].InBoth.Index; inBoth != 0 {
		s.Fatalf("the plan knows that both regions had entry %d, so this shows nothing", inBoth)
	}
}

// South-1 has skipped beyond the only log that has a start, which is south-2's. So it begins again from nothing.
func TestASalvageEmptiesAReplicaThatHasCopiedStubs(t *testing.T) {
	s := newEvictedStory(t)
	s.play(`cut north from all
		until south-1 serving
		bets 100 at south-1
		run 3s
		crash south-2
		mend all
		run 5s
		bets 100 at south-1
		run 3s
		wipe south-1
		drop Runs from all to south-1
		start south-1
		run 3s
		crash north
		wipe witness
		start witness,south-2
		run 100ms`)
	n := s.nodes("south-1")[0]
	if copied := n.disk.fs.Files(path.Join(volumesDir, volume.Folder(s.c.shards[0]))); !n.replicas[0].skipped() || !slices.ContainsFunc(copied, isStub) {
		t.Fatalf("south-1 has skipped: %v; it has copied %v", n.replicas[0].skipped(), copied)
	}
	s.play("forgo copied volumes")
	s.salvageWithNoStore("south,witness")
	if s.play("stop holding \n run 3s"); !slices.Contains(s.c.plan.Shards[0].Restarts, n.id) {
		t.Fatal("south-1 has kept its log, so this shows nothing")
	}
	s.requireBets("south-1")
}

func isStub(file string) bool { return path.Ext(file) == ".stub" }

// The witness has rightly forgotten what South held before it was lost. Only North's two copies of that are left.
func TestAnEmptyReplicaSkipsWhatBothRegionsHadBeforeASalvage(t *testing.T) {
	s := newEvictedStory(t)
	s.play("crash south \n bets 100 at north-1 \n run 3s")
	s.salvageWithNoStore("north,witness")
	s.play("wipe south-1 \n start south-1")
	n := s.nodes("south-1")[0]
	s.wait(func() bool { return n.replicas[0].written.last() > 0 })
	if base := n.replicas[0].written.base; s.c.violation != nil || base.Index == 0 || base.Index > s.c.plan.Shards[0].End.Index {
		t.Fatalf("south-1 has skipped to %v, and the violation is %v", base, s.c.violation)
	}
	s.play("wipe south-2 \n rest")
}

// Selecting from an empty offer is no way to do this: that is weighed like a donor's index, and declined beside a stub.
func TestDropIndexRemovesOneShardsRunsAndLeavesItsStubs(t *testing.T) {
	s := newEvictedStory(t)
	s.play("create south.derby \n bets 100 at south-1 on south.derby \n run 3s")
	n := s.nodes("south-2")[0]
	runsOf := func(slot int) []string { return n.disk.fs.Files(path.Join(indexDir, volume.Folder(s.c.shards[slot]))) }
	others, volumes := runsOf(1), n.disk.fs.Files(volumesDir)
	if len(runsOf(0)) == 0 || len(others) == 0 {
		t.Fatalf("the shards have the runs %v and %v", runsOf(0), others)
	}
	s.must(n.process.host.Disk.DropIndex(s.c.shards[0]))
	if left := runsOf(0); len(left) > 0 {
		t.Errorf("it has left %v", left)
	}
	if !slices.Equal(runsOf(1), others) || !slices.Equal(n.disk.fs.Files(volumesDir), volumes) {
		t.Errorf("of %v and %v, it has left %v and %v", others, volumes, runsOf(1), n.disk.fs.Files(volumesDir))
	}
}
