package keyed

// Queue is a queue whose items can also be found by hash. They are numbered from 1
// in order of arrival. The zero value is empty. It grows as needed, and its users bound it.
//
// Items whose hashes have the same low bits are chained from the newest to the oldest.
// Pop never unlinks an item: a chain simply ends at the first number that has left the queue.
type Queue[T any] struct {
	ring           []slot[T] // Its length is zero or a power of two.
	heads          []head    // headsPerSlot for each of those.
	popped, pushed uint64
}

type slot[T any] struct {
	hash    uint64
	earlier uint64 // The next number in the chain.
	item    T
}

// head is the number of a chain's newest item, above one hint bit for each of its
// items. Most searches for an absent hash end at the hints, and visit no slot.
type head uint64

const (
	hintBits     = 8
	headsPerSlot = 2
	// smallestRing is the first ring, and idleRing the largest that an empty queue keeps.
	smallestRing, idleRing = 8, 8 << 10
)

func hintOf(hash uint64) head { return 1 << (hash >> 32 % hintBits) }

func (h head) newest() uint64 { return uint64(h >> hintBits) }

func (q *Queue[T]) slot(n uint64) *slot[T] { return &q.ring[n&uint64(len(q.ring)-1)] }
func (q *Queue[T]) head(hash uint64) *head { return &q.heads[hash&uint64(len(q.heads)-1)] }

// Len returns the number of items.
func (q *Queue[T]) Len() int { return int(q.pushed - q.popped) }

// Oldest returns the number of the item at the front. It is beyond Newest if there is none.
func (q *Queue[T]) Oldest() uint64 { return q.popped + 1 }

// Newest returns the number of the last item pushed.
func (q *Queue[T]) Newest() uint64 { return q.pushed }

// At returns an item that is in the queue. The pointer is good until the next Push or Pop.
func (q *Queue[T]) At(n uint64) *T { return &q.slot(n).item }

// Push adds a zero item under hash, beside any that are there, and returns it to be filled in.
func (q *Queue[T]) Push(hash uint64) *T {
	if q.Len() == len(q.ring) {
		q.grow()
	}
	q.pushed++
	s := q.slot(q.pushed)
	s.hash = hash
	q.link(q.pushed, s)
	return &s.item
}

func (q *Queue[T]) link(n uint64, s *slot[T]) {
	h := q.head(s.hash)
	hints := *h % (1 << hintBits)
	if s.earlier = h.newest(); s.earlier <= q.popped {
		hints = 0
	}
	*h = head(n)<<hintBits | hints | hintOf(s.hash)
}

func (q *Queue[T]) grow() {
	old, size := *q, max(smallestRing, 2*len(q.ring))
	q.ring, q.heads = make([]slot[T], size), make([]head, headsPerSlot*size)
	for n := q.Oldest(); n <= q.pushed; n++ {
		*q.slot(n) = *old.slot(n)
		q.link(n, q.slot(n))
	}
}

// Pop removes the oldest item.
func (q *Queue[T]) Pop() {
	q.popped++
	*q.slot(q.popped) = slot[T]{}
	if q.Len() == 0 && len(q.ring) > idleRing {
		q.ring, q.heads = nil, nil
	}
}

// Find returns the number of the newest item under hash, or zero.
func (q *Queue[T]) Find(hash uint64) uint64 {
	if q.Len() == 0 || *q.head(hash)&hintOf(hash) == 0 {
		return 0
	}
	return q.follow(q.head(hash).newest(), hash)
}

// Before returns the number of the next older item under the same hash as n, or zero.
func (q *Queue[T]) Before(n uint64) uint64 { return q.follow(q.slot(n).earlier, q.slot(n).hash) }

func (q *Queue[T]) follow(n, hash uint64) uint64 {
	for ; n > q.popped; n = q.slot(n).earlier {
		if q.slot(n).hash == hash {
			return n
		}
	}
	return 0
}

// Prefetch asks for the heads that Push and Find will need for some hashes.
func (q *Queue[T]) Prefetch(p *Prefetcher, hashes []uint64) {
	for i := 0; len(q.heads) > 0 && i < len(hashes); i++ {
		AddFirst(p, q.head(hashes[i]), 1)
	}
}

// PrefetchItems loads those heads, and then the newest item of each chain that may have its hash.
func (q *Queue[T]) PrefetchItems(p *Prefetcher, hashes []uint64) {
	if q.Len() == 0 {
		return
	}
	q.Prefetch(p, hashes)
	p.Load()
	for _, hash := range hashes {
		if h := *q.head(hash); h&hintOf(hash) != 0 {
			AddAll(p, q.slot(h.newest()))
		}
	}
	p.Load()
}
