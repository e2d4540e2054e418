package ledger

import (
	"cmp"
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

// listedMarket is a savedMarket that is still encoded. A fold only copies it, and it takes a sixth of the room.
type listedMarket struct {
	raw []byte
	// unneeded is set for the tombstone of a market that no earlier state can list.
	unneeded bool
}

// decode is for one that readStates has checked.
func (m listedMarket) decode() savedMarket {
	r := wire.NewReader(m.raw)
	return readSaved(r.String(), &r)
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
func CheckState(state State) error {
	_, err := readWithoutAccounts([]State{state})
	return err
}

// savedStates is what some consecutive states say together.
type savedStates struct {
	markets  []listedMarket
	summary  []byte          // Of the newest funds.
	accounts []savedAccounts // One for each state that has funds, oldest first.
}

// savedAccounts is a state that has been read up to its accounts.
type savedAccounts struct {
	*stateReader
	state State
}

// readStates combines consecutive states, the first of which began after a given
// entry. It keeps only the tombstones of markets that an earlier state may list.
// It stops at each one's accounts, so the caller must read on to find out whether the state is sound.
func readStates(after uint64, states []State) (all savedStates, _ error) {
	var byID map[string]int
	for _, state := range states {
		r, listed := state.reader(), uint64(0)
		r.parse(func(r *wire.Reader) { listed = r.UintUpTo(uint64(state.Size)) })
		if byID == nil { // The oldest is as a rule the largest.
			byID, all.markets = make(map[string]int, listed), make([]listedMarket, 0, listed)
		}
		var s savedMarket
		var raw []byte
		var fundsSize uint64
		for ; listed > 0 && r.err == nil; listed-- {
			r.parse(func(r *wire.Reader) {
				raw = r.Rest()
				if s.id = r.String(); s.id != "" {
					s = readSaved(s.id, r)
					raw = raw[:len(raw)-r.Len()]
				} else if fundsSize = r.Uint(); listed > 1 || fundsSize == 0 { // The funds come last.
					r.Fail()
				}
			})
			m := listedMarket{raw, !s.resident() && (after == 0 || s.first > after)}
			if earlier, ok := byID[s.id]; ok {
				all.markets[earlier] = m
			} else if s.id != "" {
				byID[s.id], all.markets = len(all.markets), append(all.markets, m)
			}
		}
		if fundsSize != uint64(r.left()) {
			r.fail()
		} else if fundsSize > 0 {
			r.parse(func(r *wire.Reader) { all.summary = r.Bytes() })
			all.accounts = append(all.accounts, savedAccounts{r, state})
		}
		if r.err != nil {
			return savedStates{}, r.err
		}
	}
	all.markets = slices.DeleteFunc(all.markets, func(m listedMarket) bool { return m.unneeded })
	return all, nil
}

// readWithoutAccounts is readStates from the log's start, for a caller that needs no accounts.
func readWithoutAccounts(states []State) (savedStates, error) {
	all, err := readStates(0, states)
	for _, r := range all.accounts {
		err = cmp.Or(err, r.close())
	}
	return all, err
}
