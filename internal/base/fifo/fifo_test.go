package fifo

import (
	"math/rand/v2"
	"testing"
)

func TestAQueueMatchesASlice(t *testing.T) {
	for seed := range uint64(200) {
		r := rand.New(rand.NewPCG(seed, 0))
		var q Queue[int]
		var want []int
		for step := range 2000 {
			pushesInTen := []int{7, 3, 5, 2}[step/150%4]
			got, wanted := 0, 0
			switch last := len(want) - 1; {
			case last < 0 || r.IntN(10) < pushesInTen:
				q.Push(step)
				want = append(want, step)
				i := r.IntN(len(want))
				got, wanted = *q.At(i), want[i]
			case r.IntN(4) == 0:
				got, wanted, want = q.PopBack(), want[last], want[:last]
			default:
				got, wanted, want = q.Pop(), want[0], want[1:]
			}
			if got != wanted || q.Len() != len(want) {
				t.Fatalf("seed %d, step %d: got %d of %d items, want %d of %d", seed, step, got, q.Len(), wanted, len(want))
			}
		}
	}
}

func TestABacklogMovesNothingAndIsLetGo(t *testing.T) {
	var q Queue[*int]
	q.Push(new(int))
	first := q.At(0)
	for range 4 * maxSpare * blockSize {
		q.Push(*first)
	}
	if q.At(0) != first {
		t.Error("growing moved the first item")
	}
	for q.Len() > 0 {
		q.Pop()
	}
	kept := 0
	for _, b := range append(q.ring, q.spare...) {
		if b == nil {
			continue
		}
		if kept++; *b != (block[*int]{}) {
			t.Fatal("an empty queue still refers to an item")
		}
	}
	if kept > maxSpare {
		t.Errorf("an empty queue keeps %d blocks", kept)
	}
}
