package load

import (
	"iter"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// Trace is a schedule that was read from a trace.csv. It takes about 75 bytes a
// row, none of which the garbage collector has to scan.
type Trace struct {
	markets       []string
	blocks        []block
	length        time.Duration
	writes, reads int
}

// blockRows is how many rows are allocated at a time.
const blockRows = 1 << 16

type block struct {
	rows []packedRow
	text string // Each row's account and request id, one after another.
}

type packedRow struct {
	due               time.Duration
	bet               history.Bet
	market            uint32 // An index into Trace.markets, unless the row is a deposit or a withdrawal.
	op                history.Op
	via               history.Sites
	accountLen, idLen uint8
}

// MarketIDs lists every market that the trace names.
func (t *Trace) MarketIDs() []string { return t.markets }

// Length returns when the last row is due.
func (t *Trace) Length() time.Duration { return t.length }

func (t *Trace) validate() error { return nil } // Reading it did that.

func (t *Trace) rates() (writes, reads float64) {
	seconds := max(t.length.Seconds(), 1)
	return float64(t.writes) / seconds, float64(t.reads) / seconds
}

// rows deals the trace out like cards, except that all of a market's changes go to
// one part, because a reopen depends on the answers to the earlier ones.
func (t *Trace) rows(part, parts int) iter.Seq[row] {
	return func(yield func(row) bool) {
		dealt := 0
		for _, b := range t.blocks {
			text := b.text
			for _, p := range b.rows {
				account, id := text[:p.accountLen], text[p.accountLen:][:p.idLen]
				text = text[len(account)+len(id):]
				owner := dealt % parts
				if dealt++; p.op.Changes() {
					owner = int(p.market) % parts
				}
				if owner != part {
					continue
				}
				key := history.Key{Account: account, RequestID: id}
				r := row{Key: key, bet: p.bet, due: p.due, number: uint32(dealt), op: p.op, via: p.via}
				if p.op.Banks() {
					r.setAmount(p.bet.Stake)
				} else {
					r.Market = t.markets[p.market]
				}
				if p.op.Afterwards() {
					var betRequestID string
					betRequestID, r.RequestID = splitIDs(p.op, id)
					r.setAfterwards(betRequestID, p.bet.Stake)
				}
				if !yield(r) {
					return
				}
			}
		}
	}
}
