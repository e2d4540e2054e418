package audit

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// This file restates the rules of cancels, releases, payouts, reversals and amendments from the API's documentation.

// stakes follows the money of a market's accounts and bets, as its records are replayed.
type stakes struct {
	atRisk   map[string]int64 // By account. Kept only if the market caps it.
	released map[int]int64    // By the number of the bet's record, or of a payout's that has been reversed.
}

// betOf returns the key of the bet that a cancel or a release names, or of a reversal's payout.
func betOf(key history.Key, details history.Packed) history.Key {
	named := history.Key{Market: key.Market, Account: key.Account, RequestID: details.Unpack().BetRequestID}
	if key.Kind == history.KindReversal {
		named.Kind = history.KindPayout
	}
	return named
}

// checkAfterwards checks the i-th record, a cancel, a release, a payout or a reversal that met the market in state s, and books it.
func (b *book) checkAfterwards(i int, s state, st stakes) {
	rec := &b.records[i]
	if rec.Outcome == history.Aborted {
		b.check(Outcomes, rec.Details == "", func() string { return describe(rec) + " has terms" })
		return
	}
	d := rec.Details.Unpack()
	bet, found := b.index.find(betOf(rec.Key, rec.Details))
	stands := found && b.records[bet].Outcome == history.Accepted
	b.check(Aborts, !stands || bet < i, func() string {
		return fmt.Sprintf("%s, although %s had named it", describe(&b.records[bet]), describe(rec))
	})
	var left int64
	if stands = stands && bet < i; stands {
		left = b.records[bet].Liability + moved(&b.records[bet]) - st.released[bet]
	}

	against := s.againstAfterwards(rec.Key, d, stands, left)
	accepted := rec.Outcome == history.Accepted
	explained := accepted && against == 0 && rec.Reason == 0 || !accepted && (against|unopened(rec.Key)).has(rec.Reason)
	movesMoney := accepted && rec.Kind != history.KindCancel
	b.check(Outcomes, explained && movesMoney == (accepted && d.Amount > 0), func() string {
		return fmt.Sprintf("%s, when the market was %s and its bet had %d left", describe(rec), s, left)
	})
	if !movesMoney {
		return
	}
	b.check(Suspension, s.halts == 0, func() string { return describe(rec) + " moved money during a halt" })
	if rec.Kind == history.KindReversal {
		b.check(Money, d.Amount == left, func() string { return fmt.Sprintf("%s, when %d was left of its payout", describe(rec), left) })
		st.released[bet] += d.Amount
		return
	}
	b.check(Apart, d.Amount <= s.escrowFor(rec.Account), func() string { return fmt.Sprintf("%s, when the market was %s", describe(rec), s) })
	if rec.Kind == history.KindRelease {
		b.check(Money, d.Amount <= left && d.Remaining == left-d.Amount, func() string {
			return fmt.Sprintf("%s, when its bet had %d left", describe(rec), left)
		})
		st.released[bet] += d.Amount
		if b.rules.maxLiability > 0 {
			st.atRisk[rec.Account] -= d.Amount
		}
	}
}

// againstAfterwards takes whether the bet or the payout that is named was accepted, and what is left of it.
func (s state) againstAfterwards(key history.Key, d history.Details, betStands bool, left int64) reasons {
	unknown := when(s.status == 0, homewardv1.Reason_REASON_UNKNOWN_MARKET)
	noBet := when(!betStands, homewardv1.Reason_REASON_UNKNOWN_BET)
	short := func(amount int64) reasons {
		return when(amount > s.escrowFor(key.Account), homewardv1.Reason_REASON_INSUFFICIENT_ESCROW)
	}
	switch key.Kind {
	case history.KindCancel:
		return s.againstChange() | noBet
	case history.KindRelease:
		return unknown | noBet | short(cmp.Or(d.Amount, left)) |
			when(betStands && (left == 0 || d.Amount > left), homewardv1.Reason_REASON_OVER_RELEASE) |
			when(d.WholeMarket && s.payouts > 0, homewardv1.Reason_REASON_MARKET_PAID_OUT)
	case history.KindReversal:
		return when(!betStands, homewardv1.Reason_REASON_UNKNOWN_PAYOUT) |
			when(betStands && left == 0, homewardv1.Reason_REASON_ALREADY_REVERSED) |
			when(left > math.MaxInt64-s.escrow || left > 1e12 && left > 1<<62-s.escrow, homewardv1.Reason_REASON_ESCROW_FULL)
	}
	return unknown | short(d.Amount) | when(s.voided, homewardv1.Reason_REASON_MARKET_VOIDED)
}

// escrowFor returns the escrow that came from an account's own kind, funded or plain.
func (s state) escrowFor(account string) int64 {
	if history.Funded(account) {
		return s.funds
	}
	return s.escrow - s.funds
}

// unopened returns the ground that only a payout's statement can show to be true. See checkUnopened.
func unopened(key history.Key) reasons {
	return when(key.Kind == history.KindPayout && history.Funded(key.Account), homewardv1.Reason_REASON_UNKNOWN_ACCOUNT)
}

// afterMoney returns the state after an accepted cancel, release, payout or reversal.
func (s state) afterMoney(rec *history.Record) state {
	switch s.escrow -= drawn(rec); rec.Kind {
	case history.KindPayout:
		s.payouts++
	case history.KindReversal:
		s.payouts--
	}
	s.voided = s.voided || rec.Details.Unpack().WholeMarket
	return s
}

// drawn returns what a market's record took from the escrow.
func drawn(rec *history.Record) int64 {
	if rec.Kind == history.KindReversal {
		return -moved(rec)
	}
	return moved(rec)
}

// with returns the rules after a creation or an amendment, if set is not nil.
func (r rules) with(set *history.Rules) rules {
	if set == nil {
		return r
	}
	limit := func(old, new int64) int64 {
		if new == history.Unchanged {
			return old
		}
		return new
	}
	return rules{
		selections:   cmp.Or(set.Selections, r.selections),
		removed:      slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.removed, set.Removed)))),
		minStake:     limit(r.minStake, set.MinStake),
		maxStake:     limit(r.maxStake, set.MaxStake),
		maxLiability: limit(r.maxLiability, set.MaxLiability),
		fundedOnly:   r.fundedOnly,
	}
}

// againstAmendment returns no ground if set is nil.
func (r rules) againstAmendment(set *history.Rules) reasons {
	const maxRemoved = 256
	to := r.with(set)
	var (
		shrinks     = to.selections < r.selections || len(to.removed) > maxRemoved
		stakesCross = to.maxStake > 0 && to.minStake > to.maxStake
		addsCap     = r.maxLiability == 0 && to.maxLiability != 0
	)
	return when(shrinks || stakesCross || addsCap, homewardv1.Reason_REASON_INVALID_AMENDMENT) |
		when(len(to.removed) > 0 && slices.Max(to.removed) > to.selections, homewardv1.Reason_REASON_UNKNOWN_SELECTION)
}

// otherTerms reports whether a record of a cancel, a release, a payout or a reversal is of other terms than a request.
// A record does not say whether its release named the amount, or asked for all that was left and got it.
// So it may or may not conflict with the other form: ifUnsure is the answer then.
func otherTerms(r *request, rec *history.Record, ifUnsure bool) bool {
	asked, has := r.Details.Unpack(), rec.Details.Unpack()
	tookAll := r.Op == history.Release && rec.Outcome == history.Accepted && has.Remaining == 0
	if tookAll && asked.Amount == 0 || r.Op == history.Reverse {
		asked.Amount = has.Amount
	}
	has.Remaining = 0
	return asked != has || tookAll && ifUnsure
}
