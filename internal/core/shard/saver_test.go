package shard

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// newEnv is for testing one part alone.
func newEnv() *env {
	e := &env{cfg: Config{Self: north, Boot: 1}}
	e.out = outbox{Effects: new(Effects), cfg: &e.cfg, epoch: new(topology.Epoch)}
	return e
}

func newSaver() *saver { return &saver{env: newEnv(), log: new(replicaLog)} }

func (sv *saver) syncAt(now lease.Instant) []Message {
	sv.now.Awake = now
	return sv.onSynced()
}

func TestADiskThatFinishesWritesIsNotStuck(t *testing.T) {
	sv := newSaver()
	sv.began(1, 0)
	sv.began(2, 1)
	sv.held = []Message{{To: south}}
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
		sv.held = []Message{{To: south}}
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
		sv.sendWhenSynced(south, new(Ack))
		atOnce := sv.save(func() state { return state{} })
		if len(sv.out.Writes) != c.writes || len(atOnce) != 1-c.writes || sv.hasWork() {
			t.Errorf("after %s, it made %d writes and let %d messages go", name, len(sv.out.Writes), len(atOnce))
		}
		if c.writes > 0 && len(sv.onSynced()) != 1 {
			t.Errorf("after %s, the message never left", name)
		}
	}
}
