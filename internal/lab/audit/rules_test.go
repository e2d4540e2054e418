package audit

import (
	"math"
	"testing"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// An audit that lacks a rule fails a sound cluster when a bet is rejected by it, and passes one
// that ignores it. So every reason in the API needs a bet here that earns that reason alone.
func TestTheAuditHasARuleForEveryReason(t *testing.T) {
	const decidedAt = 1000
	type situation struct {
		state
		request
		atRisk  int64
		account state
		payout  int64
	}
	limits := rules{selections: 3, minStake: 10, maxStake: 100, maxLiability: 500, fundedOnly: true}
	against := func(change func(*situation)) reasons {
		s := situation{state: state{status: history.Open, version: 1}, account: state{status: history.Open, money: 1000}}
		s.Account = "north.ana"
		s.Bet = history.Bet{Selection: 1, Side: history.Back, Price: 250, Stake: 50}
		change(&s)
		return s.againstBet(limits, s.Account, s.Bet, s.atRisk) | s.againstVersion(&s.request) | againstDeadline(&s.request, decidedAt) |
			s.account.againstTaking(s.Bet.Stake) | s.againstPayout(s.Account, s.payout)
	}
	earns := map[homewardv1.Reason]func(*situation){
		homewardv1.Reason_REASON_UNSPECIFIED:         func(*situation) {},
		homewardv1.Reason_REASON_UNKNOWN_MARKET:      func(s *situation) { s.status = 0 },
		homewardv1.Reason_REASON_MARKET_SUSPENDED:    func(s *situation) { s.status = history.Suspended },
		homewardv1.Reason_REASON_MARKET_CLOSED:       func(s *situation) { s.status = history.Closed },
		homewardv1.Reason_REASON_VERSION_CHANGED:     func(s *situation) { s.MarketVersion = 2 },
		homewardv1.Reason_REASON_TOO_LATE:            func(s *situation) { s.NotAfter = decidedAt - 1 },
		homewardv1.Reason_REASON_UNKNOWN_SELECTION:   func(s *situation) { s.Bet.Selection = 4 },
		homewardv1.Reason_REASON_BELOW_MIN_STAKE:     func(s *situation) { s.Bet.Stake = 9 },
		homewardv1.Reason_REASON_ABOVE_MAX_STAKE:     func(s *situation) { s.Bet.Stake = 101 },
		homewardv1.Reason_REASON_OVER_LIABILITY_CAP:  func(s *situation) { s.atRisk = 451 },
		homewardv1.Reason_REASON_ESCROW_FULL:         func(s *situation) { s.money = math.MaxInt64 - 49 },
		homewardv1.Reason_REASON_INSUFFICIENT_FUNDS:  func(s *situation) { s.account.money = 49 },
		homewardv1.Reason_REASON_ACCOUNT_FROZEN:      func(s *situation) { s.account = state{status: history.Frozen} },
		homewardv1.Reason_REASON_INSUFFICIENT_ESCROW: func(s *situation) { s.money, s.funded, s.payout = 100, 10, 11 },
		homewardv1.Reason_REASON_FUNDED_ONLY:         func(s *situation) { s.Account = "ana" },
	}
	for number := range homewardv1.Reason_name {
		reason := homewardv1.Reason(number)
		if reason == homewardv1.Reason_REASON_TOO_MUCH_MONEY {
			continue // It depends on a whole shard. See TestADepositIsRejectedOnlyAsTooMuch.
		}
		if change := earns[reason]; change == nil {
			t.Errorf("no bet here earns %v: add its rule to rules.go, and a bet to this test", reason)
		} else if got := against(change); got != when(reason != 0, reason) || reason != 0 && got == 0 {
			t.Errorf("the bet that should earn only %v has the grounds %b", reason, got)
		}
	}
}

func TestADepositIsRejectedOnlyAsTooMuch(t *testing.T) {
	for number := range homewardv1.Reason_name {
		deposit := history.Record{Kind: history.Deposited, Amount: 1, AskedBy: "till", Outcome: history.Rejected, Reason: history.Reason(number)}
		if want := homewardv1.Reason(number) == homewardv1.Reason_REASON_TOO_MUCH_MONEY; (state{}).explainsEntry(&deposit) != want {
			t.Errorf("the audit misjudges a deposit that was rejected with %v", homewardv1.Reason(number))
		}
	}
}

func TestOnlyABlanketSuspensionIsRejectedOnASuspendedMarket(t *testing.T) {
	suspended := state{status: history.Suspended, version: 2}
	accepted := history.Record{Key: history.Key{RequestID: "s"}, Outcome: history.Accepted, Status: history.Suspended, Version: 3}
	rejected := accepted
	rejected.Outcome = history.Rejected
	rejected.Reason = history.Reason(homewardv1.Reason_REASON_MARKET_SUSPENDED)
	for _, blanket := range []bool{false, true} {
		accepted.Blanket, rejected.Blanket = blanket, blanket
		if suspended.explains(&accepted, rules{}, 0) == blanket || suspended.explains(&rejected, rules{}, 0) != blanket {
			t.Errorf("the audit misjudges a second suspension when blanket is %t", blanket)
		}
	}
}
