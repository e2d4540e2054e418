package ledger

import (
	"errors"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// A refill is the part of a search that completes its market's filter, so that the next new keys need no search.

const (
	// refillKeysPerSearch spaces out a market's refills. One may be dropped, or fail, so
	// another has to follow, but a busy market should not have many under way at once.
	refillKeysPerSearch = 16
	// keysWorthASearch is about how many keys a refill reads in the time of one search.
	keysWorthASearch = 1024
	// maxRefillBlocks bounds what a refill reads from volumes. A market with more has each key looked up there.
	maxRefillBlocks = 64
)

// dueRefill counts a search, and reports whether it should complete the market's filter. A live market's is
// completed at once. A closed one may get a single payout or a million, so its searches must first have cost as much.
func (b *book) dueRefill(req *schema.Request) bool {
	var first uint64
	if !b.applied.resident() {
		if !req.Settles() || req.Tagged != req.Op.Tag() {
			return false
		}
		first = b.keys.missingKeys / keysWorthASearch
	}
	b.searches++
	return uint64(b.searches-1)%(1+b.keys.missingKeys/refillKeysPerSearch) == first
}

// loadFilter does not fail the search over a page of the index, which that may not need.
func (s *Search) loadFilter(within Span) error {
	f := newKeyFilter(min(s.budget.blocksFor(s.refill), s.budget.mostBlocks()), &s.budget)
	err := s.index.Tags([]Tag{s.own.tag.Market()}, within, func(tag Tag) bool {
		f.add(tag, within, &s.budget)
		return true
	})
	if err != nil {
		return nil
	}
	h := s.ledger.hasher
	err = s.scanUnlinked(within, maxRefillBlocks, func(_ uint64, rec *stored) {
		f.add(h.tagOf(&rec.Key), within, &s.budget)
		if remainder := remainderOf(&rec.Key, rec.BetRequestID); rec.StatesRemainder() {
			f.add(h.tag(s.hash, h.hashTally(&remainder)), within, &s.budget)
		}
	})
	if errors.Is(err, errTooManyBlocks) {
		return nil
	} else if err == nil {
		s.refilled = f
	}
	return err
}
