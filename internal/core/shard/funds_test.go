package shard

import (
	"fmt"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// In these tests the rig keeps the market north.m and the account north.ana. It is never sent
// its own calls, so the test answers for both of the shards.
const ana = "north.ana"

// marketMark is that of the markets' shard, when it asks for a debit.
var marketMark = ledger.Mark{Epoch: 1}

func cashier(op ledger.Op, id string, amount int64) ledger.Request {
	return ledger.Request{Op: op, Key: ledger.Key{Kind: ledger.Cashier, Account: ana, RequestID: id}, Amount: amount}
}

func fundedBet(id string, stake int64) ledger.Request {
	req := bet(id)
	req.Account = ana
	req.Bet.Stake = stake
	return req
}

func paidBet(stake int64) ledger.Request {
	req := fundedBet("paid", stake)
	req.Heard = ledger.Verdict{Outcome: ledger.Accepted, Mark: marketMark}
	return req
}

func debit(market, id string, stake int64) ledger.Request {
	req := fundedBet(id, stake)
	req.Op = ledger.Post
	req.Kind = ledger.Debit
	req.Market = market
	req.Heard.Mark = marketMark
	return req
}

func payout(account, id string) ledger.Request {
	return ledger.Request{Op: ledger.PayOut, Key: ledger.Key{Kind: ledger.Payout, Market: "north.m", Account: account, RequestID: id}, Amount: 1}
}

// newFundedRig is an owner whose account has a balance, and whose market has as much in funded escrow.
func newFundedRig(t *testing.T, amount int64) *replicaRig {
	r := newOwnerRig(t)
	r.serve(ledger.Request{Op: ledger.Create, Key: ledger.Key{Market: "north.m"}, Rules: ledger.Rules{Selections: 1}})
	r.serve(cashier(ledger.Deposit, "first", amount), paidBet(amount))
	r.errands()
	return r
}

// serve submits requests, releases what is decided, and returns every answer since it was last called.
func (r *replicaRig) serve(reqs ...ledger.Request) (answers []Answer) {
	for _, req := range reqs {
		r.Submit(r.now, &Call{Request: req})
	}
	for r.HasCalls() {
		r.TakeCalls(r.now)
	}
	for r.sync(); finishReads(&r.effects) > 0; {
		r.sync()
	}
	r.Seal(r.now)
	r.sync()
	r.acks(r.others()...)
	for r.Flush(r.now) {
	}
	for _, reply := range r.effects.Replies {
		answers = append(answers, reply.Answer)
	}
	r.effects.Replies = nil
	return answers
}

// errands takes the calls that the replica has made to other shards.
func (r *replicaRig) errands() []Call {
	calls := r.effects.Calls
	r.effects.Calls = nil
	return calls
}

func many(count int, request func(id string) ledger.Request) (reqs []ledger.Request) {
	for i := range count {
		reqs = append(reqs, request(fmt.Sprint(i)))
	}
	return reqs
}

func TestAShardThatDoesNotAnswerHoldsUpNoOthersMoney(t *testing.T) {
	r := newFundedRig(t, 2*maxAsked)
	r.serve(many(maxAsked+1, func(id string) ledger.Request { return debit("south.stopped", id, 1) })...)
	r.run(sweepEvery)
	r.want("calls to the stopped shard", len(r.errands()), maxAsked)
	r.serve(payout("north.bo", "p"))
	r.want("credits to another", len(r.errands()), 1)
}

func TestAShardThatIsBehindIsSentNoMoreUntilItCatchesUp(t *testing.T) {
	r := newFundedRig(t, 100)
	r.serve(many(maxOverdue, func(id string) ledger.Request { return payout("south.stopped", id) })...)
	refused := func(req ledger.Request) bool {
		answers := r.serve(req)
		return len(answers) == 1 && answers[0].Code.Undecided()
	}
	answer := func(calls []Call, a Answer) {
		for _, c := range calls {
			r.Answered(r.now, c.Tag, &a)
		}
		r.serve()
	}
	answer(r.errands(), Answer{Code: Unavailable})
	r.want("a debit, in a failover", refused(debit("south.stopped", "early", 1)), false)

	r.run(resolveAfter)
	answer(r.errands(), Answer{Code: Unavailable})
	r.want("a debit", refused(debit("south.stopped", "a", 1)), true)
	r.want("a payout", refused(payout("south.stopped", "a")), true)
	r.want("a plain payout", refused(payout("bo", "a")), false)
	r.want("a debit for another shard", refused(debit("north.m", "a", 1)), false)

	r.run(sweepEvery)
	answer(r.errands(), Answer{Record: ledger.Record{Outcome: ledger.Accepted}, Mark: marketMark})
	r.want("a debit afterwards", refused(debit("south.stopped", "a", 1)), false)
	r.want("work left", r.service.sweeper.backlog(), 1)
}

func TestOpenTransfersToOneShardAreBounded(t *testing.T) {
	r := newFundedRig(t, 2*maxChores)
	r.serve(many(maxChores, func(id string) ledger.Request { return debit("south.stopped", id, 1) })...)
	r.run(sweepEvery)
	r.want("one more", r.serve(debit("south.stopped", "more", 1))[0].Code, Unavailable)
	r.want("what the status counts", r.Status().OpenTransfers, maxChores)
}

func TestBetsThatWaitForTheirAccountsLeaveRoomForPlainOnes(t *testing.T) {
	r := newCallsRig(t)
	r.debiting.open = maxHeld
	r.ask(fundedBet("funded", 1), bet("plain"))
	r.release()
	r.want(r.answers(), "[overloaded plain@2]")
}

func TestRetriesOfUncreditedPayoutsLeaveRoomForNewOnes(t *testing.T) {
	r := newCallsRig(t)
	r.ask(paidBet(1), payout("south.stopped", "p"))
	r.release()
	r.answers()
	r.want(r.crediting.payouts, "1")
	r.pass(MaxWait + 1)
	for range maxPayouts {
		r.ask(payout("south.stopped", "p"))
		finishReads(&r.effects)
	}
	r.want(r.answers(), "[unavailable]")
	r.ask(payout("bo", "new"))
	r.release()
	r.want(r.answers(), "[new@4]")
}

// Otherwise one bet's rejection could refund another that was accepted.
func TestAnAnswerToAnEarlierEpochsSweepClosesNothing(t *testing.T) {
	r := newFundedRig(t, 100)
	r.serve(debit("north.m", "accepted", 1), debit("north.m", "rejected", 1))
	r.run(sweepEvery)
	late := r.errands()
	r.service.sweeper.end()
	r.service.sweeper.begin(r.service.ledger.Funds.Transfers(), 1, r.now)
	r.sync()
	r.Answered(r.now, late[1].Tag, &Answer{Record: ledger.Record{Outcome: ledger.Rejected}, Mark: marketMark})
	r.want("something was closed", r.Unsealed(), false)
}

// A restored log has no grants, so a record may be in the first entry of its epoch.
func TestAnAnswersMarkReachesItsRecord(t *testing.T) {
	r := newCallsRig(t)
	r.ask(cashier(ledger.Deposit, "d", 1))
	if err := r.ledger.Apply(2, 5, r.draft.Seal(nil), r.answerer(2)); err != nil {
		t.Fatal(err)
	}
	r.want(r.effects.Replies[0].Answer.Mark.Epoch, "5")
}

func TestABetIsPlacedUnderItsDebitsConditions(t *testing.T) {
	r := newCallsRig(t)
	r.ask(fundedBet("a", 1))
	first := ledger.Record{Outcome: ledger.Accepted, Bet: fundedBet("a", 1).Bet, MarketVersion: 7, NotAfter: 8}
	var placed Call
	r.onDebit(1, &Answer{Record: first}, func(bet *Call) { placed = *bet })
	r.want([]any{placed.Request.MarketVersion, placed.Request.NotAfter}, "[7 8]")
}

func TestABetThatHasBeenPaidForJoinsAQueueThatStands(t *testing.T) {
	r := newCallsRig(t)
	r.submit(&Call{Request: bet("first")}, 0)
	r.now = r.now.Add(maxQueueDelay + 1)
	r.ask(bet("plain"), paidBet(1))
	r.release()
	r.want(r.answers(), "[overloaded first@2 paid@3]")
}

func TestRetriesShareACallToTheAccountUnlessItMayBeLost(t *testing.T) {
	r := newCallsRig(t)
	r.ask(fundedBet("a", 1), fundedBet("a", 1), fundedBet("a", 2), fundedBet("b", 1))
	r.want(len(r.effects.Calls), "2")
	r.pass(SendAgainAfter)
	r.ask(fundedBet("a", 1))
	r.want(len(r.effects.Calls), "3")

	var otherTerms []bool
	first := ledger.Record{Outcome: ledger.Accepted, Bet: fundedBet("a", 1).Bet}
	r.onDebit(1, &Answer{Record: first}, func(bet *Call) { otherTerms = append(otherTerms, bet.otherTerms) })
	r.want(otherTerms, "[true false false]")
	r.want(r.debiting.open, "2")
}
