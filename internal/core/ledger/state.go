package ledger

import (
	"fmt"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/keyed"
)

// state is all that the ledger keeps in memory: what the next decision needs.
type state struct {
	seed  uint64
	books keyed.Queue[book] // None ever leaves, so a book keeps its number.
	// held has each account's liability on the markets that cap it, until they close.
	held map[marketName]map[accountName]int64
}

// book is all that is kept of one market. It is found once for a record, and changed in place.
type book struct {
	length  uint8 // Of the id.
	name    marketName
	applied market

	// drafted is the market as the records in flight leave it, if the present
	// draft is the one with this number. Nothing but that draft looks at it.
	draft   uint64
	drafted market
}

func (b *book) id() []byte { return b.name[:b.length] }

// A checkpoint saves only the markets and holdings that changed since the last. Of
// several values for one holding, the last counts:
//
//	state = version count market* (market-id account liability)*
const stateVersion = 2

func (s *state) hashMarket(id string) uint64 { return xxh3.HashStringSeed(id, s.seed) }

// findBook returns the number of a market's book, or zero.
func (s *state) findBook(hash uint64, id string) uint64 {
	n := s.books.Find(hash)
	for n != 0 && string(s.books.At(n).id()) != id {
		n = s.books.Before(n)
	}
	return n
}

// openBook is findBook, but gives a market that was never heard of an empty book.
func (s *state) openBook(hash uint64, id string) uint64 {
	if n := s.findBook(hash, id); n != 0 {
		return n
	}
	b := s.books.Push(hash)
	b.length = uint8(copy(b.name[:], id))
	return s.books.Newest()
}

// market returns a market as applied.
func (s *state) market(id string) market {
	if n := s.findBook(s.hashMarket(id), id); n != 0 {
		return s.books.At(n).applied
	}
	return market{}
}

// releaseIfClosed forgets the liabilities on a market that can take no more bets.
func (s *state) releaseIfClosed(b *book) {
	if b.applied.status == Closed {
		delete(s.held, b.name)
	}
}

func (s *state) heldBy(h *holder) int64 { return s.held[h.market][h.account] }

// accountsOf returns the liabilities on a capped market, to be changed.
func (s *state) accountsOf(b *book) map[accountName]int64 {
	accounts := s.held[b.name]
	if accounts == nil {
		accounts = map[accountName]int64{}
		s.held[b.name] = accounts
	}
	return accounts
}

// encodeBooks returns a state with the present values of some markets. Holdings may be appended to it.
func (s *state) encodeBooks(books []uint64) []byte {
	const usualSize = 40
	b := make([]byte, 0, usualSize*(1+len(books)))
	b = wire.Uint(append(b, stateVersion), len(books))
	for _, n := range books {
		m := &s.books.At(n).applied
		b = appendRules(wire.Bytes(b, s.books.At(n).id()), m.rules)
		b = wire.Uint(wire.Uint(wire.Uint(b, m.status), m.version), m.escrow)
		b = wire.Uint(wire.Uint(wire.Uint(b, m.position), m.entry), m.time)
	}
	return b
}

func appendHolding(encoded []byte, b *book, account *accountName, liability int64) []byte {
	return wire.Uint(wire.Bytes(wire.Bytes(encoded, b.id()), unpad(account[:])), liability)
}

// merge lays an encoded state over s.
func (s *state) merge(encoded []byte) error {
	r := wire.NewReader(encoded)
	if r.Uint() != stateVersion {
		r.Fail()
	}
	for n := r.Count(); n > 0 && r.Err() == nil; n-- {
		id := r.String()
		b := s.books.At(s.openBook(s.hashMarket(id), id))
		m := &b.applied
		m.rules = readRules(&r)
		m.status, m.version, m.escrow = Status(r.UintUpTo(uint64(Closed))), r.Uint(), readAmount(&r)
		m.position, m.entry, m.time = r.Uint(), r.Uint(), Micros(r.Uint())
		s.releaseIfClosed(b)
	}
	for r.Len() > 0 {
		id, account, liability := r.String(), accountOf(r.String()), readAmount(&r)
		if b := s.books.At(s.openBook(s.hashMarket(id), id)); b.applied.status != Closed {
			s.accountsOf(b)[account] = liability
		}
	}
	return r.Err()
}

func restoreState(seed uint64, states [][]byte) (state, error) {
	s := state{seed: seed, held: map[marketName]map[accountName]int64{}}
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
// depends on it. The seed is the index's.
func Fold(seed uint64, states [][]byte) ([]byte, error) {
	s, err := restoreState(seed, states)
	if err != nil {
		return nil, err
	}
	books := make([]uint64, s.books.Len())
	for i := range books {
		books[i] = uint64(i + 1)
	}
	folded := s.encodeBooks(books)
	for _, n := range books {
		b := s.books.At(n)
		for account, liability := range s.held[b.name] {
			folded = appendHolding(folded, b, &account, liability)
		}
	}
	return folded, nil
}
