package call

import (
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
)

func TestASorterKeepsLabelsApartAndTheOrderWithinEach(t *testing.T) {
	labels := []Label{
		{}, {Bearer: 1}, {Slot: 1}, {Token: 1}, {Doubted: true},
		{Class: Class{Priority: Reads}}, {Class: Class{Reach: Owner}}, {Class: Class{Vital: true}}, {Class: Class{Paid: true}},
	}
	r := rand.New(rand.NewPCG(1, 1))
	var s Sorter
	for _, calls := range []int{1, 50, 0, 12 * MaxSlab, 50} {
		want, got := map[Label][]uint64{}, map[Label][]uint64{}
		var begun []*Slab
		label := labels[0]
		for n := range calls {
			if r.IntN(2) == 0 {
				label = labels[r.IntN(len(labels))]
			}
			slab := s.For(label)
			if slab.Len() == 0 {
				begun = append(begun, slab)
			}
			slab.Add(new(betCall(n)))
			want[label] = append(want[label], uint64(n))
		}
		slabs := s.Take()
		for _, slab := range slabs {
			for ref := range slab.All() {
				got[slab.Label] = append(got[slab.Label], ref.Ticket().Tag)
			}
		}
		if !reflect.DeepEqual(got, want) || !slices.Equal(slabs, begun) {
			t.Errorf("%d calls were lost, mislabelled or out of order", calls)
		}
	}
}

func TestASorterBeginsAnotherSlabOnlyWhenOneIsFull(t *testing.T) {
	for name, labels := range map[string][]Label{"[1024 1024 1]": {{}}, "[1024 1024 1024 1024 1 1]": {{}, {Token: 1}}} {
		var s Sorter
		for n := range 2*MaxSlab + 1 {
			for _, label := range labels {
				s.For(label).Add(new(betCall(n)))
			}
		}
		var sizes []int
		for _, slab := range s.Take() {
			sizes = append(sizes, slab.Len())
		}
		if fmt.Sprint(sizes) != name {
			t.Errorf("got slabs of %v, want %s", sizes, name)
		}
	}
}

// By then another goroutine may be reading it.
func TestASorterLeavesASlabAloneOnceItIsTaken(t *testing.T) {
	var s Sorter
	s.For(Label{}).Add(new(betCall(1)))
	taken := s.Take()
	s.For(Label{}).Add(new(betCall(2)))
	for i, slabs := range [][]*Slab{taken, s.Take()} {
		if len(slabs) != 1 || !slices.Equal(callsOf(slabs[0]), []Call{betCall(1 + i)}) {
			t.Errorf("turn %d has %d slabs, and the first has %+v", i, len(slabs), callsOf(slabs[0]))
		}
	}
	if left := s.Take(); len(left) != 0 {
		t.Errorf("%d slabs are left", len(left))
	}
}

func TestASlabBeginsWithTheRoomThatTheLastOneNeeded(t *testing.T) {
	var s Sorter
	c := betCall(1)
	allocations := func(calls int) float64 {
		return testing.AllocsPerRun(10, func() {
			for range calls {
				s.For(Label{}).Add(&c)
			}
			s.Take()
		})
	}
	if few, many := allocations(1), allocations(MaxSlab); many > few {
		t.Errorf("a turn of one call allocates %v times, and a full one %v times", few, many)
	}
}

func TestASorterRemembersOnlySoManyLabels(t *testing.T) {
	var s Sorter
	for bearer := range uint64(3 * maxBins) {
		s.For(Label{Bearer: bearer}).Add(new(betCall(1)))
		if slabs := s.Take(); len(slabs) != 1 || slabs[0].Bearer != bearer || len(s.bins) > maxBins {
			t.Fatalf("after %d labels it gives %d slabs, and has %d bins", bearer+1, len(slabs), len(s.bins))
		}
	}
}
