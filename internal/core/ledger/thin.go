package ledger

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// An index may thin its oldest part, since volumes have tables of their own keys. It then keeps only:
//
//   - The links of the markets that are resident at the end of that part.
//   - The links whose tags are lasting: those of deposits, withdrawals and changes of accounts, and statements' anchors.
//   - For each other market, a pointer: the span of entries in which its links have gone.
//   - That market's row, unless its few records all lie in that span, and can be added up again.
//
// So a name with no row and no pointer is unused, and a market with no pointer has all its links. That is why new
// markets, deposits and bets read no volume. volumes.go has the way to everything else.
//
// What is kept depends on no later entry. So a thin part is still right after the index has lost the rest.

// Thinning says what to keep of one part of an index. Any one goroutine may use it.
type Thinning struct {
	after                 uint64            // The entries up to here have been thinned before.
	wasResident, resident map[string]uint64 // Each one's first entry, at that entry and at the part's end.
	residentTags          map[Tag]bool
}

// NewThinning takes the states of every checkpoint up to the part's end. The first few end at the entry after which nothing has been thinned.
func NewThinning(salt, ignoredHashBits uint64, states []State, few int, after uint64) (*Thinning, error) {
	t := &Thinning{after: after, residentTags: map[Tag]bool{}}
	var err error
	if t.wasResident, err = residentAfter(states[:few]); err != nil {
		return nil, err
	}
	t.resident, err = residentAfter(states)
	for id := range t.resident {
		t.residentTags[Tag(hasher{salt, ignoredHashBits}.hashMarket(id)).Market()] = true
	}
	return t, err
}

func residentAfter(states []State) (map[string]uint64, error) {
	saved, err := readWithoutAccounts(states)
	ids := make(map[string]uint64, len(saved.markets))
	for _, listed := range saved.markets {
		s := listed.decode()
		ids[s.id] = s.first
	}
	return ids, err
}

// KeepsLink goes by the markets that stay, and never by those that go. Many markets may share their part of a tag.
func (t *Thinning) KeepsLink(tag Tag) bool { return tag >= lastingTags || t.residentTags[tag.Market()] }

// maxRecordsWithoutRow trades the disk against the reads that bring an old market back. A row takes about 64 bytes.
const maxRecordsWithoutRow = 48

// Row takes the fold of a market's rows, of which the newest has not been thinned before. If it returns a
// pointer, the index must keep that for ever, as a row with the same hash and the id PointerID.
func (t *Thinning) Row(id string, value []byte) (keep bool, pointerValue []byte, _ error) {
	if strings.ContainsRune(id, tallySeparator) {
		return false, nil, nil
	}
	m, err := decodeRow(value)
	first, resident := t.resident[id]
	// A market that a stray has opened again may not know of its earlier records. Its next pointer would then leave them out.
	if resident && first <= cmp.Or(m.first, m.entry) {
		return true, nil, err
	}
	p := pointer{Span: Span{max(m.first, t.after+1), m.entry}}
	if _, was := t.wasResident[id]; was {
		p.First = max(m.first, 1) // Its earlier links were kept, and may now go.
	}
	p.isRow = !resident && m.first > t.after && m.position <= maxRecordsWithoutRow
	return !p.isRow, p.encode(), err
}

// PointerID is the id of no market. Rows with it are never folded.
const PointerID = ""

// pointer says where a market's links have gone. It does not say which of the markets with one hash it is for.
//
//	pointer = first (last-first)<<1|is-row
type pointer struct {
	Span
	isRow bool // The market's row has gone too. The span is then exactly that of its records, from the first.
}

func (p pointer) encode() []byte {
	return wire.Uint(wire.Uint(nil, p.First), (p.Last-p.First)<<1|uint64(wire.Flag(p.isRow, 1)))
}

func decodePointer(value []byte) (pointer, error) {
	r := wire.NewReader(value)
	first, rest := r.Uint(), r.Uint()
	if err := r.Close(); err != nil {
		return pointer{}, fmt.Errorf("%w: reading a pointer: %w", ErrBadIndex, err)
	}
	return pointer{Span{first, first + rest>>1}, rest&1 != 0}, nil
}

// Horizon describes the end of an index's thin part. It never changes.
type Horizon struct {
	last uint64
	// The rest is as in transfers.
	closedUpTo, creditedUpTo stamps
	open                     map[schema.Key]bool
}

// NewHorizon takes the last entry that is thinned, and the state of a checkpoint there.
func NewHorizon(last uint64, state State) (Horizon, error) {
	saved, err := readWithoutAccounts([]State{state})
	if err != nil || len(saved.accounts) == 0 {
		return Horizon{last: last}, err
	}
	f := newFunds(0, nil)
	err = f.loadSummary(saved.summary)
	h := Horizon{last, f.transfers.closedUpTo, f.transfers.creditedUpTo, map[schema.Key]bool{}}
	for _, t := range f.Transfers() {
		h.open[t.Key] = true
	}
	return h, err
}

// thinned returns the entries whose links may have gone. h may be nil.
func (h *Horizon) thinned() Span {
	if h == nil {
		return Span{}
	}
	return Span{1, h.last}
}
