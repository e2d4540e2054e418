package ledger

import (
	"fmt"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// savedMarket is a market of some states. Its id points into them.
type savedMarket struct {
	id string
	market
	halts halts // Only with the halts' market.
}

func appendSaved(b []byte, id string, m *market, h *halts) []byte {
	b = appendMarket(wire.Bytes(b, id), m)
	if schema.IsHaltsMarket(id) {
		b = appendInForce(wire.Uint(wire.Uint(b, h.raised), h.leaps), h.inForce)
	}
	return b
}

func readSaved(id string, r *wire.Reader) savedMarket {
	s := savedMarket{id: id, market: readMarket(r)}
	if len(s.id) > schema.MaxMarketLength {
		r.Fail()
	}
	if schema.IsHaltsMarket(s.id) {
		s.halts = halts{raised: r.Uint(), leaps: r.Uint(), inForce: readInForce(r)}
	}
	return s
}

func appendFunds(b, funds []byte) []byte { return wire.Bytes(wire.Bytes(b, ""), funds) }

// CheckState fails for a state that this build cannot load. Earlier builds
// put accounts' totals after the markets, and the log must then be replayed to link them.
func CheckState(state []byte) error {
	_, _, err := readStates(0, [][]byte{state})
	return err
}

// readStates combines consecutive states, the first of which began after a given
// entry. It keeps only the tombstones of markets that an earlier state may list.
// It leaves the funds of each state as they are.
func readStates(after uint64, states [][]byte) (all []savedMarket, funds [][]byte, _ error) {
	most := 0
	for _, state := range states {
		r := wire.NewReader(state)
		most = max(most, r.Count())
	}
	all = make([]savedMarket, 0, most)
	byID := make(map[string]int, most)
	for _, state := range states {
		r := wire.NewReader(state)
		for n := r.Count(); n > 0 && r.Err() == nil; n-- {
			id := r.String()
			if id == "" {
				funds = append(funds, r.Bytes())
				continue
			}
			s := readSaved(id, &r)
			if earlier, ok := byID[s.id]; ok {
				all[earlier] = s
			} else {
				byID[s.id] = len(all)
				all = append(all, s)
			}
		}
		if err := r.Close(); err != nil {
			return nil, nil, fmt.Errorf("%w: reading the markets in a checkpoint: %w", ErrBadIndex, err)
		}
	}
	return slices.DeleteFunc(all, func(s savedMarket) bool { return !s.resident() && (after == 0 || s.first > after) }), funds, nil
}

// FoldStates returns one state that says the same as several consecutive ones, the
// first of which began after a given entry. It may run on any goroutine. The result
// holds only markets that were resident at its beginning or at its end.
func FoldStates(after uint64, states [][]byte) ([]byte, error) {
	markets, funds, err := readStates(after, states)
	if err != nil {
		return nil, err
	}
	folded := wire.Uint(make([]byte, 0, len(markets)*usualSavedSize), len(markets)+min(len(funds), 1))
	for _, s := range markets {
		folded = appendSaved(folded, s.id, &s.market, &s.halts)
	}
	if len(funds) == 0 {
		return folded, nil
	}
	foldedFunds, err := foldFunds(funds)
	return appendFunds(folded, foldedFunds), err
}
