package call

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// Sorter gathers calls into slabs by their labels, and keeps their order within each label. The zero value is empty.
//
// Most slabs have only a few calls, and fresh memory is never in the processor's cache. So the calls wait
// in memory that is used again, and Drain then makes all of the slabs at once, with no room to spare.
type Sorter struct {
	calls   []unsorted
	encoded []byte // The requests that came decoded.
	bins    []bin  // In the order in which they were begun.
	// newest has, by a hash of the label, the number of a bin. Bins count from 1.
	newest [64]int32
	// smallRounds counts the calls of Drain in a row that have needed little of the memory.
	smallRounds int
}

type unsorted struct {
	request []byte
	stub    stub
	bin     int32
}

// bin measures one slab.
type bin struct {
	label               Label
	calls, stubs, bytes int
	older               int32 // The bin before it with the same hash.
}

// A sorter gives up its memory once it has used less than one part in spareShare of it for spareRounds.
const spareShare, spareRounds = 8, 256

// Add takes a call that is to be answered from its slab.
func (s *Sorter) Add(label Label, c *Call) {
	s.add(label, s.encode(&c.Request), stub{c.Ticket, c.Progress}).stubs++
}

// AddRelayed is Add for the bytes of a valid request, which must not change before Drain.
func (s *Sorter) AddRelayed(label Label, request []byte, t Ticket) {
	s.add(label, request, stub{Ticket: t}).stubs++
}

// AddRequest takes a request whose call waits elsewhere. A label has either those or calls, and never both.
func (s *Sorter) AddRequest(label Label, req *schema.Request) { s.add(label, s.encode(req), stub{}) }

// AddEncoded is AddRequest for the bytes of a valid request, which must not change before Drain.
func (s *Sorter) AddEncoded(label Label, request []byte) { s.add(label, request, stub{}) }

func (s *Sorter) encode(req *schema.Request) []byte {
	start := len(s.encoded)
	s.encoded = schema.AppendRequest(s.encoded, req)
	return s.encoded[start:]
}

func (s *Sorter) add(label Label, request []byte, own stub) *bin {
	newest := &s.newest[(uint64(label.Slot)*3+uint64(label.Priority)+uint64(label.Token)+label.Bearer)%uint64(len(s.newest))]
	n := *newest
	for n != 0 && s.bins[n-1].label != label {
		n = s.bins[n-1].older
	}
	if n == 0 || s.bins[n-1].calls == MaxSlab {
		s.bins = append(s.bins, bin{label: label, older: *newest})
		n = int32(len(s.bins))
		*newest = n
	}
	s.calls = append(s.calls, unsorted{request, own, n - 1})
	b := &s.bins[n-1]
	b.calls++
	b.bytes += len(request)
	return b
}

// Drain empties the sorter, and yields its slabs. The caller must take them all. They share their memory, and nothing may be added to them.
func (s *Sorter) Drain(yield func(*Slab) bool) {
	if len(s.calls) == 0 {
		return
	}
	slabs := s.emptySlabs()
	for i := range s.calls {
		c := &s.calls[i]
		slab := &slabs[c.bin]
		if slab.addEncoded(c.request); cap(slab.stubs) > 0 {
			slab.stubs = append(slab.stubs, c.stub)
		}
	}
	s.reset()
	for i := range slabs {
		yield(&slabs[i])
	}
}

// emptySlabs returns one for each bin, with just the room that it needs.
func (s *Sorter) emptySlabs() []Slab {
	var all bin
	for i := range s.bins {
		all.stubs += s.bins[i].stubs
		all.bytes += s.bins[i].bytes
	}
	slabs, data, starts := make([]Slab, len(s.bins)), make([]byte, all.bytes), make([]uint32, len(s.calls))
	var stubs []stub
	if all.stubs > 0 {
		stubs = make([]stub, all.stubs)
	}
	for i, b := range s.bins {
		slabs[i] = Slab{b.label, data[:0:b.bytes], starts[:0:b.calls], stubs[:0:b.stubs]}
		data, starts, stubs = data[b.bytes:], starts[b.calls:], stubs[b.stubs:]
	}
	return slabs
}

func (s *Sorter) reset() {
	if s.smallRounds++; spareShare*len(s.calls) >= cap(s.calls) {
		s.smallRounds = 0
	}
	if s.smallRounds == spareRounds {
		*s = Sorter{}
	}
	clear(s.calls)
	clear(s.newest[:])
	s.calls, s.encoded, s.bins = s.calls[:0], s.encoded[:0], s.bins[:0]
}

// Take is Drain into a new slice.
func (s *Sorter) Take() []*Slab { return s.AppendTo(nil) }

// AppendTo is Drain onto the end of a slice. Unlike slices.AppendSeq, it makes no garbage.
func (s *Sorter) AppendTo(slabs []*Slab) []*Slab {
	slabs = slices.Grow(slabs, len(s.bins))
	for slab := range s.Drain {
		slabs = append(slabs, slab)
	}
	return slabs
}
