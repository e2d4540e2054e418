package service

import (
	"fmt"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// decide sends a bet again at every step, so that no lost errand leaves it to be aborted.
func (r *lossesRig) decide(bet schema.Request) schema.Outcome {
	r.Helper()
	for range 2000 {
		if outcome := r.recordOf(bet.Key).Outcome; outcome != 0 {
			r.comeToRest()
			return outcome
		}
		r.send(bet)
		r.step()
	}
	r.Fatalf("%+v was never decided", bet.Key)
	return 0
}

// debit has a bet's account decide its debit, and leaves the bet unplaced.
func (r *lossesRig) debit(bet schema.Request) {
	r.send(bet.DebitRequest(r.owners[1].service.stamp()))
	r.turn(r.owners[0])
	r.turn(r.owners[0])
}

// wantRetriesAborted ends the halts and the hold, and sends the bets again.
func (r *lossesRig) wantRetriesAborted(bets ...schema.Request) {
	r.Helper()
	r.comeToRest()
	r.reopen()
	r.comeToRest()
	for _, bet := range bets {
		r.owners[1].want("the retry of "+bet.RequestID, r.decide(bet), schema.Aborted)
	}
}

var goal = schema.Request{Op: schema.SetStatus, Key: schema.Key{Market: "south.m", RequestID: "goal"}, Status: schema.Suspended}

// The account keeps the debit and its refund, so the rejection has left a trace.
func TestARefundedBetStaysRejectedAfterALoss(t *testing.T) {
	r, sound := newLosingRig(t)
	bet := onSouth(fundedBet("refunded", 7))
	r.settle(goal)
	r.debit(bet)
	r.owners[0].want("the debited balance", r.owners[0].service.ledger.Funds.Account(ana).Balance, int64(1000-50-7))
	r.owners[1].want("its first outcome", r.decide(bet), schema.Rejected)
	r.wantBalance(1000 - 50)
	r.cutSouthTo(sound)
	r.wantRetriesAborted(bet)
	r.wantBalance(1000 - 50)
}

func TestABetThatItsAccountRefusedStaysRefusedAfterALoss(t *testing.T) {
	r, sound := newLosingRig(t)
	bet := onSouth(fundedBet("short", 7))
	bet.Account = "north.bo" // It has no statement, so only the log has its debit.
	r.owners[1].want("its first outcome", r.decide(bet), schema.Rejected)
	r.settle(cashier(schema.Deposit, bet.Account, "d", 10))
	r.cutSouthTo(sound)
	r.wantRetriesAborted(bet)
}

// lengthen adds to the account's log more entries than one read takes, in too little time for any debit to be swept.
func (r *lossesRig) lengthen() {
	r.Helper()
	account := r.owners[0]
	want := len(account.kept) + passEntries + 1
	for i := 0; i < 4*passEntries && len(account.kept) < want; i++ {
		r.send(cashier(schema.Deposit, ana, fmt.Sprint("filler-", want, "-", i), 1))
		r.turnAfter(account, 0)
	}
	account.want("the log's length", len(account.kept), want)
}

// The bet that survived was debited after the two that were refused, and placed before them.
func TestALossKeepsARefusalAlthoughALaterDebitsBetSurvived(t *testing.T) {
	r, _ := newLosingRig(t)
	refunded, short := onSouth(fundedBet("refunded", 7)), onSouth(fundedBet("short", 7))
	short.Account = "north.bo"
	r.debit(refunded)
	r.debit(short)
	r.lengthen()
	market := r.owners[1]
	survivor := onSouth(fundedBet("survivor", 1))
	for r.recordOf(survivor.Key).Outcome == 0 {
		r.send(survivor)
		r.step()
	}
	sound := len(market.kept)
	r.send(goal)
	for r.recordOf(refunded.Key).Outcome == 0 || r.recordOf(short.Key).Outcome == 0 {
		r.send(refunded)
		r.send(short)
		r.step()
	}
	r.comeToRest()
	market.want("the survivor", r.recordOf(survivor.Key).Outcome, schema.Accepted)
	r.settle(cashier(schema.Deposit, short.Account, "d", 10))
	r.cutSouthTo(sound)
	market.want("the lost outcomes", []schema.Outcome{r.recordOf(refunded.Key).Outcome, r.recordOf(short.Key).Outcome}, []schema.Outcome{0, 0})
	r.wantRetriesAborted(refunded, short)
}

// A bet that was rebuilt does not show how much of its market's log survived.
func TestARefusalIsKeptBehindARebuiltBetAndThroughASecondLoss(t *testing.T) {
	r, sound := newLosingRig(t)
	bet := onSouth(fundedBet("refunded", 7))
	r.settle(goal)
	r.decide(bet)
	r.settle(schema.Request{Op: schema.SetStatus, Key: schema.Key{Market: "south.m", RequestID: "on"}, Status: schema.Open, MarketVersion: r.recordOf(goal.Key).Version})
	r.lengthen()
	r.owners[1].want("the later bet", r.decide(onSouth(fundedBet("rebuilt", 1))), schema.Accepted)
	for range 2 {
		r.cutSouthTo(sound)
		r.comeToRest()
	}
	r.wantRetriesAborted(bet)
}

func TestTheSearchForRefusalsEndsAtABetThatSurvived(t *testing.T) {
	r, _ := newLosingRig(t)
	old := uint64(len(r.owners[0].kept))
	r.lengthen()
	r.owners[1].want("the survivor", r.decide(onSouth(fundedBet("survivor", 1))), schema.Accepted)
	r.lose([2]int{})
	disk := &failingLog{Log: r.owners[0], index: old, err: shardlog.ErrNoStore, times: 1}
	r.owners[0].disk.Log = disk
	r.comeToRest()
	r.owners[0].want("the old entry is unread", disk.times, 1)
}

// loseARefusalUnseen loses a bet's rejection, and makes the walk give up before it has met the refund.
// It returns how long the account's log was with the debit, and without the refund.
func loseARefusalUnseen(t *testing.T, bet schema.Request) (r *lossesRig, debited int) {
	r, sound := newLosingRig(t)
	r.settle(goal)
	r.debit(bet)
	debited = len(r.owners[0].kept)
	r.decide(bet)
	r.cutSouthTo(sound)
	account := r.owners[0]
	account.disk.Log = &failingLog{Log: account, index: account.cfg.Start.End.Index, err: shardlog.ErrNoStore, times: 1 << 30}
	r.comeToRest()
	r.reopen()
	r.comeToRest()
	return r, debited
}

// The retry is decided afresh. It must then pay anew, and not ride on the debit that was refunded.
func TestAfterALossARefusalThatCannotBeReadHoldsUpNoMoneyAndMakesNone(t *testing.T) {
	bet := onSouth(fundedBet("refunded", 7))
	r, _ := loseARefusalUnseen(t, bet)
	r.owners[1].want("its retry", r.decide(bet), schema.Accepted)
	r.wantBalance(1000 - 50 - 7)
}

// A second loss leaves the account with the first debit, and the market with the retry.
func TestALossMakesADebitMatchARetryWithAnotherStake(t *testing.T) {
	r, debited := loseARefusalUnseen(t, onSouth(fundedBet("b", 7)))
	r.owners[1].want("its retry", r.decide(onSouth(fundedBet("b", 9))), schema.Accepted)
	r.lose([2]int{len(r.owners[0].kept) - debited, 0})
	r.comeToRest()
	r.wantBalance(1000 - 50 - 9)
}
