package service

import (
	"fmt"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

func reversal(id string, of schema.Request) schema.Request {
	key := of.As(schema.KindReversal)
	key.RequestID = id
	return schema.Request{Op: schema.ReversePayout, Key: key, BetRequestID: of.RequestID}
}

// anyPayoutID returns the request id of the newest accepted payout with a key's market and account, or else another.
func (r *lossesRig) anyPayoutID(key schema.Key, id string) string {
	for _, rec := range r.records() {
		if rec.Tagged == schema.KindPayout && rec.Outcome == schema.Accepted && rec.Market == key.Market && rec.Account == key.Account {
			id = rec.RequestID
		}
	}
	return id
}

func TestAPayoutIsReversedFromAFrozenAccountAndIntoADebt(t *testing.T) {
	r, paid := newFundsRig(t), payout(ana, "p", 60)
	r.call(fundedBet("b", 60))
	r.want("the payout", r.call(paid), "accepted")
	r.want("a withdrawal", r.call(cashier(schema.Withdraw, ana, "w", 70)), "accepted")
	r.want("a freeze", r.call(freeze(ana, "f")), "accepted")
	for range 2 {
		r.want("the reversal", r.call(reversal("r", paid)), "accepted")
		r.want("the debt", r.service.ledger.Funds.Account(ana).Debt, int64(30))
	}
	r.want("its key, for another payout", r.call(reversal("r", payout(ana, "q", 1))), "conflict")
	r.want("the right payout", r.call(payout(ana, "q", 60)), "accepted")
	r.wantMoney(30, 0)
}

func TestAReversalWaitsForItsPayoutsCreditAndIsAnsweredOnceItIsCharged(t *testing.T) {
	r, paid := newFundsRig(t), payout("south.bo", "p", 60)
	paid.Heard = schema.Verdict{Outcome: schema.Accepted, Stamp: schema.Stamp{Shard: southShard}}
	r.call(fundedBet("b", 60))
	r.want("the payout", r.call(paid), "waits")
	r.want("a reversal meanwhile", r.call(reversal("r", paid)), "undecided")
	r.southSays(recorded(schema.Accepted))
	r.want("once it is credited", r.call(reversal("r", paid)), "waits")
	r.want("what South is asked for", r.forSouth[0].Request.Tagged, schema.KindCharge)
	r.southSays(recorded(schema.Accepted))
	r.want("once it is charged", r.told["r"], "accepted")
}

// North has the account, and South the market. The market is voided once its payout has been reversed.
func TestWhatALossLeavesOfAReversal(t *testing.T) {
	paid := onSouth(payout(ana, "p", 25))
	void := schema.Request{Op: schema.Release, Key: paid.As(schema.KindRelease), BetRequestID: "a"}
	void.ReleaseTerms = schema.ReleaseTerms{ReleaseCause: schema.Void, WholeMarket: true}
	story := []schema.Request{creation("south.m"), cashier(schema.Deposit, ana, "d", 100), onSouth(fundedBet("a", 60)), paid, reversal("r", paid), void}
	for name, c := range map[string]struct {
		loser, keeps int
		want         string
	}{
		"the market loses all three":      {1, 3, "3 rebuilt, 0 refused or undone"},
		"the market keeps the payout":     {1, 4, "2 rebuilt, 0 refused or undone"},
		"the account loses all three":     {0, 3, "3 rebuilt, 0 refused or undone"},
		"the market loses its very start": {1, 0, "0 rebuilt, 8 refused or undone"},
	} {
		r := newLossesRig(t, 1)
		r.settle(story[:c.keeps]...)
		kept := len(r.owners[c.loser].kept)
		r.settle(story[c.keeps:]...)
		var lost [2]int
		lost[c.loser] = len(r.owners[c.loser].kept) - kept
		r.lose(lost)
		r.comeToRest()
		r.reopen()
		r.settle(story[2:]...) // No retry moves any money.
		r.wantBalance(100)

		var rebuilt, refused int
		for _, rec := range r.records() {
			if rec.Rebuilt && (rec.Outcome != schema.Accepted || rec.Undoes()) {
				refused++
			} else if rec.Rebuilt {
				rebuilt++
			}
		}
		if got := fmt.Sprintf("%d rebuilt, %d refused or undone", rebuilt, refused); got != c.want {
			t.Errorf("%s: got %s", name, got)
		}
	}
}

func TestADepositThatMayOnlySeemToPayADebtWaitsForTheHeldStake(t *testing.T) {
	for outcome, want := range map[schema.Outcome]string{schema.Accepted: "accepted", schema.Rejected: "frozen"} {
		r, paid, exclusion := newFundsRig(t), payout(ana, "p", 60), freeze(ana, "self")
		r.call(fundedBet("b", 60))
		r.call(paid)
		r.call(southDebit("open", 90))
		r.want("the reversal", r.call(reversal("r", paid)), "accepted")
		exclusion.Status = schema.Excluded
		r.call(exclusion)
		r.want("a deposit", r.call(cashier(schema.Deposit, ana, "d", 10)), "waits")
		r.call(settle(southDebit("open", 90), outcome))
		r.want("once the bet is decided", r.told["d"], want)
	}
}

// A replica of protocol 14 would take the entry for the end of the freeze.
func TestAFrozenAccountIsExcludedOnlyUnderProtocol15(t *testing.T) {
	r, inForce, exclusion := newFundsRig(t), protocol.Version(14), freeze(ana, "self")
	r.cfg.Protocol, exclusion.Status = func() protocol.Version { return inForce }, schema.Excluded
	r.call(freeze(ana, "inquiry"))
	r.want("during the upgrade", r.call(exclusion), "undecided")
	inForce++
	r.want("after it", r.call(exclusion), "accepted")
	r.want("the status", r.service.ledger.Funds.Account(ana).Status, schema.Frozen)
}
