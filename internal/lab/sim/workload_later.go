package sim

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// followUp makes a request about an earlier bet or its market, or repeats one.
func (w *workload) followUp() {
	bet := w.earlierBet()
	switch roll := w.IntN(18); {
	case roll < 5 || len(w.followUps) == 0:
		for range pick(w.dice, 1, 1, 2, 3) { // They race, through different nodes.
			w.sendFollowUp(w.newRelease(bet.Key))
		}
	case roll < 8: // A bet that was followed up before, perhaps under another owner or generation.
		if earlier := pick(w.dice, w.followUps...); earlier.BetRequestID != "" && earlier.Op != schema.ReversePayout {
			w.sendFollowUp(w.newRelease(betOf(&earlier)))
		}
	case roll < 9:
		w.sendFollowUp(w.newFollowUp(schema.Cancel, bet.Key))
	case roll < 10: // A cancel overtakes its bet.
		bet = w.newBet(bet.Market)
		w.sendFollowUp(w.newFollowUp(schema.Cancel, bet.Key))
		w.after(w.between(ms, 500*ms), func() { w.write(bet) })
	case roll < 12:
		payout := w.newFollowUp(schema.PayOut, schema.Key{Market: bet.Market, Account: bet.Account})
		payout.Amount = 1 + w.Int64N(pick[int64](w.dice, 100, 2000))
		w.sendFollowUp(payout)
	case roll < 13:
		w.sendFollowUp(w.newAmendment(bet.Market))
	case roll < 15:
		w.reverseAny()
	default:
		w.repeat(w.lately(w.followUps))
	}
}

// reverseAny picks a payout of any age, which may be on its way, or be reversed already.
func (w *workload) reverseAny() {
	payouts := slices.DeleteFunc(slices.Clone(w.followUps), func(req schema.Request) bool { return req.Op != schema.PayOut })
	if len(payouts) > 0 {
		w.reverse(pick(w.dice, w.lately(payouts), pick(w.dice, payouts...)).Key)
	}
}

func (w *workload) reverse(payout schema.Key) {
	for range pick(w.dice, 1, 1, 2) { // They race, through different nodes.
		w.sendFollowUp(w.newFollowUp(schema.ReversePayout, payout))
	}
}

func (w *workload) repeat(req schema.Request) {
	switch w.IntN(4) {
	case 0:
		w.write(about(schema.Resolve, &req))
	case 1:
		get := about(schema.Get, &req)
		get.Local = w.oneIn(2)
		w.client.call(w.client.entrance(), get, nil)
	case 2:
		if req.Amount != 0 {
			req.Amount++
		} else if req.Op == schema.ReversePayout {
			req.BetRequestID = "other"
		}
		fallthrough
	default:
		w.tryThenResolve(req, followUpTries, func() {})
	}
}

func about(op schema.Op, req *schema.Request) schema.Request {
	return schema.Request{Op: op, Key: req.Key, OfChange: req.Op == schema.Amend}
}

// betOf returns the key of the bet that a request names, or of a reversal's payout.
func betOf(req *schema.Request) schema.Key {
	key := schema.Key{Market: req.Market, Account: req.Account, RequestID: req.BetRequestID}
	if req.Op == schema.ReversePayout {
		key.Tagged = schema.KindPayout
	}
	return key
}

// newFollowUp sometimes takes the bet's own request id, since the keys of each kind are apart.
func (w *workload) newFollowUp(op schema.Op, bet schema.Key) schema.Request {
	req := schema.Request{Op: op, Key: bet, BetRequestID: bet.RequestID}
	if req.Tagged = op.Tag(); req.RequestID == "" || !w.oneIn(4) {
		req.RequestID = w.newID()
	}
	return req
}

func (w *workload) newRelease(bet schema.Key) schema.Request {
	req := w.newFollowUp(schema.Release, bet)
	req.Amount = pick(w.dice, 0, 1+w.Int64N(10), 1+w.Int64N(60))
	req.ReleaseCause = pick(w.dice, schema.Cancelled, schema.Lapsed, schema.Void)
	req.WholeMarket = req.ReleaseCause == schema.Void && w.oneIn(5)
	return req
}

func (w *workload) newAmendment(market string) schema.Request {
	req := schema.Request{Op: schema.Amend, Key: schema.Key{Market: market, RequestID: w.newID()}}
	req.MarketVersion = w.newestVersion(market)
	if w.oneIn(3) {
		req.Amends, req.Rules.Removed = schema.RuleRemoved, schema.SelectionsOf(3)
	} else {
		req.Amends, req.Rules.MaxLiability = schema.RuleMaxLiability, 200+w.Int64N(2000)
	}
	return req
}

// followUpTries is few enough that a halt, which leaves releases and payouts undecided, makes clients resolve them.
const followUpTries = 4

func (w *workload) sendFollowUp(req schema.Request) {
	w.followUps = append(w.followUps, req)
	w.tryThenResolve(req, followUpTries, func() {})
}

// tryThenResolve calls answered unless it gives up.
func (w *workload) tryThenResolve(req schema.Request, tries int, answered func()) {
	if tries == 0 {
		w.write(about(schema.Resolve, &req))
		return
	}
	w.client.undecided++
	w.client.call(w.client.entranceFor(req.Book()), req, func(a *call.Answer) {
		if !a.Code.Undecided() {
			w.client.undecided--
			answered()
			return
		}
		w.after(w.between(50*ms, 400*ms), func() {
			w.client.undecided--
			w.tryThenResolve(req, tries-1, answered)
		})
	})
}
