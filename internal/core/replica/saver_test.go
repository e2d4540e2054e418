package replica

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// newEnv is for testing one part alone.
func newEnv() *env {
	e := &env{cfg: Config{Self: north, Boot: 1}}
	e.out = outbox{Effects: new(Effects), cfg: &e.cfg, epoch: new(topology.Epoch)}
	return e
}

func newSaver() *saver { return &saver{env: newEnv(), log: new(replicaLog)} }

func (sv *saver) syncAt(now lease.Instant) []message.Message {
	sv.now.Awake = now
	return sv.onSynced()
}

func TestADiskThatFinishesWritesIsNotStuck(t *testing.T) {
	sv := newSaver()
	sv.began(1, 0)
	sv.began(2, 1)
	sv.held = []message.Message{{To: south}}
	if sv.unheld() != nil || len(sv.syncAt(100)) != 0 || sv.stuckFor(150) != 50 {
		t.Fatalf("after the first write: %+v", sv)
	}
	if sv.unsync(1); sv.nextWrite() != 3 {
		t.Fatalf("the next write is number %d", sv.nextWrite())
	}
	if held := sv.syncAt(200); len(held) != 1 || sv.log.synced != 1 || sv.stuckFor(999) != 0 {
		t.Fatalf("after the second: %+v", sv)
	}
}

func TestAnIdleDiskIsNotStuckAndEveryHeldMessageLeaves(t *testing.T) {
	sv := newSaver()
	sv.began(1, 1000)
	for range 2 {
		sv.held = []message.Message{{To: south}}
		sv.unheld()
	}
	if sv.unsync(5); sv.stuckFor(1010) != 10 {
		t.Errorf("10 after its first write began, it has been stuck for %d", sv.stuckFor(1010))
	}
	if held := sv.syncAt(1020); len(held) != 2 || sv.log.synced != 1 {
		t.Errorf("after the write: %+v", sv)
	}
}

func TestAMessageWaitsForEveryChangeThatCameBeforeIt(t *testing.T) {
	for name, c := range map[string]struct {
		change func(*saver)
		writes int
	}{
		"nothing":  {func(*saver) {}, 0},
		"a vote":   {(*saver).changeState, 1},
		"an entry": {func(sv *saver) { sv.log.append(toRaft(emptyEntries(1, 1, 1))[0]) }, 1},
	} {
		sv := newSaver()
		c.change(sv)
		sv.sendWhenSynced(south, new(message.Ack))
		atOnce := sv.save(func() shardlog.State { return shardlog.State{} })
		if len(sv.out.Writes) != c.writes || len(atOnce) != 1-c.writes || sv.hasWork() {
			t.Errorf("after %s, it made %d writes and let %d messages go", name, len(sv.out.Writes), len(atOnce))
		}
		if c.writes > 0 && len(sv.onSynced()) != 1 {
			t.Errorf("after %s, the message never left", name)
		}
	}
}

func TestAWriteOfReplacedEntriesDoesNotMakeTheNewOnesDurable(t *testing.T) {
	r := newSouthRig(t)
	r.hear(north, &message.Append{Prev: shardlog.Point{Index: 5, Epoch: 1}, Entries: emptyEntries(1, 6, 7)})
	r.Flush(r.now)
	r.hearIn(2, north2, &message.Append{Prev: shardlog.Point{Index: 3, Epoch: 1}, Entries: emptyEntries(2, 4, 7)})
	r.want("synced", r.log.synced, 3)
	r.Flush(r.now)
	r.Synced(r.now)
	r.want("after the old write", r.log.synced, 3)
	r.Synced(r.now)
	r.want("after the new one", r.log.synced, 7)
}

func TestTheCommitIndexIsSavedNowAndThenAndReadBackAtBoot(t *testing.T) {
	r := newSouthRig(t)
	for _, step := range []struct {
		after time.Duration
		saved uint64
	}{{checkpointEvery / 2, 0}, {checkpointEvery / 2, 6}, {checkpointEvery / 2, 6}} {
		r.pass(step.after)
		last := r.log.last
		r.hear(north, &message.Append{Prev: shardlog.Point{Index: last, Epoch: 1}, Entries: emptyEntries(1, last+1, last+1), Cursors: message.Cursors{Committed: last, Released: last, InBoth: last}})
		r.sync()
		r.want("on disk", r.saved().Committed.Index, step.saved)
	}
	stored := shardlog.Stored{State: new(r.saved()).Encode(), Last: 6, Epochs: []shardlog.Point{{Index: 1, Epoch: 1}}}
	s, err := newJoined(r.cfg, stored, nil, ledgertest.NewMemIndex(), Time{}, new(Effects))
	r.want("released at boot", []any{s.release.released, err}, "[6 <nil>]")
}

func TestAQuietReplicaSavesItsCommitIndexOnce(t *testing.T) {
	r := newFollowerRig(t, south)
	for range 3 * quietAfter / RenewEvery {
		r.pass(RenewEvery)
		r.hear(north, r.renewal(message.Cursors{Committed: 5, Released: 5, InBoth: 5}))
		r.Tick(r.now)
		r.sync()
	}
	r.want("the saved commit index, and the writes", []any{r.saved().Committed.Index, len(r.effects.Writes)}, []int{5, 1})
}
