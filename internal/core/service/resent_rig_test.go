package service

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// lastAnswer keeps what a request was told. Its record is a copy.
type lastAnswer struct {
	record       schema.Record
	unacceptable bool
	code         call.Code
	detail       string
	came         bool
}

func (l *lastAnswer) Answer(_ uint64, a *call.Answer) {
	l.came, l.detail = true, a.Detail
	if l.code, l.unacceptable = a.Code, a.Subcode == call.Unacceptable; a.Code == call.OK {
		l.record = *a.Record.Unpack()
	}
}

// insist repeats a request until it has a record, or is told that it can have none.
func (r *lossesRig) insist(req schema.Request) *lastAnswer {
	r.Helper()
	var told *lastAnswer
	for range 50 {
		o := r.ownerOf(&req.Key)
		told = new(lastAnswer)
		o.Submit(o.now, &call.Call{Request: req, Ticket: call.Ticket{Caller: told}})
		for !told.came { // Every call has a deadline.
			r.step()
		}
		if r.comeToRest(); !told.code.Undecided() || told.unacceptable {
			return told
		}
	}
	r.Fatalf("%v is never decided: %s", req.Key, told.detail)
	return nil
}

func resent(req schema.Request) schema.Request {
	req.Resent = true
	return req
}

// desk is an operator who keeps true records of what was accepted, and sends them again in the order of homeward books resend.
type desk struct {
	*lossesRig
	accepted []schema.Request
	bets     []schema.Request
	voided   map[string]bool
	serial   int
}

var (
	deskMarkets  = []string{"north.m", "south.m", "north.n", "south.n"}
	deskAccounts = []string{ana, "south.bo", "north.cy", "plain"}
)

func (d *desk) try(req schema.Request) bool {
	d.serial++
	req.RequestID = fmt.Sprint("k", d.serial)
	ok := d.insist(req).record.Outcome == schema.Accepted
	if ok && req.Op == schema.Place {
		d.bets = append(d.bets, req)
	} else if ok {
		d.accepted = append(d.accepted, req)
	}
	return ok
}

func (d *desk) all(op schema.Op, keep func(schema.Request) bool) []schema.Request {
	kept := slices.DeleteFunc(slices.Clone(d.accepted), func(r schema.Request) bool { return r.Op != op || keep != nil && !keep(r) })
	d.dice.Shuffle(len(kept), func(i, j int) { kept[i], kept[j] = kept[j], kept[i] })
	return kept
}

func (d *desk) isReversed(payout schema.Request) bool {
	return slices.ContainsFunc(d.accepted, func(r schema.Request) bool { return r.Op == schema.ReversePayout && r.BetRequestID == payout.RequestID })
}

func (d *desk) stands(payout schema.Request) bool { return !d.isReversed(payout) }

func partOf(bet schema.Request, amount int64) schema.Request {
	return schema.Request{Op: schema.Release, Key: bet.As(schema.KindRelease), BetRequestID: bet.RequestID, Amount: amount, ReleaseTerms: schema.ReleaseTerms{ReleaseCause: schema.Void}}
}

// void gives back the rest of each bet that the ledger has.
func (d *desk) void(market string) {
	for _, bet := range d.bets {
		if bet.Market == market && d.recordOf(bet.Key).Outcome == schema.Accepted {
			rest := partOf(bet, 0)
			rest.RequestID, rest.WholeMarket = "void:"+bet.RequestID, true
			if rec := d.insist(rest).record; rec.Outcome != schema.Accepted && rec.Reason != schema.OverRelease {
				d.Fatalf("a void met %+v", rec)
			}
		}
	}
}

// trade does one thing at random. Payouts and withdrawals often take all that there is, so that their order matters.
func (d *desk) trade() {
	market, account := deskMarkets[d.dice.IntN(len(deskMarkets))], deskAccounts[d.dice.IntN(len(deskAccounts))]
	funded, amount := deskAccounts[d.dice.IntN(3)], 10+10*d.dice.Int64N(9)
	reverse := func(payout schema.Request) { d.try(reversal("", payout)) }
	switch luck := d.dice.IntN(30); {
	case luck < 3:
		d.try(cashier(schema.Deposit, funded, "", amount))
	case luck < 11:
		bet := fundedBet("", amount)
		bet.Market, bet.Account = market, account
		d.try(bet)
	case luck < 15:
		d.try(cashier(schema.Withdraw, funded, "", max(1, d.ownerOf(&schema.Key{Market: funded}).service.ledger.Funds.Account(funded).Balance)))
	case luck < 20:
		pay := payout(account, "", 0)
		for pay.Market, pay.Amount = market, 320; pay.Amount >= 10 && !d.try(pay); {
			pay.Amount /= 2
		}
	case luck < 24:
		if payouts := d.all(schema.PayOut, d.stands); len(payouts) > 0 {
			reverse(payouts[0])
		}
	case luck < 27 && len(d.bets) > 0:
		d.try(partOf(d.bets[d.dice.IntN(len(d.bets))], 10*d.dice.Int64N(3)))
	case luck == 27:
		stop := freeze(funded, "")
		stop.Status += schema.Status(d.dice.IntN(2))
		d.try(stop)
	case luck >= 28:
		d.try(schema.Request{Op: schema.SetStatus, Key: schema.Key{Market: market}, Status: schema.Closed})
		if luck == 29 {
			for _, payout := range d.all(schema.PayOut, func(r schema.Request) bool { return r.Market == market && d.stands(r) }) {
				reverse(payout)
			}
			d.void(market)
			d.voided[market] = true
		}
	}
}

