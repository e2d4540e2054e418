package service

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// endHalts is reopen by an operator who has yet to send anything again.
func (r *lossesRig) endHalts() {
	for _, o := range r.owners {
		for _, halt := range o.service.ledger.Halts() {
			r.settle(schema.HaltRequest(schema.Resume, o.cfg.Shard, halt.ID))
		}
	}
}

func TestAfterALossOnlyAResentWithdrawalTakesMoneyUntilFundsAreResumed(t *testing.T) {
	r, _ := newLosingRig(t)
	r.lose([2]int{})
	r.comeToRest()
	r.endHalts()
	resent := cashier(schema.Withdraw, ana, "lost", 900)
	resent.Resent = true
	fresh := cashier(schema.Withdraw, ana, "new", 20)
	r.settle(fresh, onSouth(fundedBet("early", 3)), resent)
	r.wantBalance(1000 - 50 - 900)

	r.reopen()
	r.settle(fresh, onSouth(fundedBet("new", 7)))
	r.wantBalance(1000 - 50 - 900 - 20 - 7)
}

func TestALostPennyReversesNoPayout(t *testing.T) {
	r, _ := newLosingRig(t)
	r.settle(cashier(schema.Deposit, "south.bo", "d", 10))
	sound, penny := len(r.owners[1].kept), onSouth(fundedBet("penny", 1))
	penny.Account = "south.bo"
	r.settle(penny, onSouth(payout(ana, "p", 30)), onSouth(payout(ana, "q", 21)))
	r.cutSouthTo(sound)
	r.comeToRest()
	r.wantBalance(1001)
	market := r.owners[1]
	market.want("the escrows in debt", market.service.ledger.Books().Overdrawn, map[string]int64{"south.m": 1})

	r.reopen()
	r.settle(onSouth(payout(ana, "more", 1)), penny)
	r.wantBalance(1001)
	market.want("those, once the bet is back", len(market.service.ledger.Books().Overdrawn), 0)
}

func TestTheBooksNameADebitThatALossLeftUndecided(t *testing.T) {
	r, sound := newLosingRig(t)
	undecided := onSouth(fundedBet("undecided", 20))
	r.send(undecided.DebitRequest(r.owners[1].service.stamp()))
	r.turn(r.owners[0])
	r.turn(r.owners[0])
	r.cutSouthTo(sound)
	r.comeToRest()
	r.wantBalance(1000 - 50)
	books := r.owners[0].service.ledger.Books()
	r.owners[0].want("what is undone, and held", []int64{books.Undone[ana].Refunded, books.Held}, []int64{20, 0})
}

func TestAMarketThatLostEverySignOfFundsIsNotClosedBeforeItsBetsAreBack(t *testing.T) {
	r := newLossesRig(t, 1)
	r.settle(creation("south.m"), cashier(schema.Deposit, ana, "d", 1000))
	sound := len(r.owners[1].kept)
	r.settle(onSouth(fundedBet("only", 50)))
	r.cutSouthTo(sound)
	market := r.owners[1]
	for range 20 * stoppedAfter { // The account's shard is stopped.
		r.turn(market)
		for _, e := range r.errands {
			e.ticket.Caller.Answer(e.ticket.Tag, &call.Answer{Code: call.Unavailable})
		}
		r.errands = nil
		r.reopen()
		r.send(schema.Request{Op: schema.SetStatus, Key: schema.Key{Market: "south.m", RequestID: "close"}, Status: schema.Closed})
	}
	r.comeToRest()
	r.wantBalance(1000 - 50)
}

// The loss may have taken an exclusion or a limit, or every sign that the cluster has funded accounts.
func TestNoNewDepositIsDecidedFromALossToTheEndOfItsHold(t *testing.T) {
	r := newLossesRig(t, 1)
	r.settle(creation("north.m"), creation("south.m"))
	r.lose([2]int{})
	fresh := cashier(schema.Deposit, ana, "new", 20)
	for range 50 {
		r.send(fresh)
		r.step()
	}
	r.comeToRest()
	r.endHalts()
	r.settle(fresh, resent(cashier(schema.Deposit, ana, "lost", 5)))
	r.wantBalance(5)

	r.reopen()
	r.settle(fresh)
	r.wantBalance(25)
}
