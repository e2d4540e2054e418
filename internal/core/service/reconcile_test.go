package service

import (
	"fmt"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/replica"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// neverReconciles is that part of a callHost, for a shard that has lost nothing.
type neverReconciles struct{}

func (neverReconciles) heldBack(*schema.Request) bool              { return false }
func (neverReconciles) standing(topology.ShardID) *schema.Standing { return nil }
func (neverReconciles) agree(*schema.Request, *schema.Record)      {}

func creation(market string) schema.Request {
	return schema.Request{Op: schema.Create, Key: schema.Key{Market: market}, Rules: schema.Rules{Selections: 1, MaxStake: 90, MaxLiability: 10_000}}
}

// In each story North has the account, and South the market.
func TestWhatALossLeavesOfATransfer(t *testing.T) {
	release := schema.Request{Op: schema.Release, Key: schema.Key{Market: "south.m", Account: ana, RequestID: "r", Tagged: schema.KindRelease}, BetRequestID: "b"}
	release.ReleaseCause = schema.Cancelled
	story := []schema.Request{
		creation("south.m"), cashier(schema.Deposit, ana, "d", 100), onSouth(fundedBet("a", 60)), onSouth(fundedBet("b", 30)), release, onSouth(payout(ana, "p", 25)),
	}
	for name, c := range map[string]struct {
		north, south int // How many of the story's steps each keeps.
		want         string
	}{
		"nothing is lost":                    {6, 6, "balance 65, debt 0, escrow 35, 0 repairs"},
		"the market gets all of it back":     {6, 1, "balance 65, debt 0, escrow 35, 4 repairs"},
		"so does the account":                {2, 6, "balance 65, debt 0, escrow 35, 4 repairs"},
		"a lost deposit leaves a debt":       {0, 6, "balance 0, debt 35, escrow 35, 4 repairs"},
		"a lost market gives and takes back": {6, 0, "balance 100, debt 0, escrow 0, 8 repairs, 90 refunded, 55 reversed"},
	} {
		r := newLossesRig(t, 1)
		var lengths [][2]int
		measure := func() { lengths = append(lengths, [2]int{len(r.owners[0].kept), len(r.owners[1].kept)}) }
		for _, req := range story {
			measure()
			r.settle(req)
		}
		measure()
		for range 3 * firstDepth { // The halves that survive are not the newest entries.
			for _, market := range []string{"north.other", "south.other"} {
				r.send(schema.Request{Op: schema.Resolve, Key: schema.Key{Market: market, Account: "plain", RequestID: fmt.Sprint(len(r.owners[0].kept))}})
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
		r.settle(story[2:]...) // No retry moves any money.
		r.audit()

		repairs := 0
		for _, rec := range r.records() {
			if rec.Rebuilt {
				repairs++
			}
		}
		account := r.owners[0].service.ledger.Funds.Account(ana)
		got := fmt.Sprintf("balance %d, debt %d, escrow %d, %d repairs", account.Balance, account.Debt, r.owners[1].service.ledger.Books().Escrow, repairs)
		if u, ok := r.owners[0].service.ledger.Books().Undone[ana]; ok {
			got += fmt.Sprintf(", %d refunded, %d reversed", u.Refunded, u.Reversed)
		}
		if got != c.want || (account.Status == schema.Frozen) != (account.Debt > 0) {
			t.Errorf("%s: got %s, and the status %v", name, got, account.Status)
		}
	}
}

// anyRequest draws from so few keys that most are retries, often with other terms.
func (r *lossesRig) anyRequest() schema.Request {
	pick := func(choices ...string) string { return choices[r.dice.IntN(len(choices))] }
	id := func() string { return fmt.Sprint("k", r.dice.IntN(6)) }
	market, account, amount := pick("north.m", "south.m"), pick(ana, "south.bo"), 10*r.dice.Int64N(10)+10
	req := fundedBet(id(), amount)
	req.Market, req.Account = market, account
	switch r.dice.IntN(13) {
	case 0:
		return creation(market)
	case 1, 2:
		return cashier(schema.Deposit, account, id(), 2*amount)
	case 3:
		return cashier(schema.Withdraw, account, "w"+id(), amount)
	case 4:
		return schema.Request{Op: schema.Resolve, Key: req.Key}
	case 5, 6:
		return schema.Request{Op: schema.PayOut, Key: req.As(schema.KindPayout), Amount: amount}
	case 8:
		return schema.Request{Op: schema.ReversePayout, Key: req.As(schema.KindReversal), BetRequestID: r.anyPayoutID(req.Key, id())}
	case 7:
		return schema.Request{
			Op: schema.Release, Key: req.As(schema.KindRelease), BetRequestID: id(), Amount: 10 * r.dice.Int64N(3),
			ReleaseTerms: schema.ReleaseTerms{ReleaseCause: schema.Lapsed},
		}
	}
	return req
}

func TestNoLossesMakeOrDestroyMoney(t *testing.T) {
	seeds := uint64(400)
	if testing.Short() {
		seeds = 30
	}
	repairs := map[schema.Kind]int{}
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
				if rec.Rebuilt && rec.Outcome == schema.Accepted {
					repairs[rec.Kind()]++
				}
			}
		})
	}
	if t.Log(repairs); !testing.Short() && len(repairs) != 12 {
		t.Errorf("only these kinds of half were repaired: %v", repairs)
	}
}

