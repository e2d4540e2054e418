package service

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/replica"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

func TestAFundedBetIsDebitedOnceAndRefundedIfItIsRejected(t *testing.T) {
	r := newFundsRig(t)
	r.want("a bet over the limit", r.call(fundedBet("large", 95)), "too large")
	r.wantMoney(100, 0)
	for range 2 {
		r.want("a bet", r.call(fundedBet("b", 60)), "accepted")
		r.wantMoney(40, 0)
	}
	r.want("another", r.call(fundedBet("c", 60)), "short")
	r.call(freeze(ana, "f"))
	r.want("after a freeze", r.call(fundedBet("d", 1)), "frozen")
	r.wantMoney(40, 0)
	r.wait(2 * sweepEvery)
	r.Backlog(func(what string, n int) { r.want(what, n, 0) })
}

func TestARetryWithALargerStakeCannotRideOnTheFirstDebit(t *testing.T) {
	r := newFundsRig(t)
	first := fundedBet("b", 10)
	r.call(first.DebitRequest(r.service.stamp())) // The replica that asked for it has died.
	r.want("the retry", r.call(fundedBet("b", 80)), "conflict")
	r.wait(sweepEvery)
	r.wantMoney(90, 0)
	market, _ := r.service.ledger.Head("north.m")
	r.want("the escrow", market.Escrow, 10)
}

func TestARequestThatIsShortOnlyOfHeldMoneyWaitsForItsFate(t *testing.T) {
	for outcome, want := range map[schema.Outcome]string{schema.Accepted: "short", schema.Rejected: "accepted"} {
		r := newFundsRig(t)
		r.call(southDebit("open", 50))
		r.want("a withdrawal of more than there could be", r.call(cashier(schema.Withdraw, ana, "more", 101)), "short")
		r.want("a withdrawal of everything", r.call(cashier(schema.Withdraw, ana, "all", 100)), "waits")
		r.call(settle(southDebit("open", 50), outcome))
		r.want("once the bet is decided", r.told["all"], want)
	}
}

func TestAStoppedShardDoesNotSlowAnAccountsOtherBets(t *testing.T) {
	r := newFundsRig(t)
	r.call(southDebit("stuck", 50))
	r.call(cashier(schema.Withdraw, ana, "most", 90))
	r.want("a bet that it can pay for", r.call(fundedBet("b", 1)), "accepted")
	r.wait(parkFor + replica.RenewEvery)
	r.want("the withdrawal", r.told["most"], "undecided")
}

func TestAParkedDebitThatIsSentTwiceTakesTheMoneyOnce(t *testing.T) {
	r := newFundsRig(t)
	r.call(southDebit("open", 90))
	r.call(southDebit("twice", 20))
	r.call(southDebit("twice", 20))
	r.call(settle(southDebit("open", 90), schema.Rejected))
	r.wantMoney(80, 20)
}

// A smaller stake under the same key need not wait. The lease lapses while that is applied, so the draft
// no longer has the key by the time that the parked one is looked at again.
func TestAParkedDebitWhoseKeyIsDecidedMeanwhileTakesNoMoney(t *testing.T) {
	r := newFundsRig(t)
	r.call(southDebit("open", 90))
	r.want("the larger stake", r.call(southDebit("twice", 20)), "waits")
	r.pass(r.service.tenure.Lease().Left(r.now.Mono) - time.Millisecond)
	r.sync()
	r.offer(southDebit("twice", 5))
	r.TakeCalls(r.now)
	r.service.Seal() // As when the batch is full.
	r.pass(time.Millisecond)
	r.sync()
	r.acks(r.others()...)
	r.wantMoney(5, 95)
	r.wait(2 * replica.RenewEvery)
	r.call(settle(southDebit("open", 90), schema.Rejected))
	r.wantMoney(95, 5)
}

func TestARequestForADebitThatHasBeenForgottenIsNotTakenForNew(t *testing.T) {
	r := newFundsRig(t)
	r.call(southDebit("b", 10))
	r.call(settle(southDebit("b", 10), schema.Accepted))
	r.wait(MaxWait)
	r.call(bet("plain"))
	r.want("a delayed copy", r.call(southDebit("b", 10)), "undecided")
	r.wantMoney(90, 0)
}

