package schema

import (
	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/base/wire"
)

// Flows sums up one shard's halves of its transfers with another, or with itself. When no transfer is open, they equal
// the Mirror of the other's. So two shards can tell whether either has lost a record, without reading their logs.
type Flows struct {
	Stakes  Flow // Bets accepted from the other's accounts.
	Debits  Flow // Debits for the other's markets, less refunds.
	Draws   Flow // Releases, payouts and reversals accepted for the other's accounts.
	Credits Flow // Credits and charges from the other's markets.
}

// Flow sums up a set of transfers. All three numbers wrap around.
type Flow struct{ Count, Sum, Hash uint64 }

// Mirror returns what the other shard should have.
func (f Flows) Mirror() Flows {
	return Flows{Stakes: f.Debits, Debits: f.Stakes, Draws: f.Credits, Credits: f.Draws}
}

// IsHalf reports whether the record moved money to or from the shard in its Needs.
func (r *Record) IsHalf() bool {
	return r.Outcome == Accepted && r.Tagged != KindCashier && r.MovesFunds()
}

// Add takes in a record that IsHalf.
func (f *Flows) Add(rec *Record) {
	one := FlowOf(rec)
	if rec.Undoes() {
		one = Flow{-one.Count, -one.Sum, -one.Hash}
	}
	f.Of(rec.Kind()).add(one)
}

// Of returns the flow in which a half of some kind counts.
func (f *Flows) Of(kind Kind) *Flow {
	switch kind {
	case KindBet:
		return &f.Stakes
	case KindDebit, KindRefund:
		return &f.Debits
	case KindRelease, KindPayout, KindReversal:
		return &f.Draws
	}
	return &f.Credits
}

// FlowOf returns the flow of one transfer, which is the same for either half. Checkpoints depend on its hash.
func FlowOf(rec *Record) Flow {
	key, amount := rec.Key, uint64(rec.Amount+rec.Liability)
	if key.OnStatement() {
		key = key.Mirror()
	}
	if key.Tagged == KindReversal { // It goes against its flow.
		amount = -amount
	}
	var scratch [2 * MaxKeySize]byte
	return Flow{1, amount, xxh3.Hash(wire.Uint(AppendKey(scratch[:0], &key), amount))}
}

func (f *Flow) add(g Flow) { *f = Flow{f.Count + g.Count, f.Sum + g.Sum, f.Hash + g.Hash} }

func (f *Flows) each() [4]*Flow { return [...]*Flow{&f.Stakes, &f.Debits, &f.Draws, &f.Credits} }

func (f *Flows) Append(b []byte) []byte {
	for _, one := range f.each() {
		b = wire.Uint(wire.Uint(wire.Uint(b, one.Count), one.Sum), one.Hash)
	}
	return b
}

func (f *Flows) Read(r *wire.Reader) {
	for _, one := range f.each() {
		*one = Flow{r.Uint(), r.Uint(), r.Uint()}
	}
}
