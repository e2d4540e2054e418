package call

import "slices"

// Sorter gathers calls into slabs by their labels, and keeps their order within each label. The zero value is empty.
type Sorter struct {
	slabs []binned // In the order in which they were begun.
	last  *Slab
	bins  map[Label]*bin
}

// bin outlasts its slabs, and starts each with the room that the last one needed. Traffic is much the same from
// one turn to the next, so most slabs never grow.
type bin struct {
	open                *Slab
	calls, stubs, bytes int
}

type binned struct {
	*Slab
	bin *bin
}

// maxBins bounds the labels that a sorter remembers between calls of Take.
const maxBins = 4096

// For returns a slab with that label and room for one more call.
func (s *Sorter) For(label Label) *Slab {
	if last := s.last; last != nil && last.Label == label && last.Len() < MaxSlab {
		return last
	}
	b := s.bins[label]
	if b == nil {
		if b = new(bin); s.bins == nil {
			s.bins = map[Label]*bin{}
		}
		s.bins[label] = b
	}
	if b.open != nil && b.open.Len() == MaxSlab {
		b.close()
	}
	if b.open == nil {
		b.open = &Slab{Label: label, data: make([]byte, 0, b.bytes), starts: make([]uint32, 0, b.calls), stubs: slices.Grow([]stub(nil), b.stubs)}
		s.slabs = append(s.slabs, binned{b.open, b})
	}
	s.last = b.open
	return b.open
}

func (b *bin) close() {
	withSlack := func(n int) int { return n + n/4 }
	*b = bin{calls: withSlack(b.open.Len()), stubs: withSlack(len(b.open.stubs)), bytes: withSlack(len(b.open.data))}
}

// Drain yields the slabs that have been filled, and adds to none of them again. The caller must take them all.
func (s *Sorter) Drain(yield func(*Slab) bool) {
	for _, filled := range s.slabs {
		if filled.bin.open == filled.Slab {
			filled.bin.close()
		}
		yield(filled.Slab)
	}
	if len(s.bins) > maxBins {
		clear(s.bins)
	}
	clear(s.slabs)
	s.slabs, s.last = s.slabs[:0], nil
}

// Take is Drain into a new slice.
func (s *Sorter) Take() []*Slab { return s.AppendTo(nil) }

// AppendTo is Drain onto the end of a slice. Unlike slices.AppendSeq, it makes no garbage.
func (s *Sorter) AppendTo(slabs []*Slab) []*Slab {
	slabs = slices.Grow(slabs, len(s.slabs))
	for slab := range s.Drain {
		slabs = append(slabs, slab)
	}
	return slabs
}
