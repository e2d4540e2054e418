package ledger_test

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

func at(text string) schema.Micros {
	t, err := time.Parse(time.DateTime, text)
	if err != nil {
		panic(err)
	}
	return schema.Micros(t.UnixMicro())
}

func setLimit(id string, kind schema.LimitKind, period schema.LimitPeriod, amount int64) schema.Request {
	req := cashier(schema.SetAccountLimit, id, amount)
	if req.LimitKind, req.LimitPeriod, req.Lifts = kind, period, amount == schema.NoLimit; req.Lifts {
		req.Amount = 0
	}
	return req
}

func (r *replica) want(t *testing.T, reason schema.Reason, req schema.Request, now schema.Micros) schema.Record {
	t.Helper()
	rec := r.decide(t, req, now)
	if rec.Reason != reason {
		t.Fatalf("%s has reason %d, and should have %d", req.RequestID, rec.Reason, reason)
	}
	return rec
}

// refund closes an open debit as if its bet had been rejected.
func (r *replica) refund(t *testing.T, debit schema.Request, now schema.Micros) {
	d := r.BeginDraft(2)
	d.Close(&debit.Key, schema.Verdict{Outcome: schema.Rejected, Reason: schema.MarketClosed, Stamp: northAt(1)}, now)
	if err := r.apply(d.Seal(nil)); err != nil {
		t.Fatal(err)
	}
}

func TestEachPeriodEndsByTheCalendar(t *testing.T) {
	for _, c := range []struct {
		period   schema.LimitPeriod
		from, to string
	}{
		{schema.Daily, "2027-03-12 00:00:00", "2027-03-13 00:00:00"},
		{schema.Weekly, "2026-12-28 00:00:00", "2027-01-04 00:00:00"},
		{schema.Monthly, "2028-02-01 00:00:00", "2028-03-01 00:00:00"},
		{schema.Monthly, "2027-12-31 23:00:00", "2028-01-01 00:00:00"},
	} {
		r := newReplica()
		r.want(t, 0, setLimit("l", schema.DepositLimit, c.period, 100), at(c.from))
		r.want(t, 0, cashier(schema.Deposit, "all", 100), at(c.from))
		r.want(t, 0, cashier(schema.Withdraw, "out", 100), at(c.from))
		r.want(t, schema.AccountLimit, cashier(schema.Deposit, "late", 1), at(c.to)-1)
		r.want(t, 0, cashier(schema.Deposit, "next", 100), at(c.to))
		r.want(t, schema.AccountLimit, cashier(schema.Deposit, "clock-steps-back", 1), at(c.to)-1)
	}
}

func TestARefundGivesRoomOnlyToTheCountThatHadItsDebit(t *testing.T) {
	r, eve, next := newReplica(), at("2027-03-12 23:59:59"), at("2027-03-13 00:00:00")
	r.want(t, 0, cashier(schema.Deposit, "d", 1000), eve)
	uncounted, yesterdays, todays := debit("uncounted", 50, 0), debit("yesterdays", 60, 0), debit("todays", 100, 0)
	r.want(t, 0, uncounted, eve)
	r.want(t, 0, setLimit("l", schema.StakeLimit, schema.Daily, 100), eve)
	r.want(t, 0, yesterdays, eve)
	r.refund(t, uncounted, eve)
	if got := r.Funds.Limits(ana, func() schema.Micros { return eve }); got[0].Left() != 40 {
		t.Errorf("got %+v", got)
	}
	r.want(t, 0, todays, next)
	r.refund(t, yesterdays, next)
	more := debit("more", 1, 1)
	if !r.BeginDraft(2).MustWait(&more) {
		t.Error("a bet is judged while the debit that fills its limit may yet be refunded")
	}
	r.refund(t, todays, next)
	r.want(t, 0, debit("again", 100, 1), next)
}

func TestARiseWaitsAndACutCancelsIt(t *testing.T) {
	r, monday, day := newReplica(), at("2027-03-01 12:00:00"), schema.Day
	change := func(id string, amount int64, now schema.Micros) schema.Micros {
		return r.want(t, 0, setLimit(id, schema.DepositLimit, schema.Monthly, amount), now).Until
	}
	waits := []schema.Micros{change("first", 100, monday), change("rise", 500, monday), change("cut", 90, monday+1)}
	if !slices.Equal(waits, []schema.Micros{0, monday + day, 0}) {
		t.Errorf("they apply from %d", waits)
	}
	r.want(t, schema.AccountLimit, cashier(schema.Deposit, "a", 91), monday+2*day)
	change("lift", schema.NoLimit, monday+2*day)
	r.want(t, schema.AccountLimit, cashier(schema.Deposit, "b", 91), monday+3*day-1)
	r.want(t, 0, cashier(schema.Deposit, "c", 1000), monday+3*day)
	change("again", 1000, monday+3*day)
	r.want(t, schema.AccountLimit, cashier(schema.Deposit, "d", 1), monday+3*day)
}

