package service

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/replica"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// newCrowdRig has taken a debit of 1 for each of so many bets on a market in South.
func newCrowdRig(t *testing.T, debits int) *fundsRig {
	r := newFundsRig(t)
	r.call(cashier(schema.Deposit, "north.crowd", "crowd", int64(debits)))
	for n := range debits {
		debit := southDebit(fmt.Sprint("b", n), 1)
		debit.Account = "north.crowd"
		r.offer(debit)
	}
	r.work()
	return r
}

func TestACrowdOfLateDebitsIsLookedUpOnlyOnceItIsOld(t *testing.T) {
	const debits = 1000
	r := newCrowdRig(t, debits)
	r.wait(sweepAllAfter - sweepEvery/2)
	if asked := len(r.forSouth); asked == 0 || asked > int(sweepAllAfter/sweepEvery)*maxEarly {
		t.Errorf("%d of %d young debits were looked up", asked, debits)
	}
	r.wait(sweepEvery)
	r.want("lookups", len(r.forSouth), debits)
	r.southSays(recorded(schema.Accepted))
	r.want("open debits", r.service.ledger.Funds.CountTransfers(), 0)
}

func TestADebitWhoseMoneyIsWantedDoesNotWaitWithTheCrowd(t *testing.T) {
	r := newCrowdRig(t, 1000)
	r.call(southDebit("held", 80))
	r.want("a withdrawal", r.call(cashier(schema.Withdraw, ana, "w", 100)), "waits")
	r.wait(sweepEvery + replica.RenewEvery)
	r.want("it is looked up", slices.ContainsFunc(r.forSouth, func(c call.Call) bool { return c.Request.RequestID == "held" }), true)
}