func TestATokenThatIsRevokedWhileItsRequestIsParkedMovesNoMoney(t *testing.T) {
	for _, req := range []schema.Request{fundedBet("r", 80), cashier(schema.Withdraw, ana, "r", 80)} {
		r := newFundsRig(t)
		r.call(southDebit("open", 50))
		req.Bearer = 7
		r.want("at first", r.call(req), "waits")
		r.cfg.Revoked = func(uint64) bool { return true }
		r.call(settle(southDebit("open", 50), schema.Rejected))
		r.want("in the end", r.told["r"], "undecided")
		r.wantMoney(100, 0)
	}
}

func TestNoBetIsDebitedThatItsReplicaCouldNotPlace(t *testing.T) {
	for name, c := range map[string]struct {
		cause  func(*replicaRig, *call.Call)
		debits int
	}{
		"in health":            {func(*replicaRig, *call.Call) {}, 1},
		"during a failover":    {func(r *replicaRig, _ *call.Call) { r.run(r.cfg.Lease + replica.RenewEvery) }, 1},
		"long without owner":   {func(r *replicaRig, _ *call.Call) { r.run(MaxWait) }, 0},
		"with a doubted token": {func(_ *replicaRig, c *call.Call) { c.Doubted = true }, 0},
		"cut off": {func(r *replicaRig, _ *call.Call) {
			r.reports(nil, r.others()...)
			r.pass(time.Second)
		}, 0},
		"under a full owner": {func(r *replicaRig, _ *call.Call) {
			renewal := r.renewal(message.Cursors{})
			renewal.Full = true
			r.hear(north, renewal)
		}, 0},
	} {
		r, call := newSouthRig(t), &call.Call{Request: fundedBet("b", 1)}
		r.Tick(r.now)
		c.cause(r, call)
		r.take(call)
		r.want(name+": debits", len(r.effects.Calls), c.debits)
		r.want(name+": refusals", len(r.effects.Replies), 1-c.debits)
	}
}

func TestADebitDoesNotWaitForTheCheckOfTheClock(t *testing.T) {
	r := newFundsRig(t)
	debit := southDebit("b", 1)
	debit.NotAfter = r.now.Wall + 1e6
	r.want("the debit", r.call(debit), "accepted")
}

func TestABetWhoseDebitWasSlowIsStillAnsweredWithinOneWait(t *testing.T) {
	for _, debited := range []bool{false, true} {
		r := newFundsRig(t)
		req := fundedBet("b", 1)
		req.Account = "south.ben"
		r.call(req)
		r.wait(MaxWait / 2)
		r.offer(bet("in front"))
		if debited {
			r.Answered(r.now, r.forSouth[0].Tag, about(&r.forSouth[0].Request, recorded(schema.Accepted)))
		}
		r.TakeCalls(r.now)
		r.run(MaxWait/2 + replica.RenewEvery) // Nothing is sealed.
		r.want("answers", len(r.effects.Replies), 1)
		r.want("to", r.effects.Replies[0].Caller, "b")
	}
}

func TestADebitThatNobodySettlesIsLookedUpAndInTheEndResolved(t *testing.T) {
	r := newFundsRig(t)
	r.call(southDebit("placed", 10))
	r.wait(sweepEvery + replica.RenewEvery)
	r.southSays(recorded(schema.Accepted))
	r.wantMoney(90, 0)

	r.call(southDebit("lost", 10))
	for range resolveAfter/sweepEvery - 1 {
		r.wait(sweepEvery)
		r.want("it asks", r.forSouth[0].Request.Op, schema.Get)
		r.southSays(call.Answer{Code: call.NotFound})
	}
	r.wait(sweepEvery)
	r.want("then it asks", r.forSouth[0].Request.Op, schema.Resolve)
	r.southSays(recorded(schema.Aborted))
	r.wantMoney(90, 0)
}

func TestAShardThatClosesNoTransfersGetsNoMoreAndShowsInTheStatus(t *testing.T) {
	r := newFundsRig(t)
	for i := range maxOverdue {
		r.call(southDebit(fmt.Sprint(i), 1))
	}
	r.wait(resolveAfter)
	r.southSays(call.Answer{Code: call.Unavailable})
	st := r.Status()
	r.want("the status", fmt.Sprint(st.OpenTransfers, st.OverdueTransfers, st.OldestTransfer), "16 16 3s")
	r.want("a debit for it", r.call(southDebit("more", 1)), "undecided")
	r.want("a bet on another", r.call(fundedBet("b", 1)), "accepted")
	r.wait(sweepEvery)
	r.southSays(recorded(schema.Aborted))
	r.want("a debit, once it is back", r.call(southDebit("more", 1)), "accepted")
}

