package keyed

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestQueueMatchesASlice(t *testing.T) {
	// The masks give equal hashes, hashes that share only a chain, and hashes that share nothing.
	for _, mask := range []uint64{0x1f, 0xff<<32 | 3, 1<<64 - 1} {
		random := rand.New(rand.NewPCG(mask, 1))
		var q Queue[uint64]
		var hashes []uint64 // Of every item ever pushed.
		popped := 0
		for _, size := range []int{3, 0, 700, 20, idleRing + 1, 0, 50, 0} {
			for len(hashes)-popped != size {
				if grow := len(hashes)-popped < size; grow == (random.IntN(4) > 0) {
					hashes = append(hashes, random.Uint64()&mask)
					item := q.Push(hashes[len(hashes)-1])
					if *item != 0 {
						t.Fatalf("a new item holds %d", *item)
					}
					*item = uint64(len(hashes))
				} else if popped < len(hashes) {
					q.Pop()
					popped++
				}
				if len(hashes) > 0 && random.IntN(1+q.Len()/20) == 0 {
					expect(t, &q, hashes, popped, hashes[len(hashes)-1-random.IntN(min(len(hashes), 2*q.Len()+1))])
				}
			}
		}
		if len(q.ring) > idleRing {
			t.Errorf("an empty queue keeps %d slots", len(q.ring))
		}
	}
}

func expect(t *testing.T, q *Queue[uint64], hashes []uint64, popped int, hash uint64) {
	t.Helper()
	var got, want []uint64
	for n := len(hashes); n > popped; n-- {
		if hashes[n-1] == hash {
			want = append(want, uint64(n))
		}
	}
	q.PrefetchItems(new(Prefetcher), []uint64{hash})
	for n := q.Find(hash); n != 0; n = q.Before(n) {
		got = append(got, *q.At(n))
	}
	if !slices.Equal(got, want) || q.Oldest() != uint64(popped+1) || q.Newest() != uint64(len(hashes)) {
		t.Fatalf("of items %d to %d, hash %#x has %v; want %v, of %d to %d", q.Oldest(), q.Newest(), hash, got, want, popped+1, len(hashes))
	}
}
