package schema

import "github.com/kestrel-odds/homeward/internal/base/topology"

// CompareRequest asks a shard's owner for its Standing with another.
func CompareRequest(from, to topology.ShardID) Request {
	return Request{Op: Compare, Key: Key{Market: HaltsMarket(to)}, Heard: Verdict{Stamp: Stamp{Shard: from}}}
}

// Standing is a shard's answer to another's Compare.
type Standing struct {
	Flows Flows // With the shard that asked.
	// HasStakes means that its markets have all the bets that they will ever get back, and so can judge a release or a payout.
	// It is also set if they need those first, to have room for more stakes.
	HasStakes bool
	// Reconciled means that it has seen every pair of flows agree. They may differ again, by new transfers.
	Reconciled bool
	// LacksReversal is a market of its own for which the hold must go on, if there is one. A gateway asks before it ends that.
	LacksReversal string
}

// Undoes reports whether an entry takes back a debit, a credit or a charge.
func (k *Key) Undoes() bool {
	return k.Tagged == KindRefund || k.UndoesCredit() || k.Tagged == KindChargeUndone
}

var UndoneBy = [lastKind + 1]Kind{
	KindDebit: KindRefund, KindReleaseCredit: KindReleaseUndone, KindPayoutCredit: KindPayoutUndone, KindCharge: KindChargeUndone,
}

// Offer returns the request that gives a transfer its other half, from a half that stands or from any record of its market.
func (r *Record) Offer(at Stamp) Request {
	req := Request{
		Key: r.Mirror(), Rebuilt: true, Heard: r.Verdict(at),
		Bet: r.Bet, Ref: r.Ref, MarketVersion: r.MarketVersion, NotAfter: r.NotAfter,
		Amount: r.Amount + r.Liability, BetRequestID: r.BetRequestID, ReleaseTerms: r.ReleaseTerms, AllLeft: r.AllLeft,
	}
	switch req.Kind() {
	case KindBet:
		req.Op = Place
	case KindRelease:
		req.Op = Release
	case KindPayout:
		req.Op = PayOut
	case KindReversal:
		req.Op = ReversePayout
	default:
		req.Op = Agree
	}
	return req
}
