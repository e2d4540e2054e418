package load

import (
	"iter"
	"math/rand/v2"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// afterwardsGap is the time from a bet to its cancel or its payout, and from a cancel to its release.
const afterwardsGap = 500 * time.Millisecond

// withAfterwards adds the workload's cancels, releases and payouts to its other rows, in order of time.
// Those that would be due after the end are left out.
func (w Workload) withAfterwards(rows iter.Seq[row], part int) iter.Seq[row] {
	if w.Cancels == 0 && w.Payouts == 0 {
		return rows
	}
	return func(yield func(row) bool) {
		random := rand.New(rand.NewPCG(^w.Seed, uint64(part)))
		var waiting []row // In order of time, since each is one gap after a row that has been yielded.
		follow := func(r row, op history.Op, amount int64) {
			next := row{Key: r.Key, due: r.due + afterwardsGap, op: op, via: r.via}
			next.setAfterwards(r.RequestID, amount)
			waiting = append(waiting, next)
		}
		for r := range rows {
			for ; len(waiting) > 0 && waiting[0].due <= r.due; waiting = waiting[1:] {
				if !yield(waiting[0]) {
					return
				}
				if waiting[0].op == history.Cancel {
					follow(waiting[0], history.Release, 0)
				}
			}
			if !yield(r) {
				return
			}
			switch x := random.Float64(); {
			case r.op != history.Place:
			case x < w.Cancels:
				follow(r, history.Cancel, 0)
			case x < w.Cancels+w.Payouts:
				follow(r, history.PayOut, r.bet.Stake)
			}
		}
	}
}

// setAfterwards completes the row of a cancel, a release, a payout or its reversal. A release of zero is of all that is left.
func (r *row) setAfterwards(betRequestID string, amount int64) {
	var d history.Details
	switch r.op {
	case history.Cancel:
		r.Kind, d = history.KindCancel, history.Details{BetRequestID: betRequestID}
	case history.Release:
		r.Kind, d = history.KindRelease, history.Details{BetRequestID: betRequestID, Amount: amount, Cause: uint8(client.Cancelled)}
	case history.PayOut:
		r.Kind, d = history.KindPayout, history.Details{Amount: amount}
	case history.Reverse:
		r.Kind, d = history.KindReversal, history.Details{BetRequestID: betRequestID}
	}
	r.bet, r.details = history.Bet{}, d.Pack()
}

func (r *row) requestAfterwards() client.Request {
	d := r.details.Unpack()
	switch r.op {
	case history.Cancel:
		return client.Cancel{Market: r.Market, Account: r.Account, RequestID: r.RequestID, BetRequestID: d.BetRequestID}
	case history.Reverse:
		return client.Reversal{Market: r.Market, Account: r.Account, RequestID: r.RequestID, PayoutRequestID: d.BetRequestID}
	case history.Release:
		return client.Release{
			Market: r.Market, Account: r.Account, RequestID: r.RequestID, BetRequestID: d.BetRequestID,
			Cause: client.ReleaseCause(d.Cause), Amount: d.Amount, All: d.Amount == 0,
		}
	}
	return client.Payout{Market: r.Market, Account: r.Account, RequestID: r.RequestID, Amount: d.Amount}
}
