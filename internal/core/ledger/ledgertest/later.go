package ledgertest

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"

	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// This file is the model's part for cancels, releases, payouts, reversals and amendments.

func betOf(req *schema.Request) schema.Key {
	if req.Op == schema.ReversePayout {
		return schema.Key{Market: req.Market, Account: req.Account, RequestID: req.BetRequestID, Tagged: schema.KindPayout}
	}
	return schema.Key{Market: req.Market, Account: req.Account, RequestID: req.BetRequestID}
}

// remaining returns a bet's liability, less all its releases, or a payout's amount, less its reversal.
func (m *model) remaining(key schema.Key) int64 {
	left, loweredBy := m.byKey[key].Liability, schema.KindRelease
	if paid := m.byKey[key]; paid.Outcome != schema.Accepted {
		return 0
	} else if paid.Tagged == schema.KindPayout {
		left, loweredBy = paid.Amount, schema.KindReversal
	}
	for _, rec := range m.byMarket[key.Market] {
		if rec.Tagged == loweredBy && rec.Outcome == schema.Accepted && rec.Account == key.Account && rec.BetRequestID == key.RequestID {
			left -= rec.Amount
		}
	}
	return left
}

// compareRemainders asks a replica that has applied everything what is left of some of these bets and payouts.
func (r *replica) compareRemainders(keys []schema.Key) {
	for i := 0; i < len(keys); i += 1 + r.luck.IntN(7) {
		rec, decided := r.model.byKey[keys[i]]
		if !decided {
			continue
		}
		r.reading(func() {
			got, ok := r.ledger.Remaining(&rec)
			for tries := 0; !ok && tries < 3; tries++ {
				search := r.ledger.Search(&schema.Request{Op: schema.GetRemaining, Key: rec.Key})
				search.Run()
				_, _, _, err := r.ledger.Conclude(search)
				must(r.t, err)
				got, ok = r.ledger.Remaining(&rec)
			}
			if want := r.model.remaining(rec.Key); !ok || got != want {
				r.t.Fatalf("%d is left of %+v, and the ledger says %d, or cannot tell: %t", want, rec, got, !ok)
			}
		})
	}
}

// judgeLater fills in the record of a cancel, a release, a payout or a reversal.
func (m *model) judgeLater(req *schema.Request, view summary, rec *schema.Record, rejectIf func(bool, schema.Reason)) {
	rec.BetRequestID, rec.Amount, rec.ReleaseTerms = req.BetRequestID, req.Amount, req.ReleaseTerms
	named := m.byKey[betOf(req)]
	rejectIf(req.Op == schema.ReversePayout && named.Outcome != schema.Accepted, schema.UnknownPayout)
	rejectIf(req.Op != schema.PayOut && named.Outcome != schema.Accepted, schema.UnknownBet)
	escrow := view.Escrow - view.FundedEscrow
	if isFunded(req.Account) {
		escrow = view.FundedEscrow
	}
	switch req.Op {
	case schema.Cancel:
		rejectIf(view.Status == schema.Closed, schema.MarketClosed)
	case schema.PayOut:
		rejectIf(view.Version == 0, schema.UnknownMarket)
		rejectIf(req.Heard.Reason != 0, req.Heard.Reason)
		rejectIf(req.Amount > escrow, schema.InsufficientEscrow)
		rejectIf(view.Voided, schema.MarketVoided)
	case schema.ReversePayout:
		rejectIf(m.remaining(named.Key) == 0, schema.AlreadyReversed)
		if rejectIf(uint64(view.Escrow)+uint64(named.Amount) > math.MaxInt64 || named.Amount > 1e12 && uint64(view.Escrow)+uint64(named.Amount) > 1<<62, schema.EscrowFull); rec.Outcome == schema.Accepted {
			rec.Amount = named.Amount
		}
	case schema.Release:
		left, amount := m.remaining(betOf(req)), req.Amount
		if rec.AllLeft = amount == 0; rec.AllLeft {
			amount = left
		}
		rejectIf(req.WholeMarket && view.PaidOut > 0, schema.MarketPaidOut)
		rejectIf(left == 0 || amount > left, schema.OverRelease)
		rejectIf(amount > escrow, schema.InsufficientEscrow)
		if rec.Remaining = left; rec.Outcome == schema.Accepted {
			rec.Amount, rec.Remaining = amount, left-amount
		}
	}
	if isFunded(req.Account) && req.Op != schema.Cancel {
		rec.Needs = req.Heard.Stamp
		if rec.Needs.Shard = shardOf(req.Account); rec.Outcome == schema.Accepted {
			m.open[req.Key] = true
		}
	}
}

