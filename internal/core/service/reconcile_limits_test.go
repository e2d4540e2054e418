package service

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

func (r *lossesRig) recordOf(key schema.Key) (found schema.Record) {
	for _, rec := range r.records() {
		if rec.Key == key {
			found = rec
		}
	}
	return found
}

// Only the market's log had the plain bet that came first.
func TestARebuiltBetHasThePositionThatItWasAnsweredWith(t *testing.T) {
	known := knownissue.Limit(t, "a-rebuilt-record-is-not-the-original")
	r, sound := newLosingRig(t)
	plain, bet := onSouth(fundedBet("plain", 5)), onSouth(fundedBet("answered", 7))
	plain.Account = "bo"
	r.settle(plain, bet)
	answered := r.recordOf(bet.Key)
	r.cutSouthTo(sound)
	r.comeToRest()
	r.wantBalance(1000 - 50 - 7)
	if got := r.recordOf(bet.Key).Position; got != answered.Position {
		known.Miss(got == answered.Position-1, "its position is %d, and was %d", got, answered.Position)
	}
}

// withdrawBesideAStoppedShard asks for the whole balance that North's log shows, while South answers nothing.
func withdrawBesideAStoppedShard(r *lossesRig) schema.Outcome {
	withdrawal := cashier(schema.Withdraw, ana, "all", 950)
	for range 40 * stoppedAfter {
		r.turn(r.owners[0])
		for _, e := range r.errands {
			e.ticket.Caller.Answer(e.ticket.Tag, &call.Answer{Code: call.Unavailable})
		}
		r.errands = nil
		r.reopen()
		r.send(withdrawal)
	}
	return r.recordOf(withdrawal.Key).Outcome
}

func TestFundsMoveBesideAStoppedShardThatLostNothing(t *testing.T) {
	known := knownissue.Open(t, "a-stopped-shard-holds-up-all-funds")
	r, _ := newLosingRig(t)
	r.lose([2]int{})
	if withdrawBesideAStoppedShard(r) == 0 {
		known.Miss(true, "the withdrawal is undecided")
	}
}

// North's log, and all that North hears, are just as in the test above.
func TestAfterALossAStoppedShardMayHaveTheStakeThatABalanceLacks(t *testing.T) {
	r, _ := newLosingRig(t)
	kept := len(r.owners[0].kept)
	r.settle(onSouth(fundedBet("second", 7)))
	r.lose([2]int{len(r.owners[0].kept) - kept, 0})
	if withdrawBesideAStoppedShard(r) == schema.Accepted {
		t.Error("money that had been staked was withdrawn")
	}
}
