package books

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// The charge of 2000 comes back after a debit, and before the deposits that paid for that.
func TestAReplayTellsAReversalsDebtByTheChargesSinceALoss(t *testing.T) {
	r, balance, position := newReplay(), int64(0), uint64(0)
	enter := func(kind schema.Kind, op schema.Op, gain int64, fromReversals bool) {
		t.Helper()
		balance, position = balance+gain, position+1
		r.add(&schema.Record{
			Key: schema.Key{Account: "north.ana", Tagged: kind}, Op: op, Outcome: schema.Accepted, Rebuilt: op == 0,
			Position: position, Amount: max(gain, -gain), Balance: balance,
		})
		if got := r.debtors["north.ana"].charged; got != fromReversals {
			t.Errorf("at a balance of %d, that the debt is from reversals is %v", balance, got)
		}
	}
	r.add(&schema.Record{Leap: 1})
	enter(schema.KindDebit, 0, -1000, false)
	enter(schema.KindCharge, 0, -2000, false)
	enter(schema.KindCashier, schema.Deposit, 999, false)
	enter(schema.KindCashier, schema.Deposit, 1, true)

	r.add(&schema.Record{Key: schema.ResumeFundsRequest(1, 1).Key})
	r.add(&schema.Record{Leap: 1})
	enter(schema.KindCashier, schema.Deposit, 2000, false)
	enter(schema.KindDebit, 0, -5, false)
}
