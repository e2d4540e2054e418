package call

import (
	"iter"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// MaxSlab is the most calls in a slab. A slab stays in memory until its last call is answered.
const MaxSlab = 1024

// Slab is a batch of calls that share a Label, with their requests as bytes.
//
// A request is encoded once, where it enters, in the form that nodes send to each other. From then on routes and
// queues move whole slabs, a call that waits is a [Ref], and forwarding copies bytes. Whoever needs a request's fields
// decodes it into scratch space, which costs less than to fetch a decoded one from memory.
//
// A slab only grows, so the strings of a decoded request stay valid for ever.
type Slab struct {
	Label
	data   []byte   // The requests, end to end.
	starts []uint32 // Where each begins.
	stubs  []stub   // Empty if the calls wait at another replica.
}

// stub is the part of a call that stays at the node where it waits, when its request is passed on.
type stub struct {
	Ticket
	Progress
}

// Label is what the calls of a slab share.
type Label struct {
	Bearer uint64 // As in each request.
	Slot   int    // Their shard's place among the cluster's. Only a node's routes look at it.
	Class
	Token   uint16 // As in Call.
	Doubted bool   // Likewise.
	Delayed bool   // They waited in their node's line for over a round trip, or those before them queued for long beyond it.
}

// Over returns a slab of valid requests that lie end to end in data, from starts[0] on. It keeps both slices.
func Over(label Label, data []byte, starts []uint32) *Slab {
	return &Slab{Label: label, data: slices.Clip(data), starts: slices.Clip(starts)}
}

// OrNext returns a slab with the same label that has room for a call: this one, or else an empty one that is up to twice as large.
func (s *Slab) OrNext() *Slab {
	if s.Len() < cap(s.starts) {
		return s
	}
	const fewest, most, leastBytesEach = 2, 128, 112
	calls := min(max(2*s.Len(), fewest), most)
	bytes := calls * max(len(s.data)/max(s.Len(), 1)*17/16, leastBytesEach)
	return &Slab{s.Label, make([]byte, 0, bytes), make([]uint32, 0, calls), make([]stub, 0, calls)}
}

// Len returns the number of calls.
func (s *Slab) Len() int { return len(s.starts) }

// Add appends a call that is to be answered from this slab.
func (s *Slab) Add(c *Call) {
	s.AddRequest(&c.Request)
	s.stubs = append(s.stubs, stub{c.Ticket, c.Progress})
}

// AddRequest appends a request whose call waits elsewhere. A slab takes either those or calls, and never both.
func (s *Slab) AddRequest(req *schema.Request) {
	s.starts = append(s.starts, uint32(len(s.data)))
	s.data = schema.AppendRequest(s.data, req)
}

func (s *Slab) addEncoded(request []byte) {
	s.starts = append(s.starts, uint32(len(s.data)))
	s.data = append(s.data, request...)
}

// Encoded returns all of the requests, end to end. There must be one.
func (s *Slab) Encoded() []byte { return s.data[s.starts[0]:] }

// Cut returns the first n calls and the rest, which share the slab's bytes. Nothing may be added to either.
func (s *Slab) Cut(n int) (head, rest *Slab) {
	head, rest = new(*s), new(*s)
	head.data, head.starts, head.stubs = s.data[:s.starts[n]], s.starts[:n], s.stubs[:n]
	rest.starts, rest.stubs = s.starts[n:], s.stubs[n:]
	return head, rest
}

// Stamp puts a pass in every ticket.
func (s *Slab) Stamp(pass Pass) {
	for i := range s.stubs {
		s.stubs[i].Pass = pass
	}
}

// At returns the i'th call.
func (s *Slab) At(i int) Ref { return Ref{s, int32(i)} }

// All yields each call in turn.
func (s *Slab) All() iter.Seq[Ref] {
	return func(yield func(Ref) bool) {
		for i := 0; i < s.Len() && yield(s.At(i)); i++ {
		}
	}
}

// Ref is one call of a slab. The zero value is none.
type Ref struct {
	Slab  *Slab
	index int32
}

// Encoded returns the call's request.
func (r Ref) Encoded() []byte {
	s := r.Slab
	if next := int(r.index) + 1; next < len(s.starts) {
		return s.data[s.starts[r.index]:s.starts[next]]
	}
	return s.data[s.starts[r.index]:]
}

// Ticket is only for a call that was given to Add.
func (r Ref) Ticket() Ticket { return r.Slab.stubs[r.index].Ticket }

// SetAside marks the call's ticket, and reports whether it was unmarked.
func (r Ref) SetAside() bool {
	t := &r.Slab.stubs[r.index].Ticket
	first := !t.Aside
	t.Aside = true
	return first
}

// Read overwrites c with the call.
func (r Ref) Read(c *Call) {
	s := r.Slab
	in := wire.NewReader(s.data[s.starts[r.index]:])
	if schema.ReadTrustedRequest(&in, &c.Request); in.Err() != nil {
		invariant.Fail("a slab holds a request that cannot be read: %x", r.Encoded())
	}
	c.Token, c.Doubted = s.Token, s.Doubted
	if len(s.stubs) > 0 {
		own := &s.stubs[r.index]
		c.Ticket, c.Progress = own.Ticket, own.Progress
	} else {
		c.Ticket, c.Progress = Ticket{}, Progress{}
	}
}
