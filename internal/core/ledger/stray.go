package ledger

import "github.com/kestrel-odds/homeward/internal/core/schema"

// The index of build 2920495c could hide a closed market. Its owner then took the market for one that had no
// records, and began again at position 1. Those strays were acknowledged, and stay in the log for ever.
//
// A replica never could check them against a market that had left its memory, and a replay must get past them
// whatever it has in memory. So a market that is not resident may go back to an earlier position, and:
//
//   - The keys on both sides of a stray are found. A key with two records is answered with the older.
//   - A stray creation opens the market afresh, since the records after it rely on that.
//   - Any other stray leaves its market as it was. It moved no money.
//
// market.over gives the same result from rows. A replica that has no book for a market cannot tell a stray from a true first
// record. So unless the index's filters rule out an earlier row, the new book is doubtful, and answers nothing until a job has looked.

// DoubtThrough says that build 2920495c may have decided the entries up to one. A record that memory has of those may be
// its key's second, so it is an answer only if memory also shows that there is no earlier one. Later records need no such search.
func (l *Ledger) DoubtThrough(entry uint64) { l.doubtedThrough = entry }

// admit readies a market for a record that may be a stray, and reports whether to add the record to it.
func (m *market) admit(rec *stored) bool {
	if m.resident() || rec.IsOfHalt() {
		return true
	}
	stray := rec.Position <= m.position
	if rec.IsCreation() && rec.Outcome == schema.Accepted && (stray || m.status == schema.Closed) {
		*m = market{position: rec.Position - 1, first: m.first, entry: m.entry}
		return true
	}
	return !stray
}

// allowForStrays is for a book that may have been begun by a stray, and so lag behind its market. A record that
// goes on from a later position, or draws on an escrow, shows that the market has earlier rows.
func (b *book) allowForStrays(rec *stored) {
	m := &b.applied
	if b.complete() || m.status != 0 || rec.Position <= m.position {
		return
	}
	if rec.Position > m.position+1 || rec.Draws() {
		m.position, m.first = rec.Position-1, 0
	}
}
