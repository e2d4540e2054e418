package ledger

import (
	"fmt"

	"github.com/kestrel-odds/homeward/internal/wire"
)

// state is all that the ledger keeps in memory: what the next decision needs.
type state struct {
	markets map[marketName]market
	// held has each account's liability on the markets that cap it, until they close.
	held map[marketName]map[accountName]int64
}

// A checkpoint saves only the markets and holders that changed since the last:
//
//	state = version count market* (market-id account liability)*
const stateVersion = 1

func newState() state {
	return state{markets: map[marketName]market{}, held: map[marketName]map[accountName]int64{}}
}

func (s *state) setMarket(name *marketName, m *market) {
	s.markets[*name] = *m
	if m.status == Closed {
		delete(s.held, *name)
	}
}

func (s *state) heldBy(h *holder) int64 { return s.held[h.market][h.account] }

func (s *state) setHeld(h *holder, liability int64) {
	accounts := s.held[h.market]
	if accounts == nil {
		accounts = map[accountName]int64{}
		s.held[h.market] = accounts
	}
	accounts[h.account] = liability
}

// encode returns the present values of some markets and holders.
func (s *state) encode(names []marketName, holders []holder) []byte {
	const usualSize = 40
	b := make([]byte, 0, usualSize*(1+len(names)+len(holders)))
	b = wire.Uint(append(b, stateVersion), len(names))
	for i := range names {
		m := s.markets[names[i]]
		b = appendRules(wire.Bytes(b, unpad(names[i][:])), m.rules)
		b = wire.Uint(wire.Uint(wire.Uint(b, m.status), m.version), m.escrow)
		b = wire.Uint(wire.Uint(b, m.position), m.entry)
	}
	for i := range holders {
		h := &holders[i]
		if liability := s.heldBy(h); liability != 0 {
			b = wire.Uint(wire.Bytes(wire.Bytes(b, unpad(h.market[:])), unpad(h.account[:])), liability)
		}
	}
	return b
}

// merge lays what encode returned over s.
func (s *state) merge(encoded []byte) error {
	r := wire.NewReader(encoded)
	if r.Uint() != stateVersion {
		r.Fail()
	}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		name := nameOf(r.String())
		m := market{rules: readRules(&r)}
		m.status, m.version, m.escrow = Status(r.UintUpTo(uint64(Closed))), r.Uint(), readAmount(&r)
		m.position, m.entry = r.Uint(), r.Uint()
		s.setMarket(&name, &m)
	}
	for r.Len() > 0 {
		h := holderOf(&Key{Market: r.String(), Account: r.String()})
		s.setHeld(&h, readAmount(&r))
	}
	return r.Err()
}

func restoreState(states [][]byte) (state, error) {
	s := newState()
	for _, encoded := range states {
		if err := s.merge(encoded); err != nil {
			return state{}, fmt.Errorf("reading the markets in the index's checkpoint: %w", err)
		}
	}
	return s, nil
}

// Fold returns one state that says the same as several consecutive ones, so
// that an index need not keep them all. It shares nothing with any Ledger, and
// may run on any goroutine. The order within the result varies, and nothing
// depends on it.
func Fold(states [][]byte) ([]byte, error) {
	s, err := restoreState(states)
	if err != nil {
		return nil, err
	}
	names := make([]marketName, 0, len(s.markets))
	for name := range s.markets {
		names = append(names, name)
	}
	var holders []holder
	for name, accounts := range s.held {
		for account := range accounts {
			holders = append(holders, holder{name, account})
		}
	}
	return s.encode(names, holders), nil
}