// resend takes so many of the command's steps, and reports whether that was all.
func (d *desk) resend(steps int) bool {
	send := func(requests []schema.Request, mark func(schema.Request) schema.Request) func() {
		return func() {
			for _, req := range requests {
				told := d.insist(mark(req))
				lostItsBet := told.record.Reason == schema.UnknownBet && d.recordOf(schema.Key{Market: req.Market, Account: req.Account, RequestID: req.BetRequestID}).Outcome != schema.Accepted
				if told.record.Outcome != schema.Accepted && !lostItsBet && told.record.Reason != schema.MarketClosed {
					d.Fatalf("the true line %v got the outcome %d, for the reason %d", req.Key, told.record.Outcome, told.record.Reason)
				}
			}
		}
	}
	asItWas := func(r schema.Request) schema.Request { return r }
	toBeReversed := func(r schema.Request) schema.Request {
		r.Resent, r.ToBeReversed = true, true
		return r
	}
	all := []func(){
		send(d.all(schema.SetStatus, nil), asItWas),
		send(d.all(schema.SetAccountStatus, nil), asItWas),
		send(d.all(schema.Deposit, nil), resent),
		d.endHalts,
		send(d.all(schema.PayOut, d.isReversed), toBeReversed),
		send(d.all(schema.ReversePayout, nil), resent),
		send(d.all(schema.Release, func(r schema.Request) bool { return r.Amount > 0 }), resent),
		send(d.all(schema.Release, func(r schema.Request) bool { return r.Amount == 0 }), resent),
		func() {
			for _, market := range deskMarkets {
				if d.voided[market] {
					d.void(market)
				}
			}
		},
		send(d.all(schema.PayOut, d.stands), resent),
		send(d.all(schema.Withdraw, nil), resent),
		func() {
			for _, o := range d.owners {
				o.want("the market that lacks a reversal", o.service.ledger.Funds.LacksReversal(), "")
			}
			for slices.ContainsFunc(d.owners[:], func(o *keptOwner) bool { return o.service.ledger.Funds.OnHold() }) {
				d.reopen()
				d.comeToRest()
			}
		},
	}
	for _, step := range all[:min(steps, len(all))] {
		step()
	}
	return steps >= len(all)
}

// check adds up the desk's own records. All that it asks the ledger is which bets have survived.
func (d *desk) check() {
	want := map[string]int64{}
	for _, r := range d.accepted {
		switch {
		case r.Op == schema.Deposit, r.Op == schema.PayOut && d.stands(r):
			want[r.Account] += r.Amount
		case r.Op == schema.Withdraw:
			want[r.Account] -= r.Amount
		}
	}
	for _, bet := range d.bets {
		left := bet.Bet.Stake
		for _, r := range d.all(schema.Release, func(r schema.Request) bool { return r.BetRequestID == bet.RequestID }) {
			if left -= r.Amount; r.Amount == 0 {
				left = 0
				break
			}
		}
		if !d.voided[bet.Market] && d.recordOf(bet.Key).Outcome == schema.Accepted {
			want[bet.Account] -= left
		}
	}
	for _, name := range deskAccounts[:3] {
		if a := d.ownerOf(&schema.Key{Market: name}).service.ledger.Funds.Account(name); a.Balance-a.Debt != want[name] {
			d.Errorf("%s has %d and owes %d, want %d", name, a.Balance, a.Debt, want[name])
		}
	}
	for _, o := range d.owners {
		o.want("the debts that pass for lost money", o.service.ledger.Funds.CountDebtors(), 0)
	}
	d.audit()
}

