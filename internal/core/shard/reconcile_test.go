package shard

import (
	"fmt"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// neverReconciles is that part of a callHost, for a shard that has lost nothing.
type neverReconciles struct{}

func (neverReconciles) heldBack(*ledger.Request) bool              { return false }
func (neverReconciles) standing(topology.ShardID) *ledger.Standing { return nil }
func (neverReconciles) agree(*ledger.Request, *ledger.Record)      {}

func creation(market string) ledger.Request {
	return ledger.Request{Op: ledger.Create, Key: ledger.Key{Market: market}, Rules: ledger.Rules{Selections: 1, MaxStake: 90, MaxLiability: 10_000}}
}

// In each story North has the account, and South the market.
func TestWhatALossLeavesOfATransfer(t *testing.T) {
	onSouth := func(req ledger.Request) ledger.Request { req.Market = "south.m"; return req }
	release := ledger.Request{Op: ledger.Release, Key: ledger.Key{Market: "south.m", Account: ana, RequestID: "r", Tagged: ledger.KindRelease}, BetRequestID: "b"}
	release.ReleaseCause = ledger.Cancelled
	story := []ledger.Request{
		creation("south.m"), cashier(ledger.Deposit, ana, "d", 100), onSouth(fundedBet("a", 60)), onSouth(fundedBet("b", 30)), release, onSouth(payout(ana, "p", 25)),
	}
	for name, c := range map[string]struct {
		north, south int // How many of the story's steps each keeps.
		want         string
	}{
		"nothing is lost":                    {6, 6, "balance 65, debt 0, escrow 35, 0 repairs"},
		"the market gets all of it back":     {6, 1, "balance 65, debt 0, escrow 35, 4 repairs"},
		"so does the account":                {2, 6, "balance 65, debt 0, escrow 35, 4 repairs"},
		"a lost deposit leaves a debt":       {0, 6, "balance 0, debt 35, escrow 35, 4 repairs"},
		"a lost market gives and takes back": {6, 0, "balance 100, debt 0, escrow 0, 8 repairs"},
	} {
		r := newLossesRig(t, 1)
		var lengths [][2]int
		measure := func() { lengths = append(lengths, [2]int{len(r.owners[0].kept), len(r.owners[1].kept)}) }
		play := func(steps []ledger.Request) {
			for _, req := range steps {
				measure()
				for range 5 { // Some errands are lost.
					r.send(req)
					r.comeToRest()
				}
			}
		}
		play(story)
		measure()
		for range 3 * firstDepth { // The halves that survive are not the newest entries.
			for _, market := range []string{"north.other", "south.other"} {
				r.send(ledger.Request{Op: ledger.Resolve, Key: ledger.Key{Market: market, Account: "plain", RequestID: fmt.Sprint(len(r.owners[0].kept))}})
			}
			r.step()
		}
		var lost [2]int
		for i, kept := range [2]int{c.north, c.south} {
			if kept < len(story) {
				lost[i] = len(r.owners[i].kept) - lengths[kept][i]
			}
		}
		r.lose(lost)
		r.comeToRest()
		r.reopen()
		play(story[2:]) // No retry moves any money.
		r.audit()

		repairs := 0
		for _, rec := range r.records() {
			if rec.Rebuilt {
				repairs++
			}
		}
		account := r.owners[0].service.ledger.Funds.Account(ana)
		got := fmt.Sprintf("balance %d, debt %d, escrow %d, %d repairs", account.Balance, account.Debt, r.owners[1].service.ledger.Books().Escrow, repairs)
		if got != c.want || (account.Status == ledger.Frozen) != (account.Debt > 0) {
			t.Errorf("%s: got %s, and the status %v", name, got, account.Status)
		}
	}
}

// anyRequest draws from so few keys that most are retries, often with other terms.
func (r *lossesRig) anyRequest() ledger.Request {
	pick := func(choices ...string) string { return choices[r.dice.IntN(len(choices))] }
	id := func() string { return fmt.Sprint("k", r.dice.IntN(6)) }
	market, account, amount := pick("north.m", "south.m"), pick(ana, "south.bo"), 10*r.dice.Int64N(10)+10
	req := fundedBet(id(), amount)
	req.Market, req.Account = market, account
	switch r.dice.IntN(12) {
	case 0:
		return creation(market)
	case 1, 2:
		return cashier(ledger.Deposit, account, id(), 2*amount)
	case 3:
		return cashier(ledger.Withdraw, account, "w"+id(), amount)
	case 4:
		return ledger.Request{Op: ledger.Resolve, Key: req.Key}
	case 5, 6:
		return ledger.Request{Op: ledger.PayOut, Key: req.As(ledger.KindPayout), Amount: amount}
	case 7:
		return ledger.Request{
			Op: ledger.Release, Key: req.As(ledger.KindRelease), BetRequestID: id(), Amount: 10 * r.dice.Int64N(3),
			ReleaseTerms: ledger.ReleaseTerms{ReleaseCause: ledger.Lapsed},
		}
	}
	return req
}

func TestNoLossesMakeOrDestroyMoney(t *testing.T) {
	seeds := uint64(400)
	if testing.Short() {
		seeds = 30
	}
	repairs := map[ledger.Kind]int{}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			r := newLossesRig(t, seed)
			for range 6 {
				for range r.dice.IntN(70) {
					r.send(r.anyRequest())
					r.reopen()
					r.step()
				}
				if r.dice.IntN(2) == 0 {
					r.comeToRest()
					r.audit()
				}
				r.lose([2]int{r.dice.IntN(1 << r.dice.IntN(7)), r.dice.IntN(1 << r.dice.IntN(7))})
			}
			r.comeToRest()
			r.audit()
			for _, rec := range r.records() {
				if rec.Rebuilt && rec.Outcome == ledger.Accepted {
					repairs[rec.Kind()]++
				}
			}
		})
	}
	if t.Log(repairs); !testing.Short() && len(repairs) != 9 {
		t.Errorf("only these kinds of half were repaired: %v", repairs)
	}
}