func amend(rules schema.Rules, set schema.RuleSet, to schema.Rules) schema.Rules {
	if set.Has(schema.RuleSelections) {
		rules.Selections = to.Selections
	}
	rules.Removed = schema.SelectionsOf(slices.Concat(rules.Removed.List(), to.Removed.List())...)
	for rule, limit := range map[schema.RuleSet][2]*int64{
		schema.RuleMinStake:     {&rules.MinStake, &to.MinStake},
		schema.RuleMaxStake:     {&rules.MaxStake, &to.MaxStake},
		schema.RuleMaxLiability: {&rules.MaxLiability, &to.MaxLiability},
	} {
		if set.Has(rule) {
			*limit[0] = *limit[1]
		}
	}
	return rules
}

func judgeAmendment(req *schema.Request, was schema.Rules, rejectIf func(bool, schema.Reason)) {
	is := amend(was, req.Amends, req.Rules)
	rejectIf(is.Selections < was.Selections, schema.InvalidAmendment)
	rejectIf(is.MaxStake > 0 && is.MinStake > is.MaxStake, schema.InvalidAmendment)
	rejectIf(req.Amends.Has(schema.RuleMaxLiability) && was.MaxLiability == 0, schema.InvalidAmendment)
	for _, selection := range is.Removed.List() {
		rejectIf(selection > is.Selections, schema.UnknownSelection)
	}
}

// Sequel returns a valid write that follows up one of some earlier bets, or its market. It favours the
// latest, which may be in flight, and the first few, which so get many. Its keys repeat.
func Sequel(r *rand.Rand, bets []schema.Key) schema.Request {
	bet := bets[r.IntN(len(bets))]
	switch r.IntN(3) {
	case 0:
		bet = bets[len(bets)-1-r.IntN(min(len(bets), 4))]
	case 1:
		bet = bets[r.IntN(len(bets))/32*32]
	}
	op := []schema.Op{schema.Cancel, schema.Release, schema.Release, schema.Release, schema.PayOut, schema.Amend, schema.ReversePayout}[r.IntN(7)]
	req := schema.Request{Op: op, Key: schema.Key{Market: bet.Market, Account: bet.Account, RequestID: fmt.Sprint("r", r.IntN(200)), Tagged: op.Tag()}}
	switch op {
	case schema.Cancel:
		req.BetRequestID = bet.RequestID
	case schema.Release:
		req.BetRequestID, req.Amount = bet.RequestID, r.Int64N(5)*r.Int64N(20)
		req.ReleaseCause = schema.Cancelled + schema.ReleaseCause(r.IntN(3))
		req.WholeMarket = req.ReleaseCause == schema.Void && r.IntN(3) == 0
	case schema.PayOut:
		if req.Amount = 1 + r.Int64N(1+r.Int64N(200)); r.IntN(2) == 0 {
			req.RequestID = bet.RequestID // So a reversal may find it, and must tell it from the bet.
		}
	case schema.ReversePayout:
		req.BetRequestID = bet.RequestID
	case schema.Amend:
		req.Account, req.MarketVersion = "", 1+r.Uint64N(4)
		req.Amends = 1<<r.IntN(5) | 2<<r.IntN(4)
		req.Rules = amend(schema.Rules{}, req.Amends, schema.Rules{
			Selections: 6 + r.Uint32N(3), MinStake: r.Int64N(3) * 10, MaxStake: r.Int64N(2) * 95, MaxLiability: 100 + r.Int64N(900),
		})
		if req.Amends.Has(schema.RuleRemoved) {
			req.Rules.Removed = schema.SelectionsOf(6+r.Uint32N(3), 6+r.Uint32N(2))
		}
	}
	if req.BetRequestID != "" && r.IntN(8) == 0 { // That bet may be yet to come.
		req.BetRequestID = fmt.Sprint("r", r.IntN(200))
	}
	if r.IntN(10) == 0 {
		return schema.Request{Op: schema.Resolve, Key: req.Key, OfChange: op == schema.Amend}
	}
	return req
}
