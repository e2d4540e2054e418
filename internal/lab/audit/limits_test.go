package audit

import (
	"testing"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// limitedWorld is a statement that meets a limit on stakes, beside a debit that is refunded and a rise that waits.
func limitedWorld() *world {
	w := &world{named: map[string]*history.Entry{}, epoch: 1}
	capped := history.Details{Rules: &history.Rules{MaxLiability: 60}}.Pack()
	w.append(history.Record{Key: history.Key{Market: final}, Outcome: history.Accepted, Status: history.Open, Version: 1, Details: capped})
	w.cashier("deposit", history.Entry{Op: history.Deposit, Details: amounting(500)}, 0)
	w.setLimit("limit", 80, 0)
	w.debit("first", 60, 0)
	w.bet("first", 60, 0)
	w.debit("capped", 20, 0)
	w.bet("capped", 20, overCap)
	w.enter(history.Record{Line: history.Refund, Key: key(ana, "capped").Refund(), Amount: 20}, 0)
	w.setLimit("rise", 200, 1<<60)
	w.debit("over", 21, accountLimit)
	w.bet("over", 21, accountLimit)
	w.cashier("exclusion", history.Entry{Op: history.Exclude}, 0)
	w.cashier("barred", history.Entry{Op: history.Deposit, Details: amounting(5)}, accountFrozen)
	return w
}

func dailyStakes(amount int64) history.Limit {
	return history.Limit{Kind: uint8(homewardv1.LimitKind_LIMIT_KIND_STAKE), Period: uint8(homewardv1.LimitPeriod_LIMIT_PERIOD_DAY), Amount: amount}
}

func (w *world) setLimit(name string, amount, appliesAt int64) {
	k := history.Key{Account: ana, RequestID: name, Kind: history.KindEntry}
	rec := history.Record{Line: history.LimitChanged, Key: k, AskedBy: "admin", Details: history.Details{Limit: dailyStakes(amount), AppliesAt: appliesAt}.Pack()}
	w.log(name, history.Entry{Op: history.SetLimit, Key: k, Details: history.Details{Limit: dailyStakes(amount)}.Pack(), Record: w.enter(rec, 0), DurableIn: w.named["deposit"].DurableIn})
}

func TestTheAuditHoldsAccountsToTheirLimits(t *testing.T) {
	if report := limitedWorld().audit(t); report.Err() != nil {
		t.Fatal(printed(report))
	}
	for name, c := range map[string]struct {
		broken Promise
		plant  func(*world)
	}{
		"a debit over the limit": {Limits, func(w *world) { w.alter(history.Debit, "over", accept) }},
		"a debit refused within it": {Limits, func(w *world) {
			w.alter(history.Debit, "over", func(r *history.Record) { r.Bet, r.Amount = backing(20), 20 })
		}},
		"a debit refused over one that is refunded": {Limits, func(w *world) {
			w.alter(history.Debit, "over", func(r *history.Record) { r.Bet, r.Amount = backing(20), 20 })
			w.delay(history.Refund, "capped")
			w.delay(history.Refund, "capped")
		}},
		"a rise that does not wait": {Limits, func(w *world) {
			w.alter(history.LimitChanged, "rise", func(r *history.Record) { r.Details = history.Details{Limit: dailyStakes(200)}.Pack() })
		}},
		"an excluded customer's deposit": {Outcomes, func(w *world) { w.alter(history.Deposited, "barred", accept) }},
	} {
		w := limitedWorld()
		c.plant(w)
		if report := w.audit(t); report.Findings[c.broken].Violations == 0 {
			t.Errorf("%s went unnoticed", name)
		}
	}
}