// settle repeats some requests until no lost errand can have left them undecided.
func (r *lossesRig) settle(requests ...schema.Request) {
	for _, req := range requests {
		for range 5 {
			r.send(req)
			r.comeToRest()
		}
	}
}

func onSouth(req schema.Request) schema.Request {
	req.Market = "south.m"
	return req
}

// newLosingRig has an account in North, and a market in South with one bet. It also returns how long South's log is.
func newLosingRig(t *testing.T) (r *lossesRig, sound int) {
	r = newLossesRig(t, 1)
	r.settle(creation("south.m"), cashier(schema.Deposit, ana, "d", 1000), onSouth(fundedBet("first", 50)))
	return r, len(r.owners[1].kept)
}

func (r *lossesRig) cutSouthTo(length int) { r.lose([2]int{0, len(r.owners[1].kept) - length}) }

func (r *lossesRig) wantBalance(want int64) {
	r.Helper()
	r.audit()
	r.owners[0].want("the balance", r.owners[0].service.ledger.Funds.Account(ana).Balance, want)
}

func TestALossRebuildsOnlyTheBetsThatWereAccepted(t *testing.T) {
	r, sound := newLosingRig(t)
	r.settle(onSouth(fundedBet("accepted", 7)), onSouth(fundedBet("too-large", 100)))
	undecided := onSouth(fundedBet("undecided", 20))
	r.send(undecided.DebitRequest(r.owners[1].service.stamp()))
	r.turn(r.owners[0])
	r.turn(r.owners[0])
	r.cutSouthTo(sound)
	r.comeToRest()
	r.wantBalance(1000 - 50 - 7)
}

func TestAfterALossNothingIsDebitedUntilTheMarketHasReconciled(t *testing.T) {
	r, sound := newLosingRig(t)
	r.cutSouthTo(sound)
	market := r.owners[1]
	for range 3 {
		r.errands = nil
		r.send(onSouth(fundedBet("retry", 7)))
		r.turn(market)
	}
	market.want("debits asked for", market.service.calls.payments.asking.open(), 0)
}

func TestAReplicaThatHasYetToLearnOfALossShowsNoDebit(t *testing.T) {
	r := newFundsRig(t)
	debit := southDebit("b", 10)
	r.want("before the loss", r.call(debit), "accepted")
	r.cfg.Start = replica.Start{Epoch: 9, End: r.end()}
	r.want("after it", r.call(debit), "undecided")
}

// A second loss takes the rejection that had a credit reversed. The payout's retry is accepted, and its credit is overtaken.
func TestACreditThatALossReversedCanBeMadeAgain(t *testing.T) {
	r := newFundsRig(t)
	credit := func(id string, epoch topology.Epoch, serial uint64) schema.Request {
		paid := schema.Record{Key: onSouth(payout(ana, id, 5)).Key, Position: 1, Outcome: schema.Accepted, Amount: 5, Epoch: epoch}
		return new(ledger.NewTransfer(&paid, ledger.Pack(&paid), serial, 1)).CreditRequest(southShard)
	}
	r.call(credit("p", 1, 1))
	books, first := r.service.ledger, credit("p", 1, 1)
	newest, _, _, _ := books.Find(first.Key)
	rejection := (&schema.Record{Key: first.Mirror(), Outcome: schema.Rejected}).Offer(schema.Stamp{Shard: southShard, Epoch: 2})
	r.service.draft.Agree(&rejection, &newest, 1, func() bool { return true })
	r.work()
	r.call(credit("q", 3, 2))
	r.wantMoney(105, 0)

	r.open()
	again := credit("p", 3, 1)
	_, p, _ := books.FindPosting(&again, new(schema.Record))
	r.want("memory's word on it", p, ledger.Unknown)
}

// open shows the ledger an Opening at this very moment. The replica is of no use afterwards.
func (r *fundsRig) open() {
	books := r.service.ledger
	books.DropDraft()
	if err := books.Apply(books.Applied()+1, 3, ledger.Opening(r.cfg.Shard, "again", 1<<32, r.now.Wall), nil); err != nil {
		r.Fatal(err)
	}
}

