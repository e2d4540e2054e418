package ledger

import (
	"strings"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// TakenBack sums up, for each account, what has been taken from it without its asking, from an Opening to the end of its hold.
// Those entries come back in any order, so only their sum says what a debt is from, and what a lost withdrawal may owe.
type TakenBack map[string]takings

// takings are an account's charges, and the credits that reconciling has undone. Each stops at mostUsed.
type takings struct{ charged, undone int64 }

func (t takings) after(rec *schema.Record) takings {
	switch {
	case rec.Tagged == schema.KindCharge:
		t.charged += min(rec.Amount, mostUsed-t.charged)
	case rec.Tagged == schema.KindChargeUndone:
		t.charged -= min(rec.Amount, t.charged)
	case rec.UndoesCredit():
		t.undone += min(rec.Amount, mostUsed-t.undone)
	}
	return t
}

// Add takes in an entry of that time, and reports whether it leaves a debt that the charges explain in full.
// It is then no sign of lost money, whatever schema.Record.LeavesCharged has made of the order.
func (tb *TakenBack) Add(rec *schema.Record) (explained bool) {
	before := (*tb)[rec.Account]
	now := before.after(rec)
	if now != before {
		tb.set(rec.Account, now)
	}
	return rec.Balance < 0 && rec.Balance >= -now.charged
}

func (tb *TakenBack) set(account string, t takings) {
	if *tb == nil {
		*tb = TakenBack{}
	}
	(*tb)[strings.Clone(account)] = t
}
