package ledger

import "github.com/kestrel-odds/homeward/internal/core/keyed"

// totals is the accounts' totals on one live, capped market, as applied. Every replica keeps it up to date
// from the records, which state them. So neither an owner nor its successor reads the disk for a bet.
//
// It is only a cache of those tallies. It starts again when it has outgrown its room, and
// an account that has bet before then costs one search. After a restart, a Recount fills it.
type totals struct {
	byAccount *keyed.Amounts // Nil while it has none.
	// whole is set while it has every account that the market has had, so that any other has nothing.
	whole bool
	// recounting is set while it has every account that has changed since where the Recount has got to.
	recounting bool
}

func (ts *totals) find(hash uint64, account string) (total int64, known bool) {
	if ts.byAccount != nil {
		total, known = ts.byAccount.Get(hash, account)
	}
	return total, known || ts.whole
}

// set keeps a total if it can. A table may be as large as the room that it leaves, so
// a market that is flooded with new accounts takes half at most.
func (ts *totals) set(hash uint64, account string, total int64, room Room) {
	if ts.byAccount == nil {
		ts.byAccount = new(keyed.Amounts)
	}
	before := ts.byAccount.Bytes()
	ts.byAccount.Set(hash, account, total)
	if size := ts.byAccount.Bytes(); size != before {
		if left := room.Add(int64(before - size)); int64(size) > min(left, keyed.MaxAmountsBytes) {
			ts.drop(room)
		}
	}
}

func (ts *totals) drop(room Room) {
	if ts.byAccount != nil {
		room.Add(int64(ts.byAccount.Bytes()))
	}
	*ts = totals{}
}
