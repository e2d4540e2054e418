package host

import (
	"errors"
	"log/slog"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
	"github.com/kestrel-odds/homeward/internal/storage/index"
	"github.com/kestrel-odds/homeward/internal/storage/space"
)

const mib, gib = 1 << 20, 1 << 30

// newHost has storage, and no node.
func newHost(t *testing.T) (*Host, *background.Manual) {
	runner, random := new(background.Manual), rand.New(rand.NewPCG(1, 2))
	h := &Host{inbox: newInbox(&node.Config{ShardsPerRegion: 1}, func() {}), tasks: background.NewGroup(runner)}
	h.Options = Options{
		Node: node.Config{Self: topology.Node(topology.North, 1)}, Wake: h.inbox.wake, Clock: stoppedClock, Log: slog.New(slog.DiscardHandler),
		Storage: StorageOptions{Dir: "/data", FS: memfs.New(random), Runner: runner, Random: random.Uint64},
	}
	var err error
	if h.Disk, err = openStorage(&h.Options, h.tasks); err != nil {
		t.Fatal(err)
	}
	return h, runner
}

func TestAWriteIsReportedOnlyOnceItIsSynced(t *testing.T) {
	h, runner := newHost(t)
	write := func() { h.write([]shardlog.Write{{State: []byte("x")}}) }
	if write(); h.inbox.events.Synced != 0 {
		t.Fatal("reported before the disk had run")
	}
	if runner.Advance(0); h.inbox.events.Synced != 1 {
		t.Fatal("not reported")
	}
	broken := errors.New("broken")
	h.Disk.disk.GiveUp(broken)
	write()
	runner.Advance(0)
	if _, err := h.Turn(); !errors.Is(err, broken) || h.events.Synced != 1 {
		t.Errorf("after a failed write, %d are reported and the turn gives %v", h.events.Synced, err)
	}
}

func TestOnlyAnIndexThatIsAheadOfItsLogIsErased(t *testing.T) {
	for cause, kept := range map[error]bool{index.ErrDamaged: true, shard.ErrIndexAhead: false, ledger.ErrBadIndex: false} {
		h, _ := newHost(t)
		for _, id := range topology.Shards(1) {
			if _, _, _, err := h.Disk.Replica(id); err != nil {
				t.Fatal(err)
			}
		}
		h.guard(func() { panic(shardlog.Failure{Shard: topology.Shard(topology.North, 0), Cause: cause}) })
		err := h.Close()
		for folder, kept := range map[string]bool{"/north-0": kept, "/south-0": true} {
			if _, missing := h.Storage.FS.Stat(h.Disk.disk.IndexDir() + folder); !Repairable(err) || (missing == nil) != kept {
				t.Errorf("%v: closed with %v, and %s gives %v", cause, err, folder, missing)
			}
		}
	}
}

func TestALaneRunsAFewJobsAtATimeInOrder(t *testing.T) {
	var runner background.Manual
	l, next := lane{width: 2, runner: &runner, run: func(j *node.Job) { j.Run() }}, 0
	for i := range 9 {
		l.add(&node.Job{Run: func() {
			if next++; i != next-1 || l.running > 2 {
				t.Errorf("job %d ran in place %d, with %d running", i, next-1, l.running)
			}
		}})
	}
	if runner.Advance(0); next != 9 {
		t.Errorf("%d ran", next)
	}
}

func stoppedClock() shard.Time { return shard.Time{} }

func TestACrowdWaitsForTheNextTurn(t *testing.T) {
	in := newInbox(&node.Config{ShardsPerRegion: 1}, func() {})
	read := aRead()
	if _, taken := in.addCalls(slices.Repeat(read, workPerTurn-1)); taken != nil {
		t.Error("a caller is held although there is room")
	}
	_, taken := in.addCalls(read)
	events := new(node.Events)
	in.swap(events, stoppedClock)
	<-taken
	got := 0
	for _, slab := range events.Slabs {
		got += slab.Len()
	}
	if got != workPerTurn {
		t.Errorf("the turn got %d calls", got)
	}
}

func TestTheBoundOnFramesStartsAfreshWithEachTurn(t *testing.T) {
	in, events := newInbox(&node.Config{ShardsPerRegion: 1}, func() {}), new(node.Events)
	for turn := range 3 {
		for range 5 {
			in.addPacket(new(node.Packet), maxWaitingBytes/4)
		}
		if in.swap(events, stoppedClock); len(events.Packets) != 4 {
			t.Fatalf("turn %d got %d frames, want the 4 that fit", turn, len(events.Packets))
		}
	}
}

func TestAWitnessBudgetFollowsItsDisk(t *testing.T) {
	for name, c := range map[string]struct {
		space        space.Space
		used, budget int64
		full         bool
	}{
		"a large disk":         {space.Space{Free: 200 * gib, Size: 256 * gib}, gib, 64 * gib, false},
		"a spent budget":       {space.Space{Free: 100 * gib, Size: 256 * gib}, 64 * gib, 64 * gib, true},
		"a small disk":         {space.Space{Free: 4 * gib, Size: 5 * gib}, gib, 4*gib + 512*mib, false},
		"a small disk, filled": {space.Space{Free: 500 * mib, Size: 5 * gib}, 4 * gib, 4 * gib, true},
		"no figures":           {space.Space{}, gib, 64 * gib, false},
	} {
		state := node.DiskState{DiskStatus: node.DiskStatus{LogBytes: c.used}}
		if (&Storage{budget: 64 * gib}).describeSpace(c.space, &state); state.BudgetBytes != c.budget || state.Full != c.full {
			t.Errorf("%s: the budget is %d, and full is %t", name, state.BudgetBytes, state.Full)
		}
	}
}

func TestADiskThatHoversAtAThresholdDoesNotFlap(t *testing.T) {
	var s Storage
	for _, step := range []struct {
		free            int64
		full, exhausted bool
	}{{100, false, false}, {99, true, false}, {105, true, false}, {49, true, true}, {55, true, true}, {70, true, false}, {115, false, false}} {
		var state node.DiskState
		if s.describeSpace(space.Space{Free: step.free * mib, Size: 1000 * mib}, &state); state.Full != step.full || state.Exhausted != step.exhausted {
			t.Fatalf("with %d MiB free, full is %t and exhausted %t", step.free, state.Full, state.Exhausted)
		}
	}
}

// Otherwise the node would pass for sound until its next entry, or its next old key.
func TestAnIndexThatFailsInTheBackgroundStopsAnIdleNode(t *testing.T) {
	h, runner := newHost(t)
	_, _, keys, err := h.Disk.Replica(topology.Shard(topology.North, 0))
	if err == nil {
		_, err = keys.Restore()
	}
	if err = errors.Join(err, keys.Checkpoint(ledger.Checkpoint{Applied: 1})); err != nil { // The log has no such entry.
		t.Fatal(err)
	}
	if runner.Advance(0); h.Disk.Inspect().Failure == nil {
		t.Error("the failure is not reported")
	}
}
