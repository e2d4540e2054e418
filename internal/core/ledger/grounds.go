package ledger

import (
	"bytes"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/core/keyed"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// grounds is what an owner must know to decide a request, besides its market. It comes from the
// records in flight, or else from what the ledger has in memory, or else from a search.
type grounds struct {
	total int64    // Its account's, if market.needsTotal.
	bet   standing // Of the bet that a cancel or a release names, or of a reversal's payout.

	onHold     bool // The shard's funds are. See hold.go.
	fundedOnly bool // See Draft.SetFundedOnly.
}

// standing is what has become of a bet or a payout.
type standing struct {
	outcome   schema.Outcome // Zero if its key has no record.
	remaining int64          // Of its liability or its amount.
}

// standingOf combines a bet's or a payout's record, or a zero one, with what its releases or its reversal say.
func standingOf(bet *schema.Record, released reading) standing {
	if released.stated {
		return standing{schema.Accepted, released.value}
	}
	return standing{bet.Outcome, bet.Liability + bet.Amount}
}

// CanDecide reports whether memory has all that [Draft.Decide] needs for a request: its market, its account's
// total on a capped market, and the bet that it names, or that bet's debit. If not, use a [Search]. A true answer holds until the
// ledger next applies an entry, or is asked about another request.
func (l *Ledger) CanDecide(req *schema.Request) bool {
	if req.OnStatement() {
		if l.draft == nil {
			return false
		}
		_, known := l.draft.recallOrigin(req)
		return known
	}
	b := l.bookOf(req.Market)
	if b == nil || l.draft == nil {
		return false
	}
	_, ok := l.draft.grounds(b, req)
	return ok
}

func (d *Draft) grounds(b *book, req *schema.Request) (g grounds, ok bool) {
	ok = true
	if schema.OpTable[req.Op].NamesBet {
		g.bet, ok = d.standing(b, remainderOf(&req.Key, req.BetRequestID))
	}
	if ok && d.market(b).needsTotal(req.Op) {
		g.total, ok = d.total(b, totalOf(&req.Key))
	}
	return g, ok
}

func (d *Draft) total(b *book, t tally) (int64, bool) {
	l := d.ledger
	hash := l.group.hashTally(l.hasher, &t)
	if r := d.newest(&t, hash); r.stated || b.applied.status == 0 { // The market's creation may be in flight too.
		return r.value, true
	}
	if total, ok := b.totals.find(hash, t.Account); ok {
		return total, true
	}
	if total, ok := l.lastTotal.of(&t); ok {
		return total, true
	}
	r, ok := l.recall(0, b, &t)
	if ok {
		l.learnTotal(b, &t, r.value)
	}
	return r.value, ok
}

func (l *Ledger) learnTotal(b *book, t *tally, total int64) {
	l.lastTotal.set(t, total)
	if b.applied.live() && total != 0 {
		b.totals.set(l.hasher.hashTally(t), t.Account, total, l.totalsRoom)
	}
}

func (d *Draft) standing(b *book, t tally) (standing, bool) {
	l, key := d.ledger, schema.Key(t)
	if r := d.newest(&t, l.hasher.hashTally(&t)); r.stated {
		return standingOf(nil, r), true
	}
	hash := l.Hash(&key)
	if raw := d.find(l.key, hash); raw != nil {
		return standingOf(&d.decode(raw).Record, reading{}), true
	}
	if s, ok := l.lastBet.of(&t); ok {
		return s, true
	}
	return l.recallBet(0, b, &t, standing{})
}

// recallBet brings a bet's standing up to date, from what it was at a given entry, if memory can.
func (l *Ledger) recallBet(after uint64, b *book, t *tally, s standing) (standing, bool) {
	released, ok := l.recall(after, b, t)
	if !ok {
		return s, false
	}
	if released.stated {
		s = standingOf(nil, released)
	} else if key := schema.Key(*t); s.outcome == 0 {
		var bet schema.Record
		if _, p, _ := l.findAfter(after, b, &key, l.hasher.tag(l.hasher.hashBook(b), l.Hash(&key)), &bet); p == Unknown {
			return s, false
		}
		s = standingOf(&bet, released)
	}
	l.lastBet.set(t, s)
	return s, true
}

// newest returns what the newest record in flight that changes a tally states.
func (d *Draft) newest(t *tally, hash uint64) reading {
	for n := d.statements.Find(hash); n != 0; n = d.statements.Before(n) {
		if r := t.in(d.decode(*d.statements.At(n))); r.stated {
			return r
		}
	}
	return reading{}
}

// decode returns a record in flight, but for its epoch and times. It is good until the ledger next looks anything up.
func (d *Draft) decode(raw []byte) *stored {
	br := batchReader{raw: raw}
	_, err := br.decode(&d.ledger.found)
	invariant.Must(err)
	return &d.ledger.found
}

// inFlight holds records as their batches encode them, in the order of the log.
type inFlight = keyed.Queue[[]byte]

// memo holds what was last found out about one tally, as applied. Any Apply clears it.
type memo[T any] struct {
	id    []byte
	value T
}

func (m *memo[T]) set(t *tally, value T) { m.id, m.value = t.appendID(m.id[:0]), value }
func (m *memo[T]) clear()                { m.id = m.id[:0] }

func (m *memo[T]) of(t *tally) (T, bool) {
	var scratch [schema.MaxKeySize]byte
	return m.value, bytes.Equal(m.id, t.appendID(scratch[:0]))
}
