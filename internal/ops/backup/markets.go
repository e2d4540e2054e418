package backup

import (
	"cmp"
	"context"
	"fmt"
	"hash/maphash"
	"strings"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// marketTallies checks that each market's positions count up from 1, with no gap or repeat.
//
// Five years have 31 billion markets, and a closed one may get another record at any time. So when memory is full, each
// market that is not open is set aside, as a hash and a stretch of positions. In the end each market's stretches must join.
type marketTallies struct {
	recent   map[string]*marketTally
	fullAt   int
	setAside bool // Some market has been.
	// stray tells of the first market that went back to an earlier position. Replicas replay those, so they stop no restore.
	stray error

	seeds     [2]maphash.Seed   // So many names would collide in 64 bits.
	stretches sorter[[4]uint64] // Two hashes, the position before the stretch, and its last.
}

// marketTally is a market's records since it was last set aside.
type marketTally struct {
	after, position uint64
	status          schema.Status
}

func newMarketTallies(inMemory int) *marketTallies {
	return &marketTallies{
		recent: map[string]*marketTally{}, fullAt: inMemory,
		seeds: [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}, stretches: sorter[[4]uint64]{limit: inMemory},
	}
}

// begin is for a record whose market is not among the recent.
func (t *marketTallies) begin(r *schema.Record) *marketTally {
	if len(t.recent) >= t.fullAt {
		for market, m := range t.recent {
			if m.status != schema.Open {
				t.endStretch(market, m)
				delete(t.recent, market)
			}
		}
		t.setAside, t.fullAt = true, max(t.stretches.limit, 2*len(t.recent))
	}
	m := new(marketTally)
	if t.setAside {
		m.after = max(r.Position, 1) - 1
		m.position = m.after
	}
	t.recent[strings.Clone(r.Market)] = m
	return m
}

func (t *marketTallies) noteStray(market string, position, reached uint64) {
	if t.stray == nil {
		t.stray = fmt.Errorf("this is a true copy and can be restored, but %s goes back to position %d after %d: homeward market read shows whether it took bets after it had closed", market, position, reached)
	}
}

func (t *marketTallies) endStretch(market string, m *marketTally) {
	t.stretches.add([4]uint64{maphash.String(t.seeds[0], market), maphash.String(t.seeds[1], market), m.after, m.position})
}

// conclude follows the last record.
func (t *marketTallies) conclude(ctx context.Context) (flaw error) {
	if !t.setAside {
		return nil
	}
	for market, m := range t.recent {
		t.endStretch(market, m)
	}
	var market [2]uint64
	var reached uint64
	err := t.stretches.each(ctx, func(stretch [4]uint64) {
		its, after, last := [2]uint64(stretch[:2]), stretch[2], stretch[3]
		if its != market {
			market, reached = its, 0
		}
		if after < reached {
			t.noteStray("some market", after+1, reached)
		} else if after > reached && flaw == nil {
			flaw = damaged("some market has position %d where %d should be", after+1, reached+1)
		}
		reached = max(reached, last)
	})
	return cmp.Or(err, flaw)
}