func TestAPayoutIsAnsweredOnceItIsCreditedAndOpensNoAccount(t *testing.T) {
	r := newFundsRig(t)
	r.call(fundedBet("b", 60))
	r.call(payout("north.anna", "p", 10))
	r.wait(2 * replica.RenewEvery) // For an owner read.
	r.want("a payout to a misspelt account", r.told["p"], "no account")
	r.want("a payout", r.call(payout(ana, "p", 10)), "accepted")
	r.wantMoney(50, 0)
	release := schema.Request{Op: schema.Release, Key: fundedBet("r", 0).As(schema.KindRelease), BetRequestID: "b", Amount: 5}
	release.ReleaseCause = schema.Lapsed
	r.want("a release", r.call(release), "accepted")
	r.wantMoney(55, 0)

	r.call(payout("south.ben", "far", 10))
	r.southSays(call.Answer{Code: call.NotFound})
	r.want("a replica's word will do", r.forSouth[0].Request.Local, false)
	r.southSays(call.Answer{Reading: &call.Reading{View: schema.View{Opened: true}}})
	r.southSays(call.Answer{Code: call.Unavailable})
	r.wait(sweepEvery)
	r.want("before its credit", r.told["far"], "waits")
	r.want("which is sent again", r.forSouth[0].Request.Op, schema.Credit)
	r.southSays(recorded(schema.Accepted))
	r.want("after it", r.told["far"], "accepted")
}

func TestAnOwnerAnswersAPayoutWithoutWaitingForItsSettlement(t *testing.T) {
	r := newFundsRig(t)
	r.call(fundedBet("b", 60))
	paid := payout("south.ben", "far", 10)
	r.call(paid)
	r.southSays(call.Answer{Reading: &call.Reading{View: schema.View{Opened: true}}})
	r.want("before its credit", r.told["far"], "waits")

	credit := recorded(schema.Accepted)
	r.Answered(r.now, r.forSouth[0].Tag, &credit)
	r.TakeCalls(r.now)
	r.want("answers, with nothing more written", len(r.effects.Replies), 1)
	r.want("its transfer is open", r.service.ledger.Funds.IsOpen(&paid.Key), true)
}

func TestAFullDiskLeavesNoDebitHeld(t *testing.T) {
	r := newFundsRig(t)
	last := fundedBet("last", 10)
	r.call(last.DebitRequest(r.service.stamp())) // The disks fill between its debit and its placing.
	r.fillDisks()
	r.errands = nil
	r.want("the next bet", r.call(fundedBet("next", 10)), "undecided")
	r.want("its errands", r.errands, "[]")
	r.runWith(replica.RenewEvery, r.reported)
	_, renewal := sentTo[*message.Renewal](r.replicaRig)
	r.want("followers are told", renewal.Full, true)
	r.wait(resolveAfter + sweepEvery)
	r.wantMoney(100, 0)
}

func TestAFullDiskFreezesEveryAccountAndTakesNothingThatHasNoBound(t *testing.T) {
	const accounts, accountsPerMarket = maxOtherChanges + 100, 4
	r := newFundsRig(t)
	freezeAll := func(prefix string) (accepted int) {
		for i := range accounts {
			if r.call(freeze(fmt.Sprint(prefix, i), "f")) == "accepted" {
				accepted++
			}
		}
		return accepted
	}
	for i := range accounts {
		r.offer(cashier(schema.Deposit, fmt.Sprint("north.a", i), "d", 1))
	}
	r.work()
	r.want("the reserve allows for", r.Books().Stoppable(), 1+(accounts+1)/accountsPerMarket)
	r.fillDisks()
	r.want("freezes of names that no account has", freezeAll("north.x"), maxOtherChanges)
	r.want("freezes of accounts", freezeAll("north.a"), accounts)

	record := &schema.Record{Key: payout(ana, "p", 5).Key, Position: 1, Amount: 5, Outcome: schema.Accepted}
	paid := ledger.NewTransfer(record, ledger.Pack(record), 1, 1)
	r.want("a credit", r.call(paid.CreditRequest(southShard)), "undecided")
	r.want("a deposit", r.call(cashier(schema.Deposit, ana, "d", 1)), "undecided")
}

func TestAHaltStopsWithdrawalsAndNoDepositOrFreeze(t *testing.T) {
	r := newFundsRig(t)
	r.call(schema.HaltRequest(schema.Halt, r.cfg.Shard, "h"))
	r.want("a withdrawal", r.call(cashier(schema.Withdraw, ana, "w", 1)), "undecided")
	r.want("a deposit", r.call(cashier(schema.Deposit, ana, "d", 1)), "accepted")
	r.want("a freeze", r.call(freeze(ana, "f")), "accepted")
}

