package ledger

import (
	"iter"

	"github.com/google/btree"
)

// Debt is money that an account has spent, and that a salvage or a restore lost, or a reversal took back.
type Debt struct {
	Account       string
	Amount        int64
	FromReversals bool // Nothing of it was lost.
}

// Debts holds debts in the order of their accounts' names. The zero value has none.
//
// One correction can leave millions. So a copy costs nothing, and a page of it only as much as the page has.
type Debts struct{ tree *btree.BTreeG[Debt] }

// Set notes an account's debt, or with an amount of zero that it has none. It keeps the name.
func (ds *Debts) Set(d Debt) {
	const degree = 32
	if ds.tree == nil {
		ds.tree = btree.NewG(degree, func(a, b Debt) bool { return a.Account < b.Account })
	}
	if d.Amount == 0 {
		ds.tree.Delete(d)
	} else {
		ds.tree.ReplaceOrInsert(d)
	}
}

// After yields the debts of the accounts whose names follow one.
func (ds Debts) After(name string) iter.Seq[Debt] {
	return func(yield func(Debt) bool) {
		if ds.tree != nil {
			ds.tree.AscendGreaterOrEqual(Debt{Account: name + "\x00"}, yield)
		}
	}
}

// snapshot returns a copy that another goroutine may read while the original goes on changing.
func (ds Debts) snapshot() Debts {
	if ds.tree == nil || ds.tree.Len() == 0 {
		return Debts{}
	}
	return Debts{ds.tree.Clone()}
}

// noteDebt is called once an account has changed from what it was before.
func (as *accounts) noteDebt(before *account, s *accountSlot) {
	if before.balance < 0 || s.balance < 0 {
		as.debtors += s.asDebtor() - before.asDebtor()
		as.debts.Set(Debt{s.id(), max(-s.balance, 0), s.charged})
	}
}