func TestNobodyEndsAnExclusionBeforeItsTime(t *testing.T) {
	r, now, until := newReplica(), at("2027-03-01 12:00:00"), at("2027-09-01 00:00:00")
	r.want(t, 0, cashier(schema.Deposit, "by-a-fast-clock", 5), until+1)
	exclusion := setAccount("self", schema.Excluded, 0)
	exclusion.Until = until
	version := r.want(t, 0, exclusion, now).Version
	r.want(t, schema.AccountFrozen, setAccount("soon", schema.Open, version), until-1)

	for i := range schema.MaxStops { // Its stop is merged with others.
		r.want(t, 0, setAccount(fmt.Sprint("more", i), schema.Excluded, 0), now)
	}
	freeze := r.want(t, 0, setAccount("inquiry", schema.Frozen, 0), now)
	r.want(t, schema.AccountFrozen, cashier(schema.Deposit, "behind-a-freeze", 5), now)
	version = freeze.Version
	for i := range schema.MaxStops - 1 {
		version = r.want(t, 0, setAccount(fmt.Sprint("reopen", i), schema.Open, version), now).Version
	}
	r.want(t, schema.AccountFrozen, setAccount("merged", schema.Open, version), until-1)
	if rec := r.want(t, 0, setAccount("in-time", schema.Open, version), until); rec.Status != schema.Open {
		t.Errorf("got %+v", rec)
	}
}

func TestAnExcludedCustomerMayDepositUnderProtocol13(t *testing.T) {
	r := newReplica()
	r.decide(t, setAccount("self", schema.Excluded, 0), 1)
	d, deposit := r.BeginDraft(2), cashier(schema.Deposit, "d", 5)
	d.SetSafeguards(ledger.Safeguards{ExcludedMayDeposit: true})
	d.Decide(&deposit, 1)
	if err := r.apply(d.Seal(nil)); err != nil || r.Funds.Account(ana).Balance != 5 {
		t.Errorf("got %+v and %v", r.Funds.Account(ana), err)
	}
}

// Logs are kept for ever. If this test fails, add a format instead of changing it.
func TestTheFormatOfLimitsIsFixed(t *testing.T) {
	const want = "994b034dc892d705d2b4ab0857837000aaec854808173b7fc7aee89ac5fb6022"
	r, resent, exclusion := newReplica(), cashier(schema.Deposit, "resent", 50), setAccount("self", schema.Excluded, 0)
	resent.Resent, exclusion.Until = true, 99
	r.Funds.SetReconciling(true)
	for _, req := range []schema.Request{
		setLimit("a", schema.DepositLimit, schema.Weekly, 10), setLimit("b", schema.DepositLimit, schema.Weekly, schema.NoLimit),
		cashier(schema.Deposit, "over", 11), resent, debit("refunded", 5, 0), exclusion,
	} {
		r.decide(t, req, 1)
	}
	r.refund(t, debit("refunded", 5, 0), 1)
	sum := sha256.New()
	for _, batch := range r.log {
		sum.Write(batch)
	}
	if got := fmt.Sprintf("%x", sum.Sum(nil)); got != want {
		t.Errorf("got %s for %x", got, r.log)
	}
}

// chargeOf takes back a payout's credit.
func chargeOf(id string, amount int64) schema.Request {
	return schema.Request{
		Op: schema.Credit, Key: anas(id).As(schema.KindCharge), BetRequestID: "p", Amount: amount,
		Heard: schema.Verdict{Outcome: schema.Accepted, Stamp: northAt(1)},
	}
}

func TestADebtCanAlwaysBePaidAndNoMore(t *testing.T) {
	r := newReplica()
	r.want(t, 0, setLimit("l", schema.DepositLimit, schema.Daily, 0), 1)
	r.want(t, 0, chargeOf("c", 500), 1)
	r.want(t, schema.AccountLimit, cashier(schema.Deposit, "more", 501), 1)
	r.want(t, 0, cashier(schema.Deposit, "part", 200), 1)
	r.want(t, 0, setAccount("self", schema.Excluded, 0), 1)
	r.want(t, 0, cashier(schema.Deposit, "rest", 300), 1)
	r.want(t, schema.AccountFrozen, cashier(schema.Deposit, "beyond", 1), 1)
}
