package ledgertest

import (
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// This file is the model's part for cancels, releases, payouts and amendments.

func betOf(req *ledger.Request) ledger.Key {
	return ledger.Key{Market: req.Market, Account: req.Account, RequestID: req.BetRequestID}
}

// remaining returns a bet's liability, less all its releases.
func (m *model) remaining(bet ledger.Key) int64 {
	left := m.byKey[bet].Liability
	for _, rec := range m.byMarket[bet.Market] {
		if rec.Outcome == ledger.Accepted && rec.Account == bet.Account && rec.BetRequestID == bet.RequestID {
			left -= rec.Amount
		}
	}
	return left
}

// judgeLater fills in the record of a cancel, a release or a payout.
func (m *model) judgeLater(req *ledger.Request, view summary, rec *ledger.Record, rejectIf func(bool, ledger.Reason)) {
	rec.BetRequestID, rec.Amount, rec.ReleaseTerms = req.BetRequestID, req.Amount, req.ReleaseTerms
	rejectIf(req.Op != ledger.PayOut && m.byKey[betOf(req)].Outcome != ledger.Accepted, ledger.UnknownBet)
	escrow := view.Escrow - view.FundedEscrow
	if isFunded(req.Account) {
		escrow = view.FundedEscrow
	}
	switch req.Op {
	case ledger.Cancel:
		rejectIf(view.Status == ledger.Closed, ledger.MarketClosed)
	case ledger.PayOut:
		rejectIf(view.Version == 0, ledger.UnknownMarket)
		rejectIf(req.Heard.Reason != 0, req.Heard.Reason)
		rejectIf(req.Amount > escrow, ledger.InsufficientEscrow)
		rejectIf(view.Voided, ledger.MarketVoided)
	case ledger.Release:
		left, amount := m.remaining(betOf(req)), req.Amount
		if rec.AllLeft = amount == 0; rec.AllLeft {
			amount = left
		}
		rejectIf(req.WholeMarket && view.PaidOut > 0, ledger.MarketPaidOut)
		rejectIf(left == 0 || amount > left, ledger.OverRelease)
		rejectIf(amount > escrow, ledger.InsufficientEscrow)
		if rec.Remaining = left; rec.Outcome == ledger.Accepted {
			rec.Amount, rec.Remaining = amount, left-amount
		}
	}
	if isFunded(req.Account) && req.Op != ledger.Cancel {
		rec.Needs = req.Heard.Stamp
		if rec.Needs.Shard = shardOf(req.Account); rec.Outcome == ledger.Accepted {
			m.open[req.Key] = true
		}
	}
}

func amend(rules ledger.Rules, set ledger.RuleSet, to ledger.Rules) ledger.Rules {
	if set.Has(ledger.RuleSelections) {
		rules.Selections = to.Selections
	}
	rules.Removed = ledger.SelectionsOf(slices.Concat(rules.Removed.List(), to.Removed.List())...)
	for rule, limit := range map[ledger.RuleSet][2]*int64{
		ledger.RuleMinStake:     {&rules.MinStake, &to.MinStake},
		ledger.RuleMaxStake:     {&rules.MaxStake, &to.MaxStake},
		ledger.RuleMaxLiability: {&rules.MaxLiability, &to.MaxLiability},
	} {
		if set.Has(rule) {
			*limit[0] = *limit[1]
		}
	}
	return rules
}

func judgeAmendment(req *ledger.Request, was ledger.Rules, rejectIf func(bool, ledger.Reason)) {
	is := amend(was, req.Amends, req.Rules)
	rejectIf(is.Selections < was.Selections, ledger.InvalidAmendment)
	rejectIf(is.MaxStake > 0 && is.MinStake > is.MaxStake, ledger.InvalidAmendment)
	rejectIf(req.Amends.Has(ledger.RuleMaxLiability) && was.MaxLiability == 0, ledger.InvalidAmendment)
	for _, selection := range is.Removed.List() {
		rejectIf(selection > is.Selections, ledger.UnknownSelection)
	}
}

// Sequel returns a valid write that follows up one of some earlier bets, or its market. It favours the
// latest, which may be in flight, and the first few, which so get many. Its keys repeat.
func Sequel(r *rand.Rand, bets []ledger.Key) ledger.Request {
	bet := bets[r.IntN(len(bets))]
	switch r.IntN(3) {
	case 0:
		bet = bets[len(bets)-1-r.IntN(min(len(bets), 4))]
	case 1:
		bet = bets[r.IntN(len(bets))/32*32]
	}
	op := []ledger.Op{ledger.Cancel, ledger.Release, ledger.Release, ledger.Release, ledger.PayOut, ledger.Amend}[r.IntN(6)]
	req := ledger.Request{Op: op, Key: ledger.Key{Market: bet.Market, Account: bet.Account, RequestID: fmt.Sprint("r", r.IntN(200)), Tagged: op.Tag()}}
	switch op {
	case ledger.Cancel:
		req.BetRequestID = bet.RequestID
	case ledger.Release:
		req.BetRequestID, req.Amount = bet.RequestID, r.Int64N(5)*r.Int64N(20)
		req.ReleaseCause = ledger.Cancelled + ledger.ReleaseCause(r.IntN(3))
		req.WholeMarket = req.ReleaseCause == ledger.Void && r.IntN(3) == 0
	case ledger.PayOut:
		req.Amount = 1 + r.Int64N(1+r.Int64N(200))
	case ledger.Amend:
		req.Account, req.MarketVersion = "", 1+r.Uint64N(4)
		req.Amends = 1<<r.IntN(5) | 2<<r.IntN(4)
		req.Rules = amend(ledger.Rules{}, req.Amends, ledger.Rules{
			Selections: 6 + r.Uint32N(3), MinStake: r.Int64N(3) * 10, MaxStake: r.Int64N(2) * 95, MaxLiability: 100 + r.Int64N(900),
		})
		if req.Amends.Has(ledger.RuleRemoved) {
			req.Rules.Removed = ledger.SelectionsOf(6+r.Uint32N(3), 6+r.Uint32N(2))
		}
	}
	if req.BetRequestID != "" && r.IntN(8) == 0 { // That bet may be yet to come.
		req.BetRequestID = fmt.Sprint("r", r.IntN(200))
	}
	if r.IntN(10) == 0 {
		return ledger.Request{Op: ledger.Resolve, Key: req.Key, OfChange: op == ledger.Amend}
	}
	return req
}
