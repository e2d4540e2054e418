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
		atRisk    int64
		amendment *history.Rules
		kind      history.Kind // If set, the request is no bet, and has the next three.
		details   history.Details
		noBet     bool
		left      int64
		account   state
	}
	limits := rules{selections: 3, minStake: 10, maxStake: 100, maxLiability: 500, removed: []uint32{2}}
	against := func(change func(*situation)) reasons {
		s := situation{state: state{status: history.Open, version: 1}, account: state{funds: 50}}
		s.Bet = history.Bet{Selection: 1, Side: history.Back, Price: 250, Stake: 50}
		change(&s)
		limits.fundedOnly = s.Account != ""
		if s.Kind = s.kind; s.kind != 0 {
			return s.againstAfterwards(s.Key, s.details, !s.noBet, s.left) | unopened(s.Key)
		}
		return limits.againstAmendment(s.amendment) | s.againstBet(limits, s.Account, s.Bet, s.atRisk) | s.againstVersion(&s.request) | againstDeadline(&s.request, decidedAt) |
			s.account.againstTaking(&history.Record{Line: history.Debit, Amount: 50})
	}
	earns := map[homewardv1.Reason]func(*situation){
		homewardv1.Reason_REASON_UNSPECIFIED:        func(*situation) {},
		homewardv1.Reason_REASON_UNKNOWN_MARKET:     func(s *situation) { s.status = 0 },
		homewardv1.Reason_REASON_MARKET_SUSPENDED:   func(s *situation) { s.status = history.Suspended },
		homewardv1.Reason_REASON_MARKET_CLOSED:      func(s *situation) { s.status = history.Closed },
		homewardv1.Reason_REASON_VERSION_CHANGED:    func(s *situation) { s.MarketVersion = 2 },
		homewardv1.Reason_REASON_TOO_LATE:           func(s *situation) { s.NotAfter = decidedAt - 1 },
		homewardv1.Reason_REASON_UNKNOWN_SELECTION:  func(s *situation) { s.Bet.Selection = 4 },
		homewardv1.Reason_REASON_BELOW_MIN_STAKE:    func(s *situation) { s.Bet.Stake = 9 },
		homewardv1.Reason_REASON_ABOVE_MAX_STAKE:    func(s *situation) { s.Bet.Stake = 101 },
		homewardv1.Reason_REASON_OVER_LIABILITY_CAP: func(s *situation) { s.atRisk = 451 },
		homewardv1.Reason_REASON_ESCROW_FULL:        func(s *situation) { s.escrow = math.MaxInt64 - 49 },

		homewardv1.Reason_REASON_SELECTION_REMOVED:   func(s *situation) { s.Bet.Selection = 2 },
		homewardv1.Reason_REASON_INVALID_AMENDMENT:   func(s *situation) { s.amendment = &history.Rules{Selections: 2} },
		homewardv1.Reason_REASON_UNKNOWN_BET:         func(s *situation) { s.kind, s.noBet = history.KindCancel, true },
		homewardv1.Reason_REASON_OVER_RELEASE:        func(s *situation) { s.kind = history.KindRelease },
		homewardv1.Reason_REASON_INSUFFICIENT_ESCROW: func(s *situation) { s.kind, s.left = history.KindRelease, 1 },
		homewardv1.Reason_REASON_MARKET_VOIDED:       func(s *situation) { s.kind, s.voided = history.KindPayout, true },
		homewardv1.Reason_REASON_INSUFFICIENT_FUNDS:  func(s *situation) { s.account.funds = 49 },
		homewardv1.Reason_REASON_ACCOUNT_FROZEN:      func(s *situation) { s.account = state{status: history.Excluded} },
		homewardv1.Reason_REASON_ACCOUNT_LIMIT:       func(s *situation) { s.account.overLimit = true },
		homewardv1.Reason_REASON_FUNDED_ONLY:         func(s *situation) { s.Account = "ana" },
		homewardv1.Reason_REASON_UNKNOWN_ACCOUNT:     func(s *situation) { s.kind, s.Account = history.KindPayout, ana },
		homewardv1.Reason_REASON_MARKET_PAID_OUT: func(s *situation) {
			s.kind, s.left, s.escrow, s.payouts, s.details.WholeMarket = history.KindRelease, 1, 1, 1, true
		},
		homewardv1.Reason_REASON_UNKNOWN_PAYOUT:   func(s *situation) { s.kind, s.noBet = history.KindReversal, true },
		homewardv1.Reason_REASON_ALREADY_REVERSED: func(s *situation) { s.kind = history.KindReversal },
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
		deposit := history.Record{Line: history.Deposited, Amount: 1, AskedBy: "till", Outcome: history.Rejected, Reason: history.Reason(number)}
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

func TestAVersionLeapsOnlyToJustPastTheFloorOfItsEpoch(t *testing.T) {
	const lossy = 2_000_000_000_000_000 // The start of an era.
	for _, c := range []struct {
		before, epoch, version uint64
		right                  bool
	}{
		{1, lossy + 3, lossy + 1, true},
		{1, lossy + 3, lossy + 2, false},
		{lossy + 2, lossy + 3, lossy + 1, false},
		{1, 3, 3, false},
		{1, 7_000_003, 7_000_001, false},
	} {
		rec := history.Record{Key: history.Key{RequestID: "s"}, Outcome: history.Accepted, Status: history.Suspended, AskedBy: "(restore)", Epoch: c.epoch, Version: c.version}
		if (state{status: history.Open, version: c.before}).explains(&rec, rules{}, 0) != c.right {
			t.Errorf("the audit misjudges %+v", c)
		}
	}
}

func TestABlanketSuspensionMayRenewOnlyAnother(t *testing.T) {
	renewal := history.Record{Key: history.Key{RequestID: "s"}, Outcome: history.Accepted, Status: history.Suspended, Version: 3, Blanket: true, MarketVersion: 2}
	for _, blanket := range []bool{false, true} {
		first := renewal
		first.Version = 2
		first.Blanket = blanket
		if (state{}).after(&first).explains(&renewal, rules{}, 0) != blanket {
			t.Errorf("the audit misjudges it after a suspension whose blanket is %t", blanket)
		}
	}
}
