package audit

import (
	"testing"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

func TestTheAuditFollowsABetsLaterLife(t *testing.T) {
	key := func(kind history.Kind, id string) history.Key {
		return history.Key{Market: final, Account: "ana", RequestID: id, Kind: kind}
	}
	bet := func(id string, selection uint32, stake int64) history.Record {
		return history.Record{Key: key(0, id), Bet: history.Bet{Selection: selection, Side: history.Back, Price: 200, Stake: stake}, Liability: stake}
	}
	release := func(id string, d history.Details) history.Record {
		d.BetRequestID = "b1"
		return history.Record{Key: key(history.KindRelease, id), Details: d.Pack()}
	}
	payout := func(amount int64) history.Record {
		return history.Record{Key: key(history.KindPayout, "w"), Details: history.Details{Amount: amount}.Pack()}
	}
	reversal := func(id string, amount int64) history.Record {
		return history.Record{Key: key(history.KindReversal, id), Details: history.Details{BetRequestID: "w", Amount: amount}.Pack()}
	}
	change := func(id string, version uint64, set history.Rules) history.Record {
		return history.Record{Key: history.Key{Market: final, RequestID: id}, Status: history.Open, Version: version, Details: history.Details{Rules: &set}.Pack()}
	}
	earlyCancel := history.Record{
		Key: key(history.KindCancel, "c"), Details: history.Details{BetRequestID: "b3"}.Pack(),
		Outcome: history.Rejected, Reason: history.Reason(homewardv1.Reason_REASON_UNKNOWN_BET),
	}
	nonRunner := change("a", 2, history.Rules{Removed: []uint32{2}, MaxLiability: history.Unchanged})
	some := release("r1", history.Details{Amount: 20, Remaining: 10})
	void := release("v", history.Details{Amount: 30, WholeMarket: true})

	for name, c := range map[string]struct {
		records []history.Record
		broken  Promise
	}{
		"a sound ledger":               {[]history.Record{some, nonRunner, bet("b3", 1, 20), payout(100)}, promises},
		"a bet released twice":         {[]history.Record{some, release("r2", history.Details{Amount: 20, Remaining: 10})}, Money},
		"a payout beyond the escrow":   {[]history.Record{some, payout(81)}, Outcomes},
		"a bet beyond the freed cap":   {[]history.Record{some, bet("b3", 1, 21)}, Outcomes},
		"a bet on a non-runner":        {[]history.Record{some, nonRunner, bet("b3", 2, 1)}, Outcomes},
		"a bet that passes its cancel": {[]history.Record{some, earlyCancel, bet("b3", 1, 1)}, Aborts},
		"a void after a payout":        {[]history.Record{payout(1), void}, Outcomes},
		"a void after a reversal":      {[]history.Record{payout(100), reversal("r", 100), void}, promises},
		"a payout reversed twice":      {[]history.Record{payout(9), reversal("r", 9), reversal("s", 9)}, Outcomes},
		"a reversal of too much":       {[]history.Record{payout(9), reversal("r", 10)}, Money},
		"a reversal before its payout": {[]history.Record{reversal("r", 9), payout(9)}, Aborts},
		"a payout after a void":        {[]history.Record{void, payout(1)}, Outcomes},
	} {
		records := append([]history.Record{change("", 1, history.Rules{Selections: 2, MaxLiability: 100}), bet("b1", 1, 30), bet("b2", 1, 70)}, c.records...)
		for i := range records {
			records[i].Position, records[i].Epoch, records[i].Outcome = uint64(i+1), 1, max(records[i].Outcome, history.Accepted)
		}
		m := &book{Book: history.Book{Name: final}, sent: gather([]*history.History{history.New()}, nil), records: records}
		m.checkLedger()
		for promise := range promises {
			if f := m.Findings[promise]; promise == c.broken && f.Violations == 0 || c.broken == promises && f.Violations > 0 {
				t.Errorf("%s: %q has %d violations: %v", name, promise, f.Violations, f.Examples)
			}
		}
	}
}
