package service

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/replica"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// fundsRig is the owner of North's only shard, with the part of its node played by the test. Errands
// for North come back to it. South's shard has stopped, and its errands gather until the test answers them.
// It starts with the market north.m, and 100 in the account north.ana.
type fundsRig struct {
	*replicaRig
	forSouth []call.Call
	errands  []schema.Op // All that it has sent.
	told     map[string]string
	reported func(topology.NodeID, *peers.Facts)
}

// caller names a client's call.
type caller string

func (caller) Answer(uint64, *call.Answer) {}

const ana = "north.ana"

func newFundsRig(t *testing.T) *fundsRig {
	r := &fundsRig{replicaRig: newOwnerRig(t), told: map[string]string{}}
	r.cfg.Shard = topology.Shard(topology.North, 0)
	r.call(schema.Request{Op: schema.Create, Key: schema.Key{Market: "north.m"}, Rules: schema.Rules{Selections: 1, MaxStake: 90}})
	r.want("the first deposit", r.call(cashier(schema.Deposit, ana, "first", 100)), "accepted")
	return r
}

func cashier(op schema.Op, account, id string, amount int64) schema.Request {
	return schema.Request{Op: op, Key: schema.Key{Account: account, RequestID: id, Tagged: schema.KindCashier}, Amount: amount}
}

func freeze(account, id string) schema.Request {
	req := cashier(schema.SetAccountStatus, account, id, 0)
	req.Status = schema.Frozen
	return req
}

func fundedBet(id string, stake int64) schema.Request {
	req := bet(id)
	req.Account, req.Bet.Stake = ana, stake
	return req
}

func payout(account, id string, amount int64) schema.Request {
	return schema.Request{Op: schema.PayOut, Key: schema.Key{Market: "north.m", Account: account, RequestID: id, Tagged: schema.KindPayout}, Amount: amount}
}

var southShard = topology.Shard(topology.South, 0)

// southDebit is what a replica of South's shard sends for a bet.
func southDebit(id string, stake int64) schema.Request {
	req := fundedBet(id, stake)
	req.Market = "south.m"
	return req.DebitRequest(schema.Stamp{Shard: southShard})
}

func settle(debit schema.Request, outcome schema.Outcome) schema.Request {
	return schema.Request{Op: schema.Settle, Key: debit.Key, Heard: schema.Verdict{Outcome: outcome, Stamp: schema.Stamp{Shard: southShard, Epoch: 1, Serial: 1}}}
}

// call returns the answer that a request gets before any time has passed.
func (r *fundsRig) call(req schema.Request) string {
	r.offer(req)
	r.work()
	return r.told[req.RequestID]
}

func (r *fundsRig) offer(req schema.Request) {
	if req.Op != schema.Settle {
		r.told[req.RequestID] = "waits"
	}
	r.Submit(r.now, &call.Call{Request: req, Ticket: call.Ticket{Caller: caller(req.RequestID)}})
}

func (r *fundsRig) work() {
	for r.turn() {
	}
}

// turn reports whether another is needed.
func (r *fundsRig) turn() bool {
	r.TakeCalls(r.now)
	r.Seal(r.now)
	r.sync()
	r.acks(r.others()...)
	e := r.effects
	r.effects = replica.Effects{}
	for _, read := range e.Reads {
		read.Run()
		r.Finish(r.now, read)
	}
	for _, reply := range e.Replies {
		if name, ok := reply.Caller.(caller); !ok {
			r.Answered(r.now, reply.Tag, &reply.Answer)
		} else if reply.Answer.Subcode != call.SetAside { // A node gives those to its line.
			r.told[string(name)] = describeAnswer(&reply.Answer)
		}
	}
	for _, call := range e.Calls {
		if err := call.Request.ValidateFromNode(); err != nil {
			r.Fatalf("no other node would take %+v: %v", call.Request, err)
		}
		if r.errands = append(r.errands, call.Request.Op); strings.HasPrefix(call.Request.Book(), "south.") {
			r.forSouth = append(r.forSouth, call)
		} else {
			r.Submit(r.now, &call)
		}
	}
	return len(e.Reads)+len(e.Replies)+len(e.Calls) > 0 || r.HasCalls() || r.service.unsealed()
}

func describeAnswer(a *call.Answer) string {
	reasons := map[schema.Reason]string{
		schema.InsufficientFunds: "short", schema.AccountFrozen: "frozen", schema.UnknownAccount: "no account", schema.AboveMaxStake: "too large",
		schema.TooLate: "too late", schema.MarketClosed: "closed", schema.MarketSuspended: "suspended",
	}
	switch {
	case a.Code.Undecided():
		return "undecided"
	case a.Code == call.Conflict:
		return "conflict"
	case a.Record.Unpack().Outcome == schema.Accepted:
		return "accepted"
	case a.Record.Unpack().Outcome == schema.Aborted:
		return "aborted"
	}
	return reasons[a.Record.Unpack().Reason]
}

// southSays answers the errands that have gathered.
func (r *fundsRig) southSays(a call.Answer) {
	calls := r.forSouth
	r.forSouth, a.Stamp = nil, schema.Stamp{Shard: southShard, Epoch: 1, Serial: 1}
	for _, errand := range calls {
		r.Answered(r.now, errand.Tag, about(&errand.Request, a))
	}
	r.work()
}

func recorded(outcome schema.Outcome) call.Answer {
	return call.Answer{Record: ledgertest.Pack(schema.Record{Key: bet("any").Key, Outcome: outcome})}
}

// about gives an answer's record, if it has one, the key and the bet of a request.
func about(req *schema.Request, a call.Answer) *call.Answer {
	if rec := a.Record.Unpack(); rec.Outcome != 0 {
		rec.Key, rec.Bet = req.Key, req.Bet
		a.Record = ledgertest.Pack(*rec)
	}
	return &a
}

func (r *fundsRig) wait(d time.Duration) {
	for range d / replica.RenewEvery {
		r.runWith(replica.RenewEvery, r.reported)
		r.work()
	}
}

// fillDisks leaves the others no room even for resolves.
func (r *fundsRig) fillDisks() {
	r.reported = func(_ topology.NodeID, node *peers.Facts) { node.Full = true }
	r.wait(replica.RenewEvery)
	r.want("a resolve", r.call(as(schema.Resolve, "plain")), "undecided")
}

func (r *fundsRig) wantMoney(balance, held int64) {
	r.Helper()
	v := r.service.ledger.Funds.Account(ana)
	r.want("balance and held", fmt.Sprint(v.Balance, v.Held), fmt.Sprint(balance, held))
}

// take has any replica start on a call, and read what it needs for that.
func (r *replicaRig) take(call *call.Call) {
	r.Submit(r.now, call)
	r.TakeCalls(r.now)
	r.Flush(r.now)
	for _, read := range r.effects.Reads {
		read.Run()
		r.Finish(r.now, read)
	}
	r.Flush(r.now)
}
