package index

import (
	"errors"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// newOldOwner has three runs of format 6, of ten entries each.
func newOldOwner(t *testing.T) *thinOwner {
	o := newThinOwner(t, func(t *Tuning) { t.CheckpointWork = 1 << 12 })
	o.send(opening("m"))
	for len(o.Log) < 30 {
		if o.send(betOn("m", len(o.Log))); len(o.Log)%10 == 0 {
			o.forget()
		}
	}
	for _, r := range o.store.shards[0].runs {
		o.setVersion(r, untrustedFormat)
	}
	return o
}

// oldStores are those of an owner that has evicted some entries.
type oldStores struct {
	*thinOwner
	lacking []uint64
	answer  bool // Both say that they have lost those.
	away    bool // Neither lists any volume.
}

func (s *oldStores) Entries(lo, hi uint64, maxBytes int) ([]shard.Entry, error) {
	if slices.Contains(s.lacking, lo) {
		return nil, shard.ErrArchived
	}
	return s.thinOwner.Entries(lo, hi, maxBytes)
}

func (s *oldStores) WithStores() shard.Log { return storedLog{s} }

type storedLog struct{ stores *oldStores }

func (l storedLog) Entries(lo, hi uint64, maxBytes int) ([]shard.Entry, error) {
	entries, err := l.stores.Entries(lo, hi, maxBytes)
	if err == shard.ErrArchived {
		if err = shard.ErrNoStore; l.stores.away {
			err = errors.Join(err, volume.ErrAway)
		}
	}
	return entries, err
}

// upgrade restores the index, which must then cover the log up to an entry.
func (s *oldStores) upgrade(saved uint64) *shardIndex {
	s.t.Helper()
	x := s.open()
	x.source.log, x.source.atBoot.Last = s, uint64(len(s.Log))
	x.source.atBoot.Epochs = []shard.Point{{Index: 1, Epoch: ledgertest.Epoch}}
	s.store.LastUnreadable = func(_ topology.ShardID, through uint64) (last uint64, _ bool) {
		for _, entry := range s.lacking {
			if entry <= through {
				last = max(last, entry)
			}
		}
		return last, s.answer
	}
	if restored, err := x.Restore(); err != nil || restored.Applied != saved {
		s.t.Fatalf("it restored entry %d and not %d, and says %v", restored.Applied, saved, err)
	}
	return x
}

// waits lets the index look again, and reports whether it still takes no entry.
func (s *oldStores) waits() bool {
	s.store.scrubber.looksAt = 0
	s.store.Scrub()
	must(s.t, s.store.Err())
	return s.store.shards[0].Full(0)
}

func TestARunOfFormat6StaysUnlessItCanBeMadeAgain(t *testing.T) {
	s := &oldStores{thinOwner: newOldOwner(t), lacking: []uint64{15}, answer: true}
	s.upgrade(20)
	s.tuning.MergeWidth, s.answer = 2, false
	s.upgrade(20)
	if s.rest(); s.store.shards[0].runs[0].version != formatVersion || s.waits() {
		t.Fatal("the runs were not merged, or are not in use")
	}
	s.lacking = nil
	s.upgrade(0)
	s.restart()
	s.forget()
	s.lacking = []uint64{25}
	s.upgrade(30)
}

func TestAnUpgradeThatCannotTellStartsWithNoLedgerAndChangesNothing(t *testing.T) {
	s := &oldStores{thinOwner: newOldOwner(t), lacking: []uint64{5, 25}}
	for range 2 {
		x := s.upgrade(0)
		if secure, err := s.store.Secure(x.id); !s.waits() || len(s.files()) != 3 || secure != 30 || len(s.store.Offer(x.id)) > 0 {
			t.Fatalf("it has the files %v, lets volumes go up to entry %d, and says %v", s.files(), secure, err)
		}
	}
	if s.lacking = []uint64{5}; !s.waits() {
		t.Fatal("it replays while an earlier entry is lacking")
	}
	if s.lacking = nil; s.waits() || len(s.files()) > 0 || s.store.NeedsRestart() {
		t.Fatalf("once every entry has come, it does not simply replay, and has the files %v", s.files())
	}
}

func TestAnUpgradeKeepsItsRunsForAnEntryThatNoPeerHas(t *testing.T) {
	for _, rotted := range []uint64{0, 15} {
		s := &oldStores{thinOwner: newOldOwner(t), lacking: []uint64{15 - rotted, 25}}
		s.rotted = rotted
		x := s.upgrade(0)
		s.lacking = s.lacking[:1] // A peer has sent entry 25.
		for _, asked := range []uint64{25, 15} {
			s.store.DoWithout(x.id, ledger.Span{First: asked, Last: asked})
			if !s.waits() || s.store.NeedsRestart() != (asked == 15) {
				t.Fatalf("after entry %d was asked for in vain, it needs a restart: %v", asked, s.store.NeedsRestart())
			}
		}
		if s.upgrade(20); s.waits() {
			t.Fatal("it waits again")
		}
	}
}

func TestAnUpgradeReplaysOnceRotIsMended(t *testing.T) {
	for name, decided := range map[string]bool{"while it waits": false, "after it has kept its runs": true} {
		t.Run(name, func(t *testing.T) {
			s := &oldStores{thinOwner: newOldOwner(t)}
			s.rotted = 15
			if x := s.upgrade(0); decided {
				s.store.DoWithout(x.id, allEntries)
			}
			for range 2 {
				if !s.waits() || s.store.NeedsRestart() != decided {
					t.Fatalf("it does not wait, or it needs a restart: %v", s.store.NeedsRestart())
				}
			}
			if s.rotted = 0; s.waits() || len(s.files()) > 0 || s.store.NeedsRestart() {
				t.Fatalf("once the entry is mended, it does not simply replay, and has the files %v", s.files())
			}
		})
	}
}

func TestNoOldRunIsKeptWhileTheStoresAreAway(t *testing.T) {
	for name, c := range map[string]struct{ evicted, rotted uint64 }{
		"with the entry": {25, 0}, "beside rot": {1, 25}, "in the middle of the audit": {12, 25},
	} {
		t.Run(name, func(t *testing.T) {
			s := &oldStores{thinOwner: newOldOwner(t), lacking: []uint64{c.evicted}, away: true}
			s.rotted = c.rotted
			s.store.DoWithout(s.upgrade(0).id, allEntries)
			if !s.waits() || s.store.NeedsRestart() || len(s.files()) != 3 {
				t.Fatalf("it has judged runs that it cannot check, and has the files %v", s.files())
			}
			s.lacking = nil
			if keeps := c.rotted != 0; s.waits() != keeps || s.store.NeedsRestart() != keeps {
				t.Fatalf("with the stores back, it needs a restart: %v", s.store.NeedsRestart())
			}
		})
	}
}

func TestAKeptIndexOutlastsACutBelowItsEntry(t *testing.T) {
	s := &oldStores{thinOwner: newOldOwner(t), lacking: []uint64{5, 25}, answer: true}
	s.upgrade(30)
	s.Log = s.Log[:22]
	s.upgrade(10)
	s.lacking = nil
	s.upgrade(0)
}

func TestNoOldRunIsKeptThatLacksAKey(t *testing.T) {
	o, other := newOldOwner(t), newThinOwner(t, nil)
	other.send(betOn("m", 99))
	o.Log[11] = other.Log[0]
	s := &oldStores{thinOwner: o, lacking: []uint64{3, 4, 5, 6, 7, 8, 9, 11, 15}, answer: true}
	if s.upgrade(0); s.waits() || len(s.files()) > 0 {
		t.Fatalf("it has kept %v", s.files())
	}
}

// Build 2920495c could decide a key twice, and the first record is the answer.
func TestALaterLinkIsNoAnswerWhileAnEarlierRunIsDamaged(t *testing.T) {
	for _, laterRuns := range []uint64{0, 1} {
		d := newDisk(t, 0)
		x, _ := d.start()
		d.grow(x, 1, 5)
		x.Add(tagOf(3), linkOf(6))
		x.Publish()
		d.grow(x, laterRuns, 5)
		must(t, d.fs.FlipBit(x.runs[0].path, 20, 0))
		d.store.pages.Purge()
		if err := x.Links(tagOf(3), allEntries, func(ledger.Link) bool { return false }); !errors.Is(err, ErrDamaged) {
			t.Errorf("with %d later runs, a lookup gives %v", laterRuns, err)
		}
	}
}
