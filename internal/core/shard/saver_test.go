package shard

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/lease"
)

func newSaver() *saver { return &saver{env: new(env), log: new(replicaLog)} }

func (sv *saver) syncAt(now lease.Instant) []Message {
	sv.now.Awake = now
	return sv.onSynced()
}

func TestADiskThatFinishesWritesIsNotStuck(t *testing.T) {
	sv := newSaver()
	sv.began(1, 0)
	sv.began(2, 1)
	sv.held = []Message{{To: south}}
	if sv.unheld() != nil || len(sv.syncAt(100)) != 0 || sv.stuckFor(150) != 50 || sv.syncTime(150) != 100 {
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
	if sv.unsync(5); sv.stuckFor(1010) != 10 || sv.syncTime(1010) != 10 {
		t.Errorf("10 after its first write began, it has been stuck for %d", sv.stuckFor(1010))
	}
	if held := sv.syncAt(1020); len(held) != 2 || sv.log.synced != 1 {
		t.Errorf("after the write: %+v", sv)
	}
}
