package shard

import (
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// payments holds the calls on a market that wait for a funded account's shard.
//
// A funded bet is debited first, and then placed like any other. The replica of its market that took the call
// sees to both. Each half is then answered on the near side, so the bet takes two round trips, wherever the
// account and the market are owned:
//
//	the market lacks the key ─▶ Debit, to the account's shard ─▶ its entry is released
//	                                                                   │
//	Settle, to the account's owner ◀─ the bet's record is applied ◀─ Place, with the debit's terms and verdict
//
// Some take only one: see one_trip.go.
//
// A payout first asks whether its account exists. Once accepted, it waits for its credit, and so does a release.
//
// Nothing here is durable. If this replica dies half-way, the client's retry finds the same debit. Failing
// that, the account's owner sweeps it up. The market's owner sends every credit. See sweeper.go.
type payments struct {
	asking    errands[queued]
	ahead     []ledger.Request // Bets to send ahead with the next forward.
	expireAt  lease.Instant    // No call in asking has an earlier deadline.
	crediting waiting          // Calls that have their record. They are never dispatched.
	ownedAt   lease.Instant    // When the shard was last known to have an owner.
}

// Trips returns how many entries must be released, one after the other, before a new write is answered.
func Trips(req *ledger.Request) int {
	switch {
	case !req.MovesFunds():
	case req.Op == ledger.Place:
		return 2
	case req.Op == ledger.Release, req.Op == ledger.PayOut:
		return 3 // Its record, its credit, and the settlement. At the owner it needs only the first two.
	}
	return 1
}

// needsAccount reports whether a request must hear from another shard before it can be decided.
func (c *calls) needsAccount(req *ledger.Request) bool {
	return req.NeedsDebit() && !c.replica.staysHere(req) || req.NeedsAccount()
}

func (p *payments) idle() bool { return p.asking.open()+p.crediting.calls.Len()+len(p.ahead) == 0 }

// consult asks the account about a call whose key the ledger lacks just now.
func (p *payments) consult(c *calls, q *queued) {
	req := &q.Request
	switch why := p.whyNoDebit(c); {
	case c.replica.heldBack(req): // Its debit would say that the market lacks a bet which may yet be rebuilt.
		c.refuse(q, reconciling.Code, reconciling.Detail)
	case !hasRoom(req, c.waiting.open+p.asking.open()): // Plain bets do not count these, so no stopped account keeps them out.
		c.turnAway(q)
	case req.NeedsAccount():
		p.readAccount(c, q, true)
	case why != nil:
		c.refuse(q, why.Code, why.Detail)
	default:
		debit := req.DebitRequest(c.replica.stamp())
		p.ask(c, q, &debit)
		if q.from == 0 && c.replica.worthSendingAhead(req.Account) {
			p.ahead = append(p.ahead, *req)
		}
	}
}

// whyNoDebit says why a bet could not be placed once it was paid for, if that is known. Its
// money would be held until the shard was well again, and each debit would cost a full disk one more record.
func (p *payments) whyNoDebit(c *calls) *Refusal {
	if c.now.Since(p.ownedAt) > debitAheadFor && !c.replica.ownerAlive() {
		return &Refusal{Code: Unavailable, Detail: c.replica.whyWaiting()}
	}
	return c.replica.whyFull()
}

func (p *payments) ask(c *calls, call *queued, errand *ledger.Request) {
	*p.asking.send(c.out, errand, call.Token) = *call
	p.expireAt = min(p.expireAt, call.deadline)
}

func (p *payments) readAccount(c *calls, call *queued, local bool) {
	p.ask(c, call, &ledger.Request{Op: ledger.Read, Key: ledger.Key{Account: call.Request.Account, Tagged: ledger.KindCashier}, Local: local})
}

// onAnswer takes what an account's shard has said, and returns the call to the queue with that verdict.
func (p *payments) onAnswer(c *calls, tag uint64, a *Answer) {
	call := p.asking.find(tag)
	if call == nil {
		return
	}
	defer p.asking.finish(tag)
	switch req := &call.Request; {
	case req.Op == ledger.Place && a.Code == OK:
		call.otherTerms = req.PaidBy(&a.Record, a.Stamp)
	case call.from != 0 && !c.replica.staysHere(req): // It was sent ahead, and the replica that holds its call has asked too.
		return
	case req.Op == ledger.Place:
		c.refuse(call, undecidedCode(a), "the bet's account could not be debited: "+a.Detail)
		return
	case a.Code == OK && a.Reading.Opened:
		req.Heard = a.Reading.Verdict(a.Stamp)
	case !call.askedOwner: // The nearest replica may only have yet to apply the first deposit.
		call.askedOwner = true
		p.readAccount(c, call, false)
		return
	case a.Code.Undecided():
		c.undecided(call.Ticket, a.Code, "the payout's account could not be read: "+a.Detail)
		return
	default:
		req.Heard = new(ledger.View).Verdict(ledger.Stamp{Shard: c.replica.shardOf(req.Account)})
	}
	c.submit(&call.Call, call.from)
}

// undecidedCode passes a failed errand on to a client. Only the bet's own record can make its answer final.
func undecidedCode(a *Answer) Code {
	if a.Code == Overloaded {
		return Overloaded
	}
	return Unavailable
}

// answer is the end of calls.answer, for a record that moves funds.
func (p *payments) answer(c *calls, call *Call, a *Answer) {
	req, record := &call.Request, &a.Record
	if draws := record.Tagged == ledger.KindRelease || record.Tagged == ledger.KindPayout; draws && !req.Local && !isCredited(c, call, record) {
		p.awaitCredit(c, call)
		return
	}
	a.Stamp = c.replica.stamp()
	a.Stamp.Epoch = max(a.Stamp.Epoch, record.Epoch) // The record's entry may still be being applied.
	c.reply(call.Ticket, *a)

	// If this is lost, the debit's owner will ask. A sweep is that very question.
	resolvesBet := req.Op == ledger.Resolve && record.Tagged == 0 && !sweeps(req)
	if req.Debited() || c.replica.staysHere(req) || resolvesBet {
		c.out.Calls = append(c.out.Calls, Call{Request: ledger.Request{Op: ledger.Settle, Key: record.Mirror(), Heard: record.Verdict(a.Stamp)}})
	}
}

// isCredited reports whether the credit of a release or a payout is known to be released, if it needs one.
func isCredited(c *calls, call *Call, record *ledger.Record) bool {
	return call.credited || !c.ledger.Funds.IsOpen(&record.Key)
}

// awaitCredit holds the answer to a release or a payout until its account has the money.
// Otherwise the account's next bet could be rejected for want of it.
func (p *payments) awaitCredit(c *calls, call *Call) {
	if p.crediting.open >= maxHeld {
		c.undecided(call.Ticket, Overloaded, "too many releases and payouts are waiting to be credited")
		return
	}
	p.crediting.add(&queued{Call: *call, since: c.now}, c.ledger.Hash(&call.Request.Key))
}

// answerCredited answers the calls that wait for some transfers, whose credits are released. The owner
// hears that from the account's shard. The other replicas learn it a round trip later, from its settlement.
func (p *payments) answerCredited(c *calls, transfers ...*ledger.Transfer) {
	if p.crediting.open == 0 {
		return
	}
	for _, t := range transfers {
		p.crediting.take(&t.Key, c.ledger.Hash(&t.Key), func(w *waiter) {
			w.credited = true
			c.answer(&w.Call, &t.Record, t.Entry)
		})
	}
}

func (p *payments) tick(c *calls) {
	if c.replica.ownerAlive() {
		p.ownedAt = c.now
	}
	p.expire(c, c.now)
}

// expire gives up on the calls whose deadlines are before a time.
func (p *payments) expire(c *calls, now lease.Instant) {
	p.crediting.expire(now, func(w *waiter) {
		c.undecided(w.Ticket, Unavailable, "the money has left the market, but its account's shard has yet to credit it: send this again")
	})
	if now <= p.expireAt {
		return
	}
	p.expireAt = c.now.Add(MaxWait)
	p.asking.giveUp(func(call *queued) bool {
		if call.deadline >= now {
			p.expireAt = min(p.expireAt, call.deadline)
			return false
		}
		if call.from == 0 {
			c.undecided(call.Ticket, Unavailable, "the account's shard has not answered in time")
		}
		return true
	})
}
