// Package history keeps everything that clients sent and got back, so that an
// audit can hold it against the ledger.
//
// Entries are packed into chunks of bytes, under 100 bytes each, which the
// garbage collector never scans: a hundred million of them do not slow down
// the load that they describe. A history lives in memory until it is saved.
//
// The package has its own types for records and sites. The audit must not
// inherit a mistake from the server that it judges.
package history

import (
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	chunkBytes = 256 << 10
	// maxEntryBytes exceeds any packed entry, given that strings are cut at maxString.
	maxEntryBytes = 4 << 10
	// buffers is how many chunks fill at once, so that writers seldom meet.
	buffers = 32
)

// History is what the clients of one machine saw, timed by one monotonic
// clock. It is safe for concurrent use.
type History struct {
	// BeforeStops means that an earlier release wrote it, and left Record.BeginsStop and Record.EndsStop out of its answers.
	BeforeStops bool

	start   time.Time
	buffers [buffers]buffer

	mu     sync.Mutex
	full   []Chunk
	faults []Fault
}

type buffer struct {
	mu   sync.Mutex
	open []byte
	_    [96]byte // Keeps buffers off each other's cache lines.
}

// lately has the number of the buffer that each core last wrote to, and so has in its cache. As a
// field it would keep a dropped history's chunks for two more collections, since Go lists every pool in use.
var lately = sync.Pool{New: func() any { return new(rand.N(buffers)) }}

// New returns an empty history whose clock starts now.
func New() *History { return &History{start: time.Now()} }

// NewAt returns an empty history whose clock starts at a time of day, which should be about now.
// From then on it runs by the monotonic clock, like any other.
func NewAt(start time.Time) *History {
	now := time.Now()
	return &History{start: now.Add(start.Round(0).Sub(now))}
}

// With returns a history that has h's clock and faults, and the entries so far of h and of
// others whose clocks started at the same moment. It copies none of them.
func (h *History) With(others ...*History) *History {
	whole := &History{start: h.start, full: h.Chunks(), faults: h.Faults()}
	for _, other := range others {
		whole.full = append(whole.full, other.Chunks()...)
	}
	return whole
}

// Start returns the moment from which the history's times are measured.
func (h *History) Start() time.Time { return h.start }

// Now reads the history's clock.
func (h *History) Now() time.Duration { return time.Since(h.start) }

// Add copies an entry into the history. Add each request once, when its answer
// is final or the client gives up on it. It allocates only when a chunk fills.
func (h *History) Add(e *Entry) {
	n := lately.Get().(*int)
	defer lately.Put(n)
	*n = h.lockBuffer(*n)
	buf := &h.buffers[*n]
	defer buf.mu.Unlock()
	if cap(buf.open)-len(buf.open) < maxEntryBytes {
		if len(buf.open) > 0 {
			h.mu.Lock()
			h.full = append(h.full, Chunk{buf.open})
			h.mu.Unlock()
		}
		buf.open = make([]byte, 0, chunkBytes)
	}
	buf.open = appendEntry(buf.open, e)
}

// lockBuffer returns the number of the buffer that it has locked.
func (h *History) lockBuffer(preferred int) int {
	if h.buffers[preferred].mu.TryLock() {
		return preferred
	}
	for range buffers {
		if n := rand.N(buffers); h.buffers[n].mu.TryLock() {
			return n
		}
	}
	h.buffers[0].mu.Lock()
	return 0
}

// Include adds the entries of an earlier history from this machine, on h's clock.
func (h *History) Include(earlier *History) {
	shift := earlier.start.Sub(h.start)
	for e := range earlier.All() {
		e.Due += shift
		e.Sent += shift
		e.Answered += shift
		h.Add(e)
	}
}

// AddFault notes an action of the rig.
func (h *History) AddFault(f Fault) {
	h.mu.Lock()
	defer h.mu.Unlock()
	h.faults = append(h.faults, f)
}

// Faults returns the rig's actions in the order in which they were added.
func (h *History) Faults() []Fault {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.faults)
}

// Chunks returns every entry added so far, in pieces that can be read in parallel.
func (h *History) Chunks() []Chunk {
	var chunks []Chunk
	for i := range h.buffers {
		buf := &h.buffers[i]
		buf.mu.Lock()
		defer buf.mu.Unlock() // All are held, or a chunk that filled meanwhile would be seen twice.
		if len(buf.open) > 0 {
			chunks = append(chunks, Chunk{buf.open})
		}
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	return append(chunks, h.full...)
}

// All yields every entry, in no particular order. The Entry is reused.
func (h *History) All() iter.Seq[*Entry] {
	return func(yield func(*Entry) bool) {
		for _, c := range h.Chunks() {
			for _, e := range c.All() {
				if !yield(e) {
					return
				}
			}
		}
	}
}

// Chunk is a run of packed entries. Its bytes never change, so the strings of
// an entry read from it point into it and cost nothing to keep.
type Chunk struct{ packed []byte }

// All yields each entry with its offset. The Entry is reused.
func (c Chunk) All() iter.Seq2[int, *Entry] {
	return func(yield func(int, *Entry) bool) {
		var e Entry
		for r := (reader{b: c.packed}); len(r.b) > 0; {
			offset := len(c.packed) - len(r.b)
			r.entry(&e)
			if !yield(offset, &e) {
				return
			}
		}
	}
}

// Read unpacks the entry at an offset that All yielded.
func (c Chunk) Read(offset int, e *Entry) {
	r := reader{b: c.packed[offset:]}
	r.entry(e)
}
