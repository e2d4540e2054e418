package index

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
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
}

func (s *oldStores) Entries(lo, hi uint64, maxBytes int) ([]shardlog.Entry, error) {
	if slices.Contains(s.lacking, lo) {
		return nil, shardlog.ErrArchived
	}
	return s.thinOwner.Entries(lo, hi, maxBytes)
}

func (s *oldStores) WithStores() shardlog.Log { return storedLog{s} }

type storedLog struct{ stores *oldStores }

func (l storedLog) Entries(lo, hi uint64, maxBytes int) ([]shardlog.Entry, error) {
	entries, err := l.stores.Entries(lo, hi, maxBytes)
	if err == shardlog.ErrArchived {
		err = shardlog.ErrNoStore
	}
	return entries, err
}

// upgrade restores the index, which must then cover the log up to an entry.
func (s *oldStores) upgrade(saved uint64) *shardIndex {
	s.t.Helper()
	x := s.open()
	x.source.log, x.source.atBoot.Last = s, uint64(len(s.Log))
	x.source.atBoot.Epochs = []shardlog.Point{{Index: 1, Epoch: ledgertest.Epoch}}
	s.store.LastUnreadable = func(_ topology.ShardID, through uint64) (last uint64) {
		for _, entry := range s.lacking {
			if entry <= through {
				last = max(last, entry)
			}
		}
		return last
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

// note leaves what f1015449 did when it took the old runs into use.
func (s *oldStores) note(entry uint64) {
	must(s.t, s.fs.MkdirAll(filepath.Join(s.store.shards[0].dir, fmt.Sprintf(noteName, entry))))
}

func TestRunsThatWereNotedStayUntilTheyCanBeMadeAgain(t *testing.T) {
	s := &oldStores{thinOwner: newOldOwner(t), lacking: []uint64{15}}
	s.note(15)
	s.upgrade(20)
	s.tuning.MergeWidth = 2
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
	if s.lacking = nil; s.waits() || len(s.files()) > 0 {
		t.Fatalf("once every entry has come, it does not simply replay, and has the files %v", s.files())
	}
}

// The runs agree with every entry that can be read, and lack the key of the one that cannot.
func TestAnOldIndexThatLacksAKeyOfTheLostEntryIsNotUsed(t *testing.T) {
	for name, c := range map[string]struct{ evicted, rotted uint64 }{"lost by the stores": {15, 0}, "rotted": {0, 15}} {
		t.Run(name, func(t *testing.T) {
			s, other := &oldStores{thinOwner: newOldOwner(t), lacking: []uint64{c.evicted}}, newThinOwner(t, nil)
			other.send(betOn("m", 99))
			s.Log[14], s.rotted = other.Log[0], c.rotted
			for range 2 {
				if s.upgrade(0); !s.waits() || len(s.files()) != 3 {
					t.Fatalf("it does not wait, or has changed its files to %v", s.files())
				}
			}
			if s.lacking, s.rotted = nil, 0; s.waits() || len(s.files()) > 0 {
				t.Fatalf("once the entry is mended, it does not simply replay, and has the files %v", s.files())
			}
		})
	}
}

func TestAKeptIndexOutlastsACutBelowItsEntry(t *testing.T) {
	s := &oldStores{thinOwner: newOldOwner(t), lacking: []uint64{5, 25}}
	s.note(25)
	s.upgrade(30)
	s.Log = s.Log[:22]
	s.upgrade(10)
	s.lacking = nil
	s.upgrade(0)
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
