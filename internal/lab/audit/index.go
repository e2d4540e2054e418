package audit

import (
	"hash/maphash"
	"math/bits"
	"runtime"
	"sync"
	"sync/atomic"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// index finds the first record that has a key. A map would do, but for a hot
// market it takes minutes to fill, and the collector has to scan all of it.
type index struct {
	records []history.Record
	seed    maphash.Seed
	slots   []atomic.Uint32 // A record's number plus one, or zero. At least half stay empty.
	repeats []bool          // By record: an earlier one has its key.
}

func newIndex(records []history.Record) *index {
	x := &index{
		records: records, seed: maphash.MakeSeed(),
		slots: make([]atomic.Uint32, 2<<bits.Len(uint(len(records)))), repeats: make([]bool, len(records)),
	}
	inShares(len(records), func(from, to int) {
		for i := from; i < to; i++ {
			x.add(i)
		}
	})
	return x
}

// add may run beside other adds. Of two records with one key the earlier keeps
// the slot, whichever came to it first.
func (x *index) add(i int) {
	for {
		slot, held := x.slotOf(x.records[i].Key)
		if held >= 0 && held < i {
			x.repeats[i] = true
			return
		}
		if slot.CompareAndSwap(uint32(held+1), uint32(i+1)) {
			if held >= 0 {
				x.repeats[held] = true
			}
			return
		}
	}
}

func (x *index) find(key history.Key) (i int, found bool) {
	_, i = x.slotOf(key)
	return i, i >= 0
}

// slotOf returns where a key belongs, and the record that is there, or -1.
func (x *index) slotOf(key history.Key) (*atomic.Uint32, int) {
	for at := maphash.Comparable(x.seed, key); ; at++ {
		slot := &x.slots[at&uint64(len(x.slots)-1)]
		if i := int(slot.Load()) - 1; i < 0 || x.records[i].Key == key {
			return slot, i
		}
	}
}

// minShare is the least work that is worth a goroutine of its own.
const minShare = 1 << 16

// inShares divides the numbers below n among the cores, and waits for them.
func inShares(n int, work func(from, to int)) {
	shares := min(1+n/minShare, runtime.GOMAXPROCS(0))
	var others sync.WaitGroup
	for i := 1; i < shares; i++ {
		others.Go(func() { work(n*i/shares, n*(i+1)/shares) })
	}
	work(0, n/shares)
	others.Wait()
}