func TestFundedBetsAreAskedBackLaterAsAnOutageLasts(t *testing.T) {
	for outage, want := range map[time.Duration]string{2 * time.Second: "200ms", time.Minute: "1s"} {
		r := newCallsRig(t)
		r.owner, r.ownerless, r.now = south, true, r.now.Add(outage)
		r.ask(fundedBet("b", 1))
		r.want(r.effects.Replies[0].Answer.RetryAfter, want)
	}
}

func TestNoMoneyLeavesAMarketForAShardThatRefusesBets(t *testing.T) {
	r := newFundsRig(t)
	bet := fundedBet("b", 10)
	bet.Account = "south.bo"
	r.call(bet)
	r.southSays(recorded(schema.Accepted))
	r.want("the bet", r.told["b"], "accepted")
	r.forSouth = nil

	blocked := true
	r.service.calls.payments.stopped = func(id topology.ShardID) (bool, bool) { return false, blocked && id == southShard }
	r.take(&call.Call{Request: releaseOf(bet)})
	a := r.effects.Replies[0].Answer
	r.want("its release, and the pause that it is told", fmt.Sprint(describeAnswer(&a), " ", a.RetryAfter), "undecided 2s")
	r.wait(time.Second)
	r.want("errands for that shard", len(r.forSouth), 0)

	blocked = false
	r.call(releaseOf(bet))
	r.southSays(recorded(schema.Accepted))
	r.want("its release, once the shard has room", r.told["b"], "accepted")
}

func TestAccountsAndUnpaidMarketsAreBounded(t *testing.T) {
	r := newFundsRig(t)
	r.cfg.MaxAccounts, r.cfg.MaxLiveMarkets = 1, 1
	for _, op := range []schema.Op{schema.Deposit, schema.Withdraw} {
		r.want(op.Name(), r.call(cashier(op, "north.ben", "x", 1)), "undecided")
	}
	r.want("a freeze", r.call(freeze("north.ben", "x")), "undecided")
	r.want("the resolve of a refused deposit", r.call(cashier(schema.Resolve, "north.cy", "x", 0)), "aborted")
	r.want("one more than its margin allows", r.call(cashier(schema.Resolve, "north.ben", "x", 0)), "undecided")
	exclusion := freeze("north.ben", "y")
	exclusion.Status = schema.Excluded
	r.want("a self-exclusion", r.call(exclusion), "accepted")
	r.want("a deposit to the first", r.call(cashier(schema.Deposit, ana, "x", 1)), "accepted")

	r.call(fundedBet("b", 10))
	r.call(schema.Request{Op: schema.SetStatus, Key: schema.Key{Market: "north.m", RequestID: "close"}, Status: schema.Closed})
	create := schema.Request{Op: schema.Create, Key: schema.Key{Market: "north.n"}, Rules: schema.Rules{Selections: 1}}
	r.want("a market", r.call(create), "undecided")
	r.call(payout(ana, "p", 10))
	r.wait(time.Second)
	r.want("a market, once the last is paid out", r.call(create), "accepted")
}

func TestSweepsAndCreditsHaveTheirOwnQueueForTheDisk(t *testing.T) {
	var l lookups
	credit, sweep := schema.Request{Op: schema.Credit}, schema.Request{Op: schema.Resolve, Heard: schema.Verdict{Outcome: schema.Accepted}}
	for _, op := range []schema.Op{schema.Place, schema.Resolve, schema.SetStatus, schema.SetAccountStatus} {
		if queue := l.queueFor(&schema.Request{Op: op}); queue == l.queueFor(&credit) || queue == l.queueFor(&sweep) {
			t.Errorf("they share that of %s", op.Name())
		}
	}
}

// Stamps compare by epoch first. With the new one's, its request for a debit would pass for newer than bets that it has yet to apply.
func TestAStampCoversOnlyWhatItsReplicaHasApplied(t *testing.T) {
	r := newSouthRig(t)
	r.hearIn(2, north2, &message.Append{Prev: shardlog.Point{Index: 5, Epoch: 1}, Entries: emptyEntries(2, 6, 6)})
	r.sync()
	r.want("the end of its log", r.end().Point, shardlog.Point{Index: 6, Epoch: 2})
	r.want("its stamp's epoch", r.service.stamp().Epoch, 1)
}
