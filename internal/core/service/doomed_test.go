package service

import (
	"strconv"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

const ben = "south.ben"

func betOf(account, id string, stake int64) schema.Request {
	req := fundedBet(id, stake)
	req.Account = account
	return req
}

func late(req schema.Request) schema.Request {
	req.NotAfter = 1
	return req
}

// work is what some bets have cost a shard's owner.
type work struct{ errands, moneyRecords int }

func (r *fundsRig) workOf(do func()) work {
	errands, serial := len(r.errands), r.service.ledger.Funds.Serial()
	do()
	r.wait(2 * sweepEvery)
	return work{len(r.errands) - errands, int(r.service.ledger.Funds.Serial() - serial)}
}

func (r *fundsRig) setStatus(status schema.Status) {
	r.want("the change", r.call(schema.Request{Op: schema.SetStatus, Key: schema.Key{Market: "north.m", RequestID: "change"}, Status: status}), "accepted")
}

// offerAs tells apart the calls that share a key.
func (r *fundsRig) offerAs(name string, req schema.Request) {
	r.told[name] = "waits"
	r.Submit(r.now, &call.Call{Request: req, Ticket: call.Ticket{Caller: caller(name)}})
	r.work()
}

// southDebited answers the errands that have gathered with the debit of one bet, whatever their own terms.
func (r *fundsRig) southDebited(bet schema.Request) {
	debit := schema.Record{Key: bet.Mirror(), Outcome: schema.Accepted, Bet: bet.Bet}
	asked := r.forSouth
	r.forSouth = nil
	for _, errand := range asked {
		r.Answered(r.now, errand.Tag, &call.Answer{Record: ledgertest.Pack(debit), Stamp: schema.Stamp{Shard: southShard, Epoch: 1, Serial: 1}})
	}
	r.work()
}

// A backlog is mostly such bets, and is worked off only if they are cheap. Each costs its own record, and nothing else.
func TestAFundedBetThatIsAlreadyTooLateIsNotDebited(t *testing.T) {
	const bets = 20
	for _, account := range []string{ana, ben} {
		r := newFundsRig(t)
		r.want(account, r.workOf(func() {
			for n := range bets {
				r.want("the bet", r.call(late(betOf(account, strconv.Itoa(n), 10))), "too late")
			}
		}), work{moneyRecords: bets})
		r.wantMoney(100, 0)
	}
}

func TestABetThatBecomesLateOnItsWayToItsAccountIsNotDebited(t *testing.T) {
	known := knownissue.Open(t, "a-funded-backlog-is-not-worked-off")
	r := newFundsRig(t)
	if r.call(late(southDebit("b", 10))) == "accepted" {
		known.Miss(true, "a bet that could only be rejected was debited")
	}
}

func TestAFundedBetOnAClosedMarketIsNotDebited(t *testing.T) {
	for _, account := range []string{ana, ben} {
		r := newFundsRig(t)
		r.setStatus(schema.Closed)
		r.want(account, r.workOf(func() { r.want("the bet", r.call(betOf(account, "b", 10)), "closed") }), work{moneyRecords: 1})
	}
}

func TestALateBetOnASuspendedMarketIsToldThatAsAPlainOneIs(t *testing.T) {
	r := newFundsRig(t)
	r.setStatus(schema.Suspended)
	r.want("work", r.workOf(func() { r.want("funded", r.call(late(betOf(ben, "b", 10))), "suspended") }), work{moneyRecords: 1})
}

func TestAReplicaForwardsADoomedBetAndAsksForNoDebit(t *testing.T) {
	r := newSouthRig(t)
	r.cfg.Shard = topology.Shard(topology.North, 1)
	r.take(&call.Call{Request: late(fundedBet("b", 1))})
	r.want("debits", len(r.effects.Calls), 0)
	r.want("sent to", receivers[*message.Forward](r), []topology.NodeID{north})
}

func TestAnOwnerRejectsAForwardedDoomedBetUnpaid(t *testing.T) {
	r := newFundsRig(t)
	r.want("work", r.workOf(func() { r.hear(south, forwardOf(0, late(betOf(ben, "b", 10)))) }), work{moneyRecords: 1})
	r.want("a retry with no deadline", r.call(betOf(ben, "b", 10)), "too late")
}

// The call waits unpaid, as it would if the replica's clock had been ahead when it came.
func TestAnOwnerDebitsABetThatOnlyLookedDoomed(t *testing.T) {
	r, req := newFundsRig(t), betOf(ben, "b", 10)
	var q queued
	q.read(SlabOf(&call.Call{Request: req, Ticket: call.Ticket{Caller: caller("b")}}).At(0), r.now.Mono)
	r.service.calls.waiting.add(&q, r.now.Mono, r.service.ledger.Hash(&req.Key))
	r.work()
	r.want("debits", len(r.forSouth), 1)
	r.want("records", r.service.inFlight(), 0)
	r.southSays(recorded(schema.Accepted))
	r.want("the bet", r.told["b"], "accepted")
}

func TestNoBetIsRejectedUnpaidByAClockThatNobodyAgreesWith(t *testing.T) {
	r := newFundsRig(t)
	r.reported = func(_ topology.NodeID, node *peers.Facts) { node.Clock.Offset -= schema.Day.SinceUnixEpoch() }
	r.wait(2 * r.cfg.Lease)
	r.want("work", r.workOf(func() { r.want("the bet", r.call(late(betOf(ben, "b", 10))), "undecided") }), work{})
}

func TestDoomedBetsAreDebitedWhileAnOlderNodeMayRun(t *testing.T) {
	r := newFundsRig(t)
	r.cfg.Protocol = func() protocol.Version { return unpaidSince - 1 }
	r.service.calls.inForce = r.cfg.Protocol
	r.want("a far account's bet", r.call(late(betOf(ben, "far", 10))), "waits")
	r.want("its debits", len(r.forSouth), 1)
	r.want("a debit, the bet and a refund", r.workOf(func() { r.call(late(fundedBet("near", 10))) }).moneyRecords, 3)
}

func TestAnEarlierAttemptsOpenDebitIsRefunded(t *testing.T) {
	r, first := newFundsRig(t), fundedBet("b", 60)
	r.want("the debit", r.call(first.DebitRequest(r.service.stamp())), "accepted")
	r.want("a late rival", r.call(late(fundedBet("b", 10))), "too late")
	r.wantMoney(40, 60)
	r.wait(2 * sweepEvery)
	r.wantMoney(100, 0)
	r.want("the first terms again", r.call(first), "conflict")
}

// A call has asked for its debit when a late attempt takes the key. Each of the three has a stake of 1, 2 or 3.
func TestOnlyOtherTermsThanTheRecordsAreAConflict(t *testing.T) {
	const own = 1
	for debited := int64(1); debited <= 3; debited++ {
		for recorded := int64(1); recorded <= 3; recorded++ {
			r, want := newFundsRig(t), "conflict"
			if recorded == own {
				want = "too late"
			}
			r.offerAs("first", betOf(ben, "b", own))
			r.offerAs("late", late(betOf(ben, "b", recorded)))
			r.want("the late attempt", r.told["late"], "too late")
			if r.southDebited(betOf(ben, "b", debited)); r.told["first"] == "undecided" && debited != own {
				r.offerAs("first", betOf(ben, "b", own))
			}
			if got := r.told["first"]; got != want {
				t.Errorf("with a debit of %d and a record of %d, a stake of %d is told %q, want %q", debited, recorded, own, got, want)
			}
		}
	}
}
