package ledger

import (
	"math"
	"math/rand/v2"
	"testing"
)

func TestALargeLayerIsMadeBeforeItIsNeeded(t *testing.T) {
	budget, r := newFilterBudget(Tuning{KeysPerBlock: 24}), rand.New(rand.NewPCG(1, 2))
	var f keyFilter
	tags := make([]Tag, 300_000)
	for i := range tags {
		layers, size := len(f.layers), f.size()
		tags[i] = Tag(r.Uint64())
		f.add(tags[i], Span{1, 1}, &budget)
		if len(f.layers) > layers && f.size() > size+64<<10 {
			t.Fatalf("key %d needed %d fresh bytes at once", i, f.size()-size)
		} else if charged := math.MaxInt - int(budget.room.Load()); charged != f.size() {
			t.Fatalf("after key %d it has %d bytes, and has been charged %d", i, f.size(), charged)
		}
	}
	for i, tag := range tags {
		if f.where(tag, 0).Empty() {
			t.Fatalf("it has lost key %d", i)
		}
	}
}
