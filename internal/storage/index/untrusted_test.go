package index

import (
	"errors"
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

// evictedLog has left its entries to the stores, up to a few after one.
type evictedLog struct {
	shard.Log
	entry uint64
	err   error
}

func (l evictedLog) Entries(lo, hi uint64, maxBytes int) ([]shard.Entry, error) {
	if lo <= l.entry+5 && l.err != nil {
		return nil, l.err
	}
	return l.Log.Entries(lo, hi, maxBytes)
}

// upgrade restores the index beside stores that have lost an entry, or give an error.
func (o *thinOwner) upgrade(lost uint64, storeErr error) (*shardIndex, error) {
	x := o.open()
	x.source.atBoot.Epochs = []shard.Point{{Index: 1, Epoch: ledgertest.Epoch}}
	if x.source.log = o; lost != 0 {
		x.source.log = evictedLog{o, lost, shard.ErrArchived}
	}
	o.store.LostThrough = func(topology.ShardID) (uint64, error) { return lost, storeErr }
	_, err := x.Restore()
	return x, err
}

func TestARunOfFormat6StaysUnlessItCanBeMadeAgain(t *testing.T) {
	o := newOldOwner(t)
	if _, err := o.upgrade(0, errDown); !errors.Is(err, ErrAwaitsStore) || len(o.files()) != 3 {
		t.Fatalf("with no store it has left %d files, and says %v", len(o.files()), err)
	}
	want := func(when string, lost uint64, storeErr error, saved uint64) {
		t.Helper()
		if x, err := o.upgrade(lost, storeErr); err != nil || x.saved != saved {
			t.Fatalf("%s it restored entry %d, and says %v", when, x.saved, err)
		}
	}
	want("with entry 15 lost", 15, nil, 20)
	o.tuning.MergeWidth = 2
	want("at a later start with no store", 15, errDown, 20)
	if o.rest(); o.store.shards[0].runs[0].version != formatVersion {
		t.Fatal("the runs were not merged")
	}
	want("once the entry is back", 0, nil, 0)
	o.restart()
	o.forget()
	want("after the replay", 0, errDown, 30)
}

func TestAnUpgradeKeepsTheRunsThatCoverARottenEntry(t *testing.T) {
	for _, healed := range []bool{false, true} {
		o := newOldOwner(t)
		o.rotted = 15
		x, err := o.upgrade(0, nil)
		look := func() error { return x.Links(1, allEntries, func(ledger.Link) bool { return true }) }
		if o.store.Scrub(); err != nil || x.saved != 20 || !errors.Is(look(), ledger.ErrMending) || !x.MayHaveRow(1) {
			t.Fatalf("it restored entry %d with error %v, and before any peer was asked a lookup gives %v", x.saved, err, look())
		}
		if !healed {
			o.store.DoWithout(x.id, ledger.Span{First: 15, Last: 15})
			must(t, look())
			continue
		}
		o.rotted = 0
		for range 100 {
			o.store.Scrub()
		}
		if !errors.Is(o.store.Err(), ErrDamaged) {
			t.Fatalf("once the entry is mended, it says %v", o.store.Err())
		}
		if x, err = o.upgrade(0, nil); err != nil || x.saved != 0 {
			t.Fatalf("it then restored entry %d, and says %v", x.saved, err)
		}
	}
}

func TestAnUpgradeStartsWithoutAVolumeThatOnlyAPeerCanGive(t *testing.T) {
	if x, err := newOldOwner(t).upgrade(15, errDown); err != nil || x.saved != 20 || x.awaited != 15 {
		t.Fatalf("it restored entry %d, waits for entry %d, and says %v", x.saved, x.awaited, err)
	}
}

func TestAnUpgradeStopsWaitingForAMendedEntryWhileAnEarlierOneIsLost(t *testing.T) {
	o := newOldOwner(t)
	x, err := o.upgrade(25, volume.ErrNotHere)
	must(t, err)
	x.source.log = o // A peer has sent entry 25.
	scrub := func(lost uint64, storeErr error) error {
		o.store.LostThrough = func(topology.ShardID) (uint64, error) { return lost, storeErr }
		o.store.scrubber.looksAt = 0
		o.store.Scrub()
		return o.store.Err()
	}
	must(t, scrub(25, volume.ErrNotHere)) // The copy has yet to reach the store.
	must(t, scrub(0, errDown))
	if err := scrub(5, volume.ErrNotHere); !errors.Is(err, ErrDamaged) {
		t.Fatalf("once the store has entry 25, it says %v", err)
	}
	if x, err = o.upgrade(5, volume.ErrNotHere); err != nil || x.saved != 10 || x.awaited != 5 {
		t.Fatalf("it then restored entry %d, waits for entry %d, and says %v", x.saved, x.awaited, err)
	}
	o.store.DoWithout(x.id, ledger.Span{First: 1, Last: 5})
	must(t, x.Links(1, allEntries, func(ledger.Link) bool { return true }))
}

func TestNoOldRunIsKeptThatLacksAKey(t *testing.T) {
	o, other := newOldOwner(t), newThinOwner(t, nil)
	other.send(betOn("m", 99))
	o.Log[11], o.rotted = other.Log[0], 15
	if x, err := o.upgrade(0, nil); err != nil || x.saved != 0 {
		t.Fatalf("it restored entry %d, and says %v", x.saved, err)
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