func TestALossLeavesNoRefundedDebitToPayForARetry(t *testing.T) {
	r, debit := newFundsRig(t), southDebit("b", 10)
	r.call(debit)
	r.call(settle(debit, schema.Rejected))
	r.open()
	debit.Heard.Stamp.Epoch = 3
	_, p, _ := r.service.ledger.FindPosting(&debit, new(schema.Record))
	r.want("the retry's debit", p, ledger.Absent)
}

func TestAfterALossNothingIsWithdrawnAbortedOrClosedUntilTheBooksAgree(t *testing.T) {
	for name, c := range map[string]struct {
		loser int
		early schema.Request
	}{
		"the debit is lost":        {0, cashier(schema.Withdraw, ana, "all", 950)},
		"the bet is lost":          {1, schema.Request{Op: schema.Resolve, Key: onSouth(fundedBet("second", 7)).Key}},
		"and its retry is late":    {1, late(onSouth(fundedBet("second", 7)))},
		"and its market is closed": {1, schema.Request{Op: schema.SetStatus, Key: schema.Key{Market: "south.m", RequestID: "close"}, Status: schema.Closed}},
	} {
		t.Run(name, func(t *testing.T) {
			r, _ := newLosingRig(t)
			before := len(r.owners[c.loser].kept)
			r.settle(onSouth(fundedBet("second", 7)))
			var lost [2]int
			lost[c.loser] = len(r.owners[c.loser].kept) - before
			r.lose(lost)
			for range 5 { // No errand is delivered.
				r.reopen()
				r.send(c.early)
				r.turn(r.owners[c.loser])
			}
			r.comeToRest()
			r.wantBalance(1000 - 50 - 7)
		})
	}
}

func TestAfterALossAShardThatMissesOneQuestionIsNotTakenForStopped(t *testing.T) {
	r := newLossesRig(t, 1)
	r.lose([2]int{})
	o := r.owners[1]
	for len(r.errands) == 0 {
		r.turn(o)
	}
	for _, e := range r.errands {
		o.Answer(e.ticket.Tag, &call.Answer{Code: call.Unavailable})
	}
	r.reopen()
	for range 10 {
		r.turn(o)
		r.send(creation("south.m"))
	}
	o.want("its halts and markets", []int{len(o.service.ledger.Halts()), o.service.ledger.LiveMarkets()}, []int{0, 0})
}

func TestAfterALossAShardWithoutFundsWaitsForAStoppedOneOnlyWhileHalted(t *testing.T) {
	r := newLossesRig(t, 1)
	r.lose([2]int{})
	o := r.owners[1]
	createAlone := func() {
		for range 10 * stoppedAfter {
			r.turn(o)
			for _, e := range r.errands {
				o.Answer(e.ticket.Tag, &call.Answer{Code: call.Unavailable})
			}
			r.errands = nil
			r.send(creation("south.m"))
		}
	}
	createAlone()
	o.want("its markets, while it is halted", o.service.ledger.LiveMarkets(), 0)
	r.reopen()
	createAlone()
	o.want("its markets, and whether it still reconciles", []any{o.service.ledger.LiveMarkets(), o.service.ledger.Funds.Reconciling()}, []any{1, true})
}

func TestReconcilingOverflowsNoBalance(t *testing.T) {
	t.Run("the account loses all", func(t *testing.T) { loseHugeStakes(t, 0) })
	t.Run("the market does", func(t *testing.T) { loseHugeStakes(t, 1) })
}

func loseHugeStakes(t *testing.T, loser int) {
	const huge = 1e17
	r, market := newLossesRig(t, 1), creation("south.m")
	market.Rules = schema.Rules{Selections: 1}
	r.settle(market, cashier(schema.Deposit, ana, "d", huge))
	kept := len(r.owners[loser].kept)
	for i := range 200 {
		bet := onSouth(fundedBet(fmt.Sprint(i), huge))
		release := schema.Request{Op: schema.Release, Key: bet.As(schema.KindRelease), BetRequestID: bet.RequestID}
		release.ReleaseCause = schema.Cancelled
		r.settle(bet)
		r.settle(release)
	}
	var lost [2]int
	lost[loser] = len(r.owners[loser].kept) - kept
	r.lose(lost)
	r.comeToRest()
	if got := r.owners[0].service.ledger.Funds.Account(ana).Balance; got != huge {
		t.Fatalf("it ends with %d", got)
	}
	var before int64
	for _, rec := range r.records() {
		if rose := rec.Balance > before; rec.OnStatement() && rose == (rec.Tagged == schema.KindDebit || rec.UndoesCredit()) {
			t.Fatalf("entry %d, a %v, takes the balance from %d to %d", rec.Position, rec.Tagged, before, rec.Balance)
		} else if rec.OnStatement() {
			before = rec.Balance
		}
	}
}
