package service

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

const hugeStake = 1e17

func releaseOf(bet schema.Request) schema.Request {
	return schema.Request{Op: schema.Release, Key: bet.As(schema.KindRelease), BetRequestID: bet.RequestID, ReleaseTerms: schema.ReleaseTerms{ReleaseCause: schema.Cancelled}}
}

func payoutOf(bet schema.Request) schema.Request {
	return onSouth(payout(ana, bet.RequestID, bet.Bet.Stake))
}

var draws = map[string]func(schema.Request) schema.Request{"releases": releaseOf, "payouts": payoutOf}

// churn stakes and draws the same money until the sum of the stakes is past any int64. It returns how long South's log was before, with and without its market.
func churn(t *testing.T, draw func(schema.Request) schema.Request) (r *lossesRig, with, without int) {
	r = newLossesRig(t, 1)
	without = len(r.owners[1].kept)
	r.settle(unlimited("south.m"), cashier(schema.Deposit, ana, "d", hugeStake))
	with = len(r.owners[1].kept)
	for i := range 200 {
		bet := onSouth(fundedBet(fmt.Sprint(i), hugeStake))
		r.settle(bet, draw(bet))
	}
	return r, with, without
}

func unlimited(market string) schema.Request {
	return schema.Request{Op: schema.Create, Key: schema.Key{Market: market}, Rules: schema.Rules{Selections: 1}}
}

func TestALossUndoesNothingForWantOfRoomInAnEscrow(t *testing.T) {
	for name, draw := range draws {
		t.Run(name, func(t *testing.T) {
			r, withMarket, _ := churn(t, draw)
			r.cutSouthTo(withMarket)
			r.comeToRest()
			r.wantBalance(hugeStake)
			r.owners[0].want("what is undone", r.owners[0].service.ledger.Books().Undone[ana], ledger.Undone{})
		})
	}
}

func TestALossOfAMarketUndoesMoreThanABalanceCanHold(t *testing.T) {
	for name, draw := range draws {
		t.Run(name, func(t *testing.T) {
			r, _, withoutMarket := churn(t, draw)
			r.cutSouthTo(withoutMarket)
			r.comeToRest()
			r.wantBalance(hugeStake)
		})
	}
}

// Each stake is paid out to an account of the market's own shard, so both halves of those payouts are lost.
func TestAStakeIsRefundedIfALossTookTheDrawsThatMadeItsRoom(t *testing.T) {
	r := newLossesRig(t, 1)
	r.settle(unlimited("south.m"), unlimited("north.m"), cashier(schema.Deposit, ana, "d", hugeStake), cashier(schema.Deposit, "south.bo", "d", 1))
	sound := len(r.owners[1].kept)
	r.dice = rand.New(alwaysLucky{}) // A lost errand could have a bet aborted.
	for i := range 48 {
		id := fmt.Sprint(i)
		back, home := fundedBet(id, hugeStake), payout(ana, id, hugeStake)
		back.Market, back.Account, home.Market = "north.m", "south.bo", "north.m"
		r.settle(onSouth(fundedBet(id, hugeStake)), onSouth(payout("south.bo", id, hugeStake)), back, home)
	}
	r.cutSouthTo(sound)
	r.comeToRest()
	const stakesThatFit = 46
	r.wantBalance((1 + 48 - stakesThatFit) * hugeStake)
}