func TestATrueFileAlwaysGoesThroughAndLeavesEveryBalanceAsItWas(t *testing.T) {
	seeds := uint64(300)
	if testing.Short() {
		seeds = 20
	}
	excused := map[schema.Kind]int{}
	for seed := range seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			d := &desk{lossesRig: newLossesRig(t, seed), voided: map[string]bool{}}
			for _, market := range deskMarkets {
				d.insist(creation(market))
			}
			sound := [2]int{len(d.owners[0].kept), len(d.owners[1].kept)}
			lose := func() {
				var lost [2]int
				for i, o := range d.owners {
					lost[i] = d.dice.IntN(len(o.kept)-sound[i]+1) >> d.dice.IntN(3)
				}
				d.lose(lost)
				d.comeToRest()
			}
			for _, account := range deskAccounts[:3] {
				d.try(cashier(schema.Deposit, account, "", 200))
			}
			if seed%2 == 0 { // The closes survive, so only corrections can overdraw an escrow.
				for range 25 {
					d.trade()
				}
				for _, market := range deskMarkets {
					d.try(schema.Request{Op: schema.SetStatus, Key: schema.Key{Market: market}, Status: schema.Closed})
				}
				sound = [2]int{len(d.owners[0].kept), len(d.owners[1].kept)}
			}
			for range 2 {
				for range 20 + d.dice.IntN(30) {
					d.trade()
				}
				for lose(); !d.resend(d.dice.IntN(40)); { // A run may be cut short by another loss.
					lose()
				}
				d.check()
			}
			for _, rec := range d.records() {
				if rec.Resent {
					excused[rec.Kind()]++
				}
			}
		})
	}
	if t.Log(excused); !testing.Short() && min(excused[schema.KindPayout], excused[schema.KindCashier]) < 30 {
		t.Errorf("the histories seldom needed the rule: %v", excused)
	}
}

// Chance seldom draws this. Both logs lose a stake, and the payout that spent it is rebuilt.
func TestAResentReleaseOverdrawsAMarketThatHasLostStakes(t *testing.T) {
	r, _ := newLosingRig(t)
	r.settle(cashier(schema.Deposit, "south.bo", "d", 40))
	sound, lost := len(r.owners[1].kept), onSouth(fundedBet("lost", 40))
	lost.Account = "south.bo"
	r.settle(lost, onSouth(payout(ana, "p", 80)))
	r.cutSouthTo(sound)
	r.comeToRest()
	r.endHalts()
	release := partOf(onSouth(fundedBet("first", 50)), 10)
	r.insist(resent(release))
	r.wantBalance(1000 - 50 + 80 + 10)
	r.audit()
}

func closing(market string) schema.Request {
	return schema.Request{Op: schema.SetStatus, Key: schema.Key{Market: market, RequestID: "end"}, Status: schema.Closed}
}

func (r *lossesRig) loseNothing() {
	r.lose([2]int{})
	r.comeToRest()
}

func TestAnEarlierLosssOverdraftKeepsNoLaterHold(t *testing.T) {
	r, _ := newLosingRig(t)
	r.loseNothing()
	r.insist(closing("south.m"))
	r.endHalts()
	r.insist(resent(onSouth(payout(ana, "right", 100))))
	r.reopen()
	r.comeToRest()

	r.loseNothing()
	r.endHalts()
	wrong, south := resent(onSouth(payout(ana, "wrong", 100))), r.owners[1]
	wrong.ToBeReversed = true
	r.insist(wrong)
	south.want("the market that lacks a reversal", south.service.ledger.Funds.LacksReversal(), "south.m")
	r.insist(resent(reversal("undo", wrong)))
	south.want("the market that still lacks one", south.service.ledger.Funds.LacksReversal(), "")
	r.wantBalance(1000 - 50 + 100)
}

// Nothing makes the operator of plain accounts end a hold.
func TestAPlainMarketThatClosedBetweenTwoLossesIsNotOverdrawn(t *testing.T) {
	r, _ := newLosingRig(t)
	r.settle(creation("south.resent"), creation("south.late"))
	r.loseNothing()
	r.insist(closing("south.resent"))
	r.endHalts()
	r.insist(closing("south.m"))
	r.loseNothing()
	r.endHalts()
	r.insist(closing("south.late"))
	for market, refused := range map[string]bool{"south.resent": false, "south.m": true, "south.late": false} {
		pay := resent(payout("plain", "p", 10))
		pay.Market = market
		r.owners[1].want("whether an overdraft is refused on "+market, r.insist(pay).unacceptable, refused)
	}
}

func TestAResentDepositPassesAnExclusionOnlyUntilTheHoldEnds(t *testing.T) {
	r, _ := newLosingRig(t)
	exclusion := freeze(ana, "self")
	exclusion.Status = schema.Excluded
	r.settle(exclusion)
	r.loseNothing()
	r.insist(resent(cashier(schema.Deposit, ana, "lost", 5)))
	r.reopen()
	r.comeToRest()
	r.owners[0].want("whether a later one is refused", r.insist(resent(cashier(schema.Deposit, ana, "late", 7))).unacceptable, true)
	r.wantBalance(1000 - 50 + 5)
}
