package sim

import (
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// followUp makes a request about an earlier bet or its market, or repeats one.
func (w *workload) followUp() {
	bet := w.earlierBet()
	switch roll := w.IntN(16); {
	case roll < 5 || len(w.followUps) == 0:
		for range pick(w.dice, 1, 1, 2, 3) { // They race, through different nodes.
			w.sendFollowUp(w.newRelease(bet.Key))
		}
	case roll < 8: // A bet that was followed up before, perhaps under another owner or generation.
		if earlier := pick(w.dice, w.followUps...); earlier.BetRequestID != "" {
			w.sendFollowUp(w.newRelease(betOf(&earlier)))
		}
	case roll < 9:
		w.sendFollowUp(w.newFollowUp(ledger.Cancel, bet.Key))
	case roll < 10: // A cancel overtakes its bet.
		bet = w.newBet(bet.Market)
		w.sendFollowUp(w.newFollowUp(ledger.Cancel, bet.Key))
		w.after(w.between(ms, 500*ms), func() { w.write(bet) })
	case roll < 12:
		payout := w.newFollowUp(ledger.PayOut, ledger.Key{Market: bet.Market, Account: bet.Account})
		payout.Amount = 1 + w.Int64N(pick[int64](w.dice, 100, 2000))
		w.sendFollowUp(payout)
	case roll < 13:
		w.sendFollowUp(w.newAmendment(bet.Market))
	default:
		w.repeat(w.lately(w.followUps))
	}
}

func (w *workload) repeat(req ledger.Request) {
	switch w.IntN(4) {
	case 0:
		w.write(about(ledger.Resolve, &req))
	case 1:
		get := about(ledger.Get, &req)
		get.Local = w.oneIn(2)
		w.client.call(w.client.entrance(), get, nil)
	case 2:
		if req.Amount != 0 {
			req.Amount++
		}
		fallthrough
	default:
		w.tryThenResolve(req, followUpTries, func() {})
	}
}

func about(op ledger.Op, req *ledger.Request) ledger.Request {
	return ledger.Request{Op: op, Key: req.Key, OfChange: req.Op == ledger.Amend}
}

func betOf(req *ledger.Request) ledger.Key {
	return ledger.Key{Market: req.Market, Account: req.Account, RequestID: req.BetRequestID}
}

// newFollowUp sometimes takes the bet's own request id, since the keys of each kind are apart.
func (w *workload) newFollowUp(op ledger.Op, bet ledger.Key) ledger.Request {
	req := ledger.Request{Op: op, Key: bet, BetRequestID: bet.RequestID}
	if req.Tagged = op.Tag(); req.RequestID == "" || !w.oneIn(4) {
		req.RequestID = w.newID()
	}
	return req
}

func (w *workload) newRelease(bet ledger.Key) ledger.Request {
	req := w.newFollowUp(ledger.Release, bet)
	req.Amount = pick(w.dice, 0, 1+w.Int64N(10), 1+w.Int64N(60))
	req.ReleaseCause = pick(w.dice, ledger.Cancelled, ledger.Lapsed, ledger.Void)
	req.WholeMarket = req.ReleaseCause == ledger.Void && w.oneIn(5)
	return req
}

func (w *workload) newAmendment(market string) ledger.Request {
	req := ledger.Request{Op: ledger.Amend, Key: ledger.Key{Market: market, RequestID: w.newID()}}
	req.MarketVersion = w.newestVersion(market)
	if w.oneIn(3) {
		req.Amends, req.Rules.Removed = ledger.RuleRemoved, ledger.SelectionsOf(3)
	} else {
		req.Amends, req.Rules.MaxLiability = ledger.RuleMaxLiability, 200+w.Int64N(2000)
	}
	return req
}

// followUpTries is few enough that a halt, which leaves releases and payouts undecided, makes clients resolve them.
const followUpTries = 4

func (w *workload) sendFollowUp(req ledger.Request) {
	w.followUps = append(w.followUps, req)
	w.tryThenResolve(req, followUpTries, func() {})
}

// tryThenResolve calls answered unless it gives up.
func (w *workload) tryThenResolve(req ledger.Request, tries int, answered func()) {
	if tries == 0 {
		w.write(about(ledger.Resolve, &req))
		return
	}
	w.client.undecided++
	w.client.call(w.client.entranceFor(req.Book()), req, func(a *shard.Answer) {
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
