package ledger_test

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

func resentWithdrawal(id string, amount int64) schema.Request {
	req := cashier(schema.Withdraw, id, amount)
	req.Resent = true
	return req
}

func TestAResentWithdrawalOwesOnlyWhatWasTakenBackSinceTheLoss(t *testing.T) {
	r := newReplica()
	r.want(t, 0, cashier(schema.Deposit, "d", 700), 1)
	r.want(t, 0, chargeOf("before", 300), 1)
	r.want(t, schema.InsufficientFunds, resentWithdrawal("no-loss", 401), 1)

	r.Funds.SetReconciling(true)
	r.want(t, 0, chargeOf("since", 400), 1)
	r.Funds.SetReconciling(true)
	r.want(t, 0, setAccount("inquiry", schema.Frozen, 0), 1)
	r.want(t, schema.AccountFrozen, cashier(schema.Withdraw, "new", 1), 1)
	r.want(t, schema.InsufficientFunds, resentWithdrawal("too-much", 401), 1)
	if rec := r.want(t, 0, resentWithdrawal("lost", 399), 1); rec.Balance != -399 || !rec.Resent {
		t.Errorf("got %+v", rec)
	}
	r.want(t, schema.InsufficientFunds, resentWithdrawal("again", 2), 1)
	r.Funds.SetReconciling(false)
	r.want(t, schema.AccountFrozen, resentWithdrawal("late", 1), 1)
}

// The other region may answer a reversal before the account's owner has applied its charge.
func TestAResentWithdrawalCountsAChargeThatIsInFlight(t *testing.T) {
	r := newReplica()
	r.want(t, 0, cashier(schema.Deposit, "d", 400), 1)
	r.Funds.SetReconciling(true)
	d, charge, fits, tooMuch := r.BeginDraft(2), chargeOf("c", 400), resentWithdrawal("w", 400), resentWithdrawal("w", 401)
	d.Decide(&charge, 1)
	if got := [2]schema.Reason{ledger.HoldOf(d).WhyUnacceptable(&fits, 1), ledger.HoldOf(d).WhyUnacceptable(&tooMuch, 1)}; got != [2]schema.Reason{0, schema.InsufficientFunds} {
		t.Errorf("got the reasons %v", got)
	}
}

// The payout was first credited yesterday, and nothing that is left says so.
func TestAPayoutFromAnEarlierPeriodMakesNoRoomWhenItIsResent(t *testing.T) {
	known := knownissue.Open(t, "a-resent-payout-counts-in-a-later-period")
	r, yesterday, today := newReplica(), schema.Day+1, 2*schema.Day+1
	r.want(t, 0, setLimit("l", schema.LossLimit, schema.Daily, 100), yesterday)
	r.Funds.SetReconciling(true)
	credit := chargeOf("win", 2000)
	credit.Tagged, credit.BetRequestID = schema.KindPayoutCredit, ""
	r.want(t, 0, credit, today)
	if left := r.Funds.Limits(ana, func() schema.Micros { return today })[0].Left(); left != 100 {
		known.Miss(left == 2100, "the limit of 100 leaves %d", left)
	}
}
