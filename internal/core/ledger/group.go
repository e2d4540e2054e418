package ledger

// GroupSize is how many keys are best handled together. Keys are random, so every
// table that one is looked up in costs a cache miss. A group's misses can overlap.
const GroupSize = 32

// group is scratch space for up to GroupSize keys.
type group struct {
	keyHashes, marketHashes [GroupSize]uint64
	books                   [GroupSize]*book // Only for prefetching: see keyed.Table.Prefetch.
	touched                 int              // Keeps the prefetching loads alive.

	// The rest is for applying them.
	stored  [GroupSize]stored
	records [GroupSize]*Record
	keys    [GroupSize][]byte // As encoded.
}

// Warm prefetches the memory that Find and Decide will need for up to GroupSize
// keys. They are right without it, only slower. It returns each key's Hash, in a
// slice that is good until the next Warm or Apply.
func (l *Ledger) Warm(keys []*Key) []uint64 {
	g := &l.group
	for i, key := range keys {
		g.keyHashes[i], g.marketHashes[i] = l.Hash(key), l.hashMarket(key.Market)
	}
	hashes := g.keyHashes[:len(keys)]
	if l.draft != nil {
		l.draft.inFlight.Warm(hashes)
	}
	l.prefetch(len(keys), maxPrefetchedLayers)
	return hashes
}

// maxPrefetchedLayers is enough for a filter's large layers. One with more layers
// belongs to a busy market, whose small layers are in the processor's cache already.
const maxPrefetchedLayers = 8

// prefetch loads the books of the group's first n keys, and the keys' blocks in
// the newest layers of those books' filters. Each step needs the one before, so
// each is a loop of its own.
func (l *Ledger) prefetch(n, layers int) {
	g, sum := &l.group, 0
	l.books.table.Prefetch(g.marketHashes[:n], g.books[:n])
	newest := func(b *book) []layer {
		if b == nil {
			return nil
		}
		return b.keys.layers[max(0, len(b.keys.layers)-layers):]
	}
	for _, b := range g.books[:n] {
		for layers, j := newest(b), 0; j < len(layers); j++ {
			sum += len(layers[j].bits)
		}
	}
	for i, b := range g.books[:n] {
		hash := l.tag(0, g.keyHashes[i]).KeyHash()
		for layers, j := newest(b), 0; j < len(layers); j++ {
			sum += int(layers[j].bits.Prefetch(hash))
		}
	}
	g.touched = sum
	clear(g.books[:n])
}

// readGroup decodes the next records of a batch, and returns how many there were.
func (l *Ledger) readGroup(br *batchReader) (n int, err error) {
	g := &l.group
	for ; n < GroupSize && br.next(nil); n++ {
		rec := &g.stored[n]
		if g.keys[n], err = br.decode(rec); err != nil {
			return 0, err
		}
		g.records[n], g.keyHashes[n], g.marketHashes[n] = &rec.Record, l.hashKey(g.keys[n]), l.hashMarket(rec.Market)
	}
	l.prefetch(n, 1)
	return n, br.err()
}
