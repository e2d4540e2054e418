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
		{}, {Bearer: 1}, {Slot: 1}, {Slot: 64}, {Token: 1}, {Doubted: true},
		{Class: Class{Priority: Reads}}, {Class: Class{Reach: Owner}}, {Class: Class{Vital: true}}, {Class: Class{Paid: true}},
	}
	r := rand.New(rand.NewPCG(1, 1))
	var s Sorter
	for _, calls := range []int{1, 50, 0, 12 * MaxSlab, 50} {
		want, got := map[Label][]uint64{}, map[Label][]uint64{}
		var begun []Label
		label := labels[0]
		for n := range calls {
			if r.IntN(2) == 0 {
				label = labels[r.IntN(len(labels))]
			}
			if len(want[label])%MaxSlab == 0 {
				begun = append(begun, label)
			}
			s.Add(label, new(betCall(n)))
			want[label] = append(want[label], uint64(n))
		}
		slabs := s.Take()
		for _, slab := range slabs {
			for _, c := range callsOf(slab) {
				if c.Request != betCall(int(c.Tag)).Request {
					t.Fatalf("call %d has the request %+v", c.Tag, c.Request)
				}
				got[slab.Label] = append(got[slab.Label], c.Tag)
			}
		}
		if !reflect.DeepEqual(got, want) || !slices.EqualFunc(slabs, begun, func(s *Slab, l Label) bool { return s.Label == l }) {
			t.Errorf("%d calls were lost, mislabelled or out of order", calls)
		}
	}
}

func TestASorterBeginsAnotherSlabOnlyWhenOneIsFull(t *testing.T) {
	for name, labels := range map[string][]Label{"[1024 1024 1]": {{}}, "[1024 1024 1024 1024 1 1]": {{}, {Token: 1}}} {
		var s Sorter
		for n := range 2*MaxSlab + 1 {
			for _, label := range labels {
				s.Add(label, new(betCall(n)))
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
	s.Add(Label{}, new(betCall(1)))
	taken := s.Take()
	s.Add(Label{}, new(betCall(2)))
	for i, slabs := range [][]*Slab{taken, s.Take()} {
		if len(slabs) != 1 || !slices.Equal(callsOf(slabs[0]), []Call{betCall(1 + i)}) {
			t.Errorf("turn %d has %d slabs, and the first has %+v", i, len(slabs), callsOf(slabs[0]))
		}
	}
	if left := s.Take(); len(left) != 0 {
		t.Errorf("%d slabs are left", len(left))
	}
}

func TestASorterAllocatesNoMoreForManySlabsThanForOneCall(t *testing.T) {
	var s Sorter
	c, slabs := betCall(1), make([]*Slab, 0, 100)
	allocations := func(calls int) float64 {
		return testing.AllocsPerRun(10, func() {
			for n := range calls {
				s.Add(Label{Slot: n % 100}, &c)
			}
			slabs = s.AppendTo(slabs[:0])
		})
	}
	if few, many := allocations(1), allocations(MaxSlab); many > few {
		t.Errorf("a turn of one call allocates %v times, and a full one %v times", few, many)
	}
}

func TestASorterGivesUpTheMemoryOfABurst(t *testing.T) {
	var s Sorter
	for bearer := range uint64(10 * MaxSlab) {
		s.Add(Label{Bearer: bearer}, new(betCall(1)))
	}
	for range 1 + spareRounds {
		s.Add(Label{}, new(betCall(1)))
		s.Take()
	}
	if cap(s.calls)+cap(s.bins) > 2*spareShare {
		t.Errorf("it still has room for %d calls and %d slabs", cap(s.calls), cap(s.bins))
	}
}

func TestRequestsThatWaitElsewhereGetNoTickets(t *testing.T) {
	var s Sorter
	told := betCall(1)
	s.AddRequest(Label{Slot: 1}, &told.Request)
	s.Add(Label{}, new(betCall(2)))
	slabs := s.Take()
	if !slices.Equal(callsOf(slabs[0]), []Call{{Request: told.Request}}) || !slices.Equal(callsOf(slabs[1]), []Call{betCall(2)}) {
		t.Errorf("got %+v and %+v", callsOf(slabs[0]), callsOf(slabs[1]))
	}
}
