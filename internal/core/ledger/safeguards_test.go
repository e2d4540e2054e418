package ledger_test

import (
	"encoding/hex"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// settle closes an open debit as if its bet had been accepted.
func (r *replica) settle(t *testing.T, debit schema.Request, now schema.Micros) {
	d := r.BeginDraft(2)
	d.Close(&debit.Key, schema.Verdict{Outcome: schema.Accepted, Stamp: northAt(1)}, now)
	if err := r.apply(d.Seal(nil)); err != nil {
		t.Fatal(err)
	}
}

func (r *replica) stake(t *testing.T, id string, amount int64, now schema.Micros) {
	t.Helper()
	r.want(t, 0, debit(id, amount, 9), now)
	r.settle(t, debit(id, amount, 9), now)
}

// credit gives back part of a bet, or with no bet pays a win.
func (r *replica) credit(t *testing.T, s ledger.Safeguards, id, bet string, amount int64, now schema.Micros) {
	t.Helper()
	req := schema.Request{Op: schema.Credit, Key: anas(id).As(schema.KindPayoutCredit), Amount: amount, Heard: schema.Verdict{Outcome: schema.Accepted, Stamp: northAt(2)}}
	if bet != "" {
		req.Tagged, req.BetRequestID, req.ReleaseCause = schema.KindReleaseCredit, bet, schema.Cancelled
	}
	d := r.BeginDraft(2)
	d.SetSafeguards(s)
	if _, err := ledgertest.Prepare(r.Ledger, &req); err != nil {
		t.Fatal(err)
	}
	d.Decide(&req, now)
	if err := r.apply(d.Seal(nil)); err != nil {
		t.Fatal(err)
	}
}

func (r *replica) wantLeft(t *testing.T, want int64, now schema.Micros) {
	t.Helper()
	if got := r.Funds.Limits(ana, func() schema.Micros { return now }); got[0].Left() != want {
		t.Errorf("%+v leaves %d, and should leave %d", got[0], got[0].Left(), want)
	}
}

func TestAStakeThatMayBeRefundedMakesNoDebt(t *testing.T) {
	for _, c := range []struct {
		req                    schema.Request
		ifRefunded, ifAccepted schema.Reason
	}{
		{cashier(schema.Withdraw, "small", 100), 0, schema.AccountFrozen},
		{debit("small", 100, 9), 0, schema.AccountFrozen},
		{cashier(schema.Withdraw, "large", 1001), schema.InsufficientFunds, schema.AccountFrozen},
		{cashier(schema.Deposit, "limited", 100), schema.AccountLimit, 0},
	} {
		for _, refunded := range []bool{true, false} {
			r, held := newReplica(), debit("held", 1400, 0)
			r.want(t, 0, cashier(schema.Deposit, "own", 1500), 1)
			r.want(t, 0, setLimit("l", schema.DepositLimit, schema.Daily, 0), 1)
			r.want(t, 0, held, 1)
			r.want(t, 0, chargeOf("c", 500), 1)
			if !r.BeginDraft(2).MustWait(&c.req) {
				t.Errorf("%s would be judged by a debt that may be false", c.req.RequestID)
			}
			want, end := c.ifRefunded, r.refund
			if !refunded {
				want, end = c.ifAccepted, r.settle
			}
			if end(t, held, 1); r.BeginDraft(2).MustWait(&c.req) {
				t.Errorf("%s waits with nothing held", c.req.RequestID)
			}
			r.want(t, want, c.req, 1)
		}
	}
}

func TestADebtThatNoRefundCanEndHoldsNothingUp(t *testing.T) {
	r := newReplica()
	r.want(t, 0, cashier(schema.Deposit, "own", 100), 1)
	r.want(t, 0, debit("held", 100, 0), 1)
	r.want(t, 0, chargeOf("c", 500), 1)
	r.want(t, 0, setAccount("self", schema.Excluded, 0), 1)
	for amount, waits := range map[int64]bool{400: false, 401: true, 500: true, 501: false} {
		if deposit := cashier(schema.Deposit, "d", amount); r.BeginDraft(2).MustWait(&deposit) != waits {
			t.Errorf("a deposit of %d should wait: %t", amount, waits)
		}
	}
	if withdrawal := cashier(schema.Withdraw, "w", 1); r.BeginDraft(2).MustWait(&withdrawal) {
		t.Error("a debtor's withdrawal waits")
	}
}

func TestALossLimitOfZeroAllowsNothing(t *testing.T) {
	r := newReplica()
	r.want(t, 0, cashier(schema.Deposit, "d", 10_000), 1)
	r.stake(t, "unmatched", 5000, 1)
	r.want(t, 0, setLimit("l", schema.LossLimit, schema.Monthly, 0), 1)
	r.credit(t, ledger.Safeguards{}, "cancelled", "unmatched", 5000, 1)
	r.credit(t, ledger.Safeguards{}, "win", "", 700, 1)
	r.wantLeft(t, 0, 1)
	r.want(t, schema.AccountLimit, debit("new", 1, 9), 1)
}

func TestAReleaseGivesRoomOnlyToTheCountThatHadItsDebit(t *testing.T) {
	r, eve, next := newReplica(), at("2027-03-12 12:00:00"), at("2027-03-13 12:00:00")
	r.want(t, 0, cashier(schema.Deposit, "d", 10_000), eve)
	r.stake(t, "older", 5000, eve)
	r.want(t, 0, setLimit("l", schema.LossLimit, schema.Daily, 100), eve)
	r.stake(t, "yesterdays", 100, eve)
	r.credit(t, ledger.Safeguards{}, "r1", "older", 100, eve)
	r.wantLeft(t, 0, eve)
	r.credit(t, ledger.Safeguards{}, "r2", "yesterdays", 30, eve)
	r.wantLeft(t, 30, eve)
	r.credit(t, ledger.Safeguards{}, "r3", "yesterdays", 70, next)
	r.wantLeft(t, 100, next)
	if format := r.log[len(r.log)-1][0]; format != 9 {
		t.Errorf("a replica of protocol 14 would take a batch of format %d, and count it differently", format)
	}

	// Such a replica counts every release, so the others must too while one may be about.
	r.credit(t, ledger.Safeguards{Before15: true}, "r4", "older", 100, next)
	r.wantLeft(t, 200, next)
	if format := r.log[len(r.log)-1][0]; format > 8 {
		t.Errorf("a replica of protocol 14 cannot read format %d", format)
	}
}

// undo takes back the credit of a release, as if a loss had left its market with a rejection.
func (r *replica) undo(t *testing.T, id string, now schema.Micros) {
	t.Helper()
	d, req := r.BeginDraft(2), (&schema.Record{Key: anas(id).As(schema.KindRelease), Outcome: schema.Rejected}).Offer(northAt(3))
	s := r.Search(&req)
	s.Run()
	newest, _, _, err := r.Conclude(s)
	if err == nil {
		d.Agree(&req, &newest, now, func() bool { return true })
		err = r.apply(d.Seal(nil))
	}
	if err != nil {
		t.Fatal(err)
	}
}

func withTwoReleases(t *testing.T) *replica {
	r := newReplica()
	r.want(t, 0, cashier(schema.Deposit, "d", 10_000), 1)
	r.stake(t, "older", 5000, 1)
	r.want(t, 0, setLimit("l", schema.LossLimit, schema.Daily, 100), 1)
	r.stake(t, "counted", 40, 1)
	r.credit(t, ledger.Safeguards{}, "r1", "older", 50, 1)
	r.credit(t, ledger.Safeguards{}, "r2", "counted", 30, 1)
	return r
}

func TestUndoingAReleaseTakesOnlyTheRoomThatItGave(t *testing.T) {
	r := withTwoReleases(t)
	r.wantLeft(t, 90, 1)
	r.undo(t, "r1", 1)
	r.wantLeft(t, 90, 1)
	r.undo(t, "r2", 1)
	r.wantLeft(t, 60, 1)
	if got := r.Funds.Account(ana).Balance; got != 10_000-5040 {
		t.Errorf("the balance is %d", got)
	}
}

// Logs are kept for ever. If this test fails, add a format instead of changing it.
func TestBatchFormat9IsFixed(t *testing.T) {
	r := withTwoReleases(t)
	r.undo(t, "r1", 1)
	for i, want := range []string{
		"09012d09736f7574682e616e614b0b6e6f7274682e66696e616c027231010500a44e80200102056f6c64657204322002",
		"09012f09736f7574682e616e614b0b6e6f7274682e66696e616c027232010600e04e8020010207636f756e746564041e2004",
		"09012609736f7574682e616e614d0b6e6f7274682e66696e616c027231010700fc4d80200103323002",
	} {
		if got := hex.EncodeToString(r.log[len(r.log)-3+i]); got != want {
			t.Errorf("got  %s\nwant %s", got, want)
		}
	}
}

func TestACutAfterARiseHasComeDueNeedsNoClock(t *testing.T) {
	r, monday := newReplica(), at("2027-03-01 12:00:00")
	r.want(t, 0, setLimit("first", schema.StakeLimit, schema.Daily, 100), monday)
	due := r.want(t, 0, setLimit("rise", schema.StakeLimit, schema.Daily, 1000), monday).Until
	guard, between := ledger.GuardOf(r.BeginDraft(2)), setLimit("between", schema.StakeLimit, schema.Daily, 500)
	if before, after := guard.ClockFor(&between, due-1), guard.ClockFor(&between, due); before != ledger.CheckedClock || after != ledger.AnyClock {
		t.Errorf("it needs clock %d while the rise waits, and %d once that is due", before, after)
	}
	if rec := r.want(t, 0, between, due); rec.Until != 0 {
		t.Errorf("got %+v", rec)
	}
}
