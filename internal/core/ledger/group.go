package ledger

import "github.com/zeebo/xxh3"

// GroupSize is how many keys are best handled together. Keys are random, so each
// table that one meets costs a wait for memory, and the waits of a group can overlap.
const GroupSize = 32

// group is scratch space for up to GroupSize keys.
type group struct {
	keyHashes, marketHashes [GroupSize]uint64

	// The rest is for applying them.
	stored  [GroupSize]stored
	records [GroupSize]*Record
	keys    [GroupSize][]byte // As encoded.
}

// Warm fetches the memory that Find and Decide will need for up to GroupSize
// keys. They are right without it, only slower. It returns each key's Hash, in a
// slice that is good until the next Warm or Apply.
func (l *Ledger) Warm(keys []*Key) []uint64 {
	hashes, markets := l.group.keyHashes[:len(keys)], l.group.marketHashes[:len(keys)]
	for i, key := range keys {
		hashes[i] = l.Hash(key)
	}
	l.index.Warm(hashes)
	if l.draft != nil {
		for i, key := range keys {
			markets[i] = l.hashMarket(key.Market)
		}
		l.draft.inFlight.Warm(hashes)
		l.books.WarmItems(markets)
	}
	return hashes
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
	l.books.WarmItems(g.marketHashes[:n])
	return n, br.err()
}

// Hash returns a hash of key that a client cannot foresee. It stays the same for the life of l.
func (l *Ledger) Hash(key *Key) uint64 {
	l.key = appendKey(l.key[:0], key)
	return l.hashKey(l.key)
}

// hashKey hashes an encoded key. Indexes on disk depend on it, and on hashAnchor.
func (l *Ledger) hashKey(key []byte) uint64 { return xxh3.HashSeed(key, l.seed) }

func (l *Ledger) hashAnchor(market string, position uint64) uint64 {
	const spread = 0x9e3779b97f4a7c15 // Odd, so each position gets its own seed.
	return xxh3.HashStringSeed(market, l.seed+position*spread)
}
