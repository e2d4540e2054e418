package ledger_test

import (
	"encoding/hex"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/schema"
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

// roomLeft returns what is left of the loss limits, by period.
func (r *replica) roomLeft(now schema.Micros) (left [3]int64) {
	for _, l := range r.Funds.Limits(ana, func() schema.Micros { return now }) {
		left[l.Period-schema.Daily] = l.Left()
	}
	return left
}

func withLossLimits(t *testing.T, now schema.Micros) *replica {
	r := newReplica()
	r.want(t, 0, setLimit("d", schema.LossLimit, schema.Daily, 100), now)
	r.want(t, 0, setLimit("w", schema.LossLimit, schema.Weekly, 100), now)
	r.want(t, 0, setLimit("m", schema.LossLimit, schema.Monthly, 100), now)
	return r
}

func TestAPayoutFromAnEarlierPeriodMakesNoRoomWhenItIsResent(t *testing.T) {
	wednesday := at("2027-03-31 12:00:00")
	for _, c := range []struct {
		lost, back schema.Micros
		left       [3]int64
	}{
		{wednesday, wednesday + 1, [3]int64{2100, 2100, 2100}},
		{wednesday - schema.Day, wednesday, [3]int64{100, 2100, 2100}},
		{wednesday - 3*schema.Day, wednesday, [3]int64{100, 100, 2100}},
		{wednesday, wednesday + schema.Day, [3]int64{100, 2100, 100}},
	} {
		r := withLossLimits(t, c.lost)
		r.Funds.SetReconciling(true)
		r.want(t, 0, setLimit("cut", schema.LossLimit, schema.Weekly, 100), c.back)
		r.Funds.SetReconciling(true) // A second loss during the hold does not hide when the first was.
		r.credit(t, ledger.Safeguards{}, "win", "", 2000, c.back)
		r.credit(t, ledger.Safeguards{}, "wrong", "", 500, c.back)
		r.want(t, 0, chargeOf("reversal", 500), c.back)
		if left := r.roomLeft(c.back); left != c.left {
			t.Errorf("after %d days, limits of 100 leave %v, want %v", (c.back-c.lost)/schema.Day, left, c.left)
		}
		r.Funds.SetReconciling(false)
		r.credit(t, ledger.Safeguards{}, "new", "", 7, c.back)
		r.wantLeft(t, c.left[0]+7, c.back)
	}
}

func TestAPayoutThatComesBackMakesNoRoomUnderALimitFromAfterTheLoss(t *testing.T) {
	r, now := newReplica(), at("2027-03-31 12:00:00")
	r.want(t, 0, setLimit("m", schema.LossLimit, schema.Monthly, 100), now)
	r.Funds.SetReconciling(true)
	r.want(t, 0, setLimit("d", schema.LossLimit, schema.Daily, 100), now)
	r.credit(t, ledger.Safeguards{}, "applied", "", 2000, now)

	d, limit, win := r.BeginDraft(2), setLimit("w", schema.LossLimit, schema.Weekly, 100), chargeOf("in-flight", 300)
	win.Tagged, win.BetRequestID = schema.KindPayoutCredit, ""
	d.Decide(&limit, now)
	d.Decide(&win, now)
	if err := r.apply(d.Seal(nil)); err != nil {
		t.Fatal(err)
	}
	if left := r.roomLeft(now); left != [3]int64{100, 100, 2400} {
		t.Errorf("limits of 100 leave %v", left)
	}
}

// A replica of protocol 14 counts every payout, and the upgrade may come before the hold ends.
func TestAReversalCountsWhereverItsPayoutDid(t *testing.T) {
	now := at("2027-03-31 12:00:00")
	r := newReplica()
	r.want(t, 0, setLimit("m", schema.LossLimit, schema.Monthly, 100), now-40*schema.Day)
	r.Funds.SetReconciling(true)
	r.want(t, 0, setLimit("w", schema.LossLimit, schema.Weekly, 100), now)
	r.credit(t, ledger.Safeguards{Before15: true}, "p", "", 2000, now)
	r.want(t, 0, setLimit("d", schema.LossLimit, schema.Daily, 100), now)
	r.credit(t, ledger.Safeguards{}, "q", "", 300, now)
	for payout, amount := range map[string]int64{"p": 2000, "q": 300} {
		d, charge := r.BeginDraft(2), chargeOf("reverse-"+payout, amount)
		charge.BetRequestID = payout
		if _, err := ledgertest.Prepare(r.Ledger, &charge); err != nil {
			t.Fatal(err)
		}
		d.Decide(&charge, now)
		if err := r.apply(d.Seal(nil)); err != nil {
			t.Fatal(err)
		}
	}
	if left := r.roomLeft(now); left != [3]int64{100, 100, 100} {
		t.Errorf("limits of 100 leave %v", left)
	}
}

// Logs are kept for ever, and a replica of protocol 14 counts every payout.
func TestOnlyFormat9LeavesAPayoutOutOfACount(t *testing.T) {
	r := withLossLimits(t, 1)
	r.Funds.SetReconciling(true)
	r.credit(t, ledger.Safeguards{}, "p", "", 5, schema.Day)
	if got, want := hex.EncodeToString(r.log[len(r.log)-1]), "0980c0ddeec1022509736f7574682e616e614c0b6e6f7274682e66696e616c01700104000a8020010205800401"; got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
	r.credit(t, ledger.Safeguards{Before15: true}, "q", "", 5, schema.Day)
	if format := r.log[len(r.log)-1][0]; format > 8 {
		t.Errorf("a replica of protocol 14 cannot read format %d", format)
	}
}
