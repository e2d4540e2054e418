package keyed

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// A restart adds accounts in the order of their hashes, which makes the parts as uneven as they can be.
func TestRefsFindsEachRefInWhateverOrderItCame(t *testing.T) {
	for _, sorted := range []bool{false, true} {
		random := rand.New(rand.NewPCG(1, 2))
		hashes := []uint32{0, 0, 1<<32 - 1, 1<<32 - 1}
		for range 40 * partCells {
			hashes = append(hashes, random.Uint32())
		}
		if sorted {
			slices.Sort(hashes)
		}
		var table Refs
		for i, hash := range hashes {
			if found := table.Find(hash, func(r Ref) bool { return r == Ref(i+1) }); found != 0 {
				t.Fatalf("found %d before it was added", found)
			}
			table.Add(hash, Ref(i+1))
		}
		for i, hash := range hashes {
			if table.Find(hash, func(r Ref) bool { return r == Ref(i+1) }) != Ref(i+1) || hashes[table.Guess(hash)-1] != hash {
				t.Fatalf("lost %d, under %x", i+1, hash)
			}
		}
		if parts := len(slices.Compact(table.directory)); parts > 128 {
			t.Errorf("%d hashes take %d parts", len(hashes), parts)
		}
	}
}

func TestAPoolsItemsNeverMove(t *testing.T) {
	var pool Pool[int]
	items := map[Ref]*int{}
	for i := range 3 * poolChunk {
		ref := pool.New()
		if ref == 0 || *pool.At(ref) != 0 {
			t.Fatalf("item %d is not new", ref)
		}
		items[ref], *pool.At(ref) = pool.At(ref), i+1
	}
	for ref, item := range items {
		if pool.At(ref) != item {
			t.Fatalf("item %d has moved", ref)
		}
	}
}
