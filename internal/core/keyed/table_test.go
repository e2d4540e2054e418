package keyed

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestTableMatchesAMap(t *testing.T) {
	var table Table[int]
	want, random := map[int]*int{}, rand.New(rand.NewPCG(1, 2))
	hashOf := func(n int) uint64 { return uint64(-n / 3) } // Collisions, in clusters that wrap around.
	for step := range 20_000 {
		n, growing := random.IntN(200), step/2000%2 == 0
		got := table.Find(hashOf(n), func(item *int) bool { return *item == n })
		switch {
		case got != want[n] || table.Len() != len(want):
			t.Fatalf("step %d: found %v for %d among %d items, want %v among %d", step, got, n, table.Len(), want[n], len(want))
		case got == nil && growing:
			want[n] = &n
			table.Add(hashOf(n), &n)
		case got != nil && (!growing || n%2 == 0):
			delete(want, n)
			table.Remove(hashOf(n), got)
		}
	}
	if all := slices.Collect(table.All()); len(all) != len(want) || len(table.cells) > 8*(len(want)+1) {
		t.Errorf("%d items in %d cells, want %d in a table that has shrunk", len(all), len(table.cells), len(want))
	}
}

func TestFilterHoldsWhatWasAddedAndLittleElse(t *testing.T) {
	const blocks, perBlock, probes = 4096, 24, 500_000
	for _, unusedBits := range []int{0, 24} {
		f, random, passed := make(Filter, blocks*BlockSize), rand.NewPCG(1, 2), 0
		for range blocks * perBlock {
			hash := random.Uint64() << unusedBits
			if f.Add(hash); !f.MayHold(hash) {
				t.Fatalf("%#x is missing", hash)
			}
		}
		for range probes {
			if f.MayHold(random.Uint64() << unusedBits) {
				passed++
			}
		}
		if t.Logf("%d of %d absent hashes passed", passed, probes); passed > probes/3500 {
			t.Error("want about one in 5,000")
		}
	}
}

func TestALargeTableIsResizedAFewCellsAtATime(t *testing.T) {
	random, table := rand.New(rand.NewPCG(1, 2)), new(Table[uint64])
	var items []*uint64
	has := func(item *uint64) bool {
		return table.Find(*item, func(found *uint64) bool { return found == item }) != nil
	}
	midway := 0
	for _, wanted := range []int{4 * movedAtOnce, 0} {
		for len(items) != wanted {
			if adds := (random.IntN(4) > 0) == (wanted > 0); adds || len(items) == 0 {
				items = append(items, new(random.Uint64()))
				table.Add(*items[len(items)-1], items[len(items)-1])
			} else {
				i := random.IntN(len(items))
				if table.Remove(*items[i], items[i]); has(items[i]) {
					t.Fatal("an item outlived its removal")
				}
				items[i], items = items[len(items)-1], items[:len(items)-1]
			}
			if table.old == nil || random.IntN(50) > 0 {
				continue
			}
			if midway++; len(slices.Collect(table.All())) != len(items) || slices.ContainsFunc(items, func(item *uint64) bool { return !has(item) }) {
				t.Fatalf("some of %d items are lost or doubled in the middle of a resize", len(items))
			}
		}
	}
	if midway == 0 {
		t.Error("every resize was done in one step")
	}
}

func TestATableThatStoppedGrowingHalfMovedStillGuessesEveryItem(t *testing.T) {
	var table Table[uint64]
	hashes, random := make([]uint64, movedAtOnce+10), rand.New(rand.NewPCG(1, 2))
	for i := range hashes {
		hashes[i] = random.Uint64()
		table.Add(hashes[i], &hashes[i])
	}
	if table.old == nil {
		t.Fatal("every item has moved")
	}
	guesses := make([]*uint64, len(hashes))
	table.Prefetch(new(Prefetcher), hashes)
	table.Guess(hashes, guesses)
	for i, guess := range guesses {
		if guess != &hashes[i] {
			t.Fatalf("it did not guess item %d", i)
		}
	}
}
