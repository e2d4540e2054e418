package shard

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

func TestAnOwnerReadThatCannotBeConfirmedIsAnswered(t *testing.T) {
	for name, end := range map[string]func(*replicaRig){
		"it waits too long": func(r *replicaRig) { r.service.calls.now = r.now.Mono.Add(MaxWait + 1); r.service.calls.confirmReads() },
		"the owner goes":    func(r *replicaRig) { r.part(stepDown("")) },
	} {
		r := newOwnerRig(t)
		r.Submit(r.now, &call.Call{Request: as(schema.Get, "a")})
		r.TakeCalls(r.now)
		end(r)
		r.want(name, len(r.effects.Replies) == 1 && r.effects.Replies[0].Answer.Code == call.Unavailable, true)
	}
}

func TestWhenAnOwnerDecidesAForwardedBet(t *testing.T) {
	outcomes(t, newOwnerRig, func(r *replicaRig) any {
		r.hear(south, forwardOf(0, bet("forwarded")))
		r.TakeCalls(r.now)
		if r.Flush(r.now); len(receivers[*Refusal](r)) > 0 {
			return "refused"
		} else if r.Pacing().Unsealed() {
			return "decided"
		} else if r.service.calls.queued() > 0 {
			return "queued"
		}
		return "dropped"
	}, map[string]func(*replicaRig){
		"all is well: decided":        func(*replicaRig) {},
		"it is handing over: dropped": func(r *replicaRig) { r.tenure.heir, r.tenure.heirUntil = south3, r.now.Mono.Add(r.cfg.electionTime()) },
		"its lease has lapsed: queued": func(r *replicaRig) {
			r.tenure.lease = lease.Begin(north, time.Second, lease.Renewal{Length: time.Second}, 0)
		},
		"no clock agrees, and the bet has no deadline: decided": func(r *replicaRig) { r.now.Wall += 1e9 },
		"it was sent long ago: dropped":                         func(r *replicaRig) { r.grow(2 * behindEntries) },
		"its sender has only just caught up: decided":           func(r *replicaRig) { r.grow(behindEntries + 20) },
		"South is alive and far behind: refused": func(r *replicaRig) {
			r.place("a")
			r.tenure.followers.lag.unsynced.At(0).at = r.now.Awake.Add(-maxLag - 1)
			r.pass(1)
		},
	})
}

// grow has an owner release entries that south-1 has not acknowledged.
func (r *replicaRig) grow(entries int) {
	for range entries {
		r.tenure.followers.propose(shardlog.EntryEpoch, nil)
	}
	r.acks(north2, south2)
}

func TestALocalReadDoesNotWaitForALapsedLease(t *testing.T) {
	r := newOwnerRig(t)
	r.tenure.lease = lease.Begin(north, time.Second, lease.Renewal{Length: time.Second}, 0)
	r.Submit(r.now, &call.Call{Request: schema.Request{Op: schema.Read, Local: true}})
	r.want("answers", len(r.service.calls.out.Replies), 1)
}

func TestALargeBatchIsSealedWithoutWaiting(t *testing.T) {
	r, before := newOwnerRig(t), uint64(2)
	for i := 0; r.log.last == before && i < maxBatchBytes; i++ {
		r.Submit(r.now, &call.Call{Request: bet(fmt.Sprint(i))})
		r.TakeCalls(r.now)
	}
	if size := r.log.tailBytes; size < maxBatchBytes || size > 2*maxBatchBytes {
		t.Errorf("the log holds %d bytes", size)
	}
}

func TestANewOwnerSealsASmallBacklogAtOnceAndTakesALargeOneInSteps(t *testing.T) {
	aboutToServe := func(backlog int) *replicaRig {
		r := newLeaderRig(t, north)
		for i := range backlog {
			r.Submit(r.now, &call.Call{Request: bet(fmt.Sprint(i))})
			r.TakeCalls(r.now)
		}
		for _, n := range r.others() {
			r.tenure.followers.onAck(n, &Ack{Index: r.log.last})
		}
		return r
	}
	r := aboutToServe(10)
	if r.Flush(r.now); r.service.inFlight() != 10 || r.Pacing().Unsealed() {
		t.Errorf("%d of 10 calls are decided, and unsealed is %v", r.service.inFlight(), r.Pacing().Unsealed())
	}

	const large = 5 * backlogPerDispatch
	r = aboutToServe(large)
	if r.Flush(r.now); r.service.inFlight() == large {
		t.Error("one flush decided the whole of a large backlog")
	}
	for r.Flush(r.now) {
	}
	if r.service.inFlight() != large {
		t.Errorf("it stopped after %d of %d calls", r.service.inFlight(), large)
	}
}

func TestAnOwnerWithoutItsLeaseDecidesNothingThatWasWaiting(t *testing.T) {
	r := newOwnerRig(t)
	r.service.calls.waiting.add(queuedOf(call.Call{Request: bet("a")}, r.now.Mono), r.now.Mono, 0)
	r.pass(r.tenure.lease.Left(r.now.Mono) - 1)
	r.pass(1)
	r.want("it sealed", r.Seal(r.now), false)
	r.tenure.renew()
	r.reports(nil, r.others()...)
	r.want("once it is renewed", r.Seal(r.now), true)
}

func TestAWaitingCallIsForwardedOnceToEachOwner(t *testing.T) {
	r := newSouthRig(t)
	r.place("a")
	for i, owner := range []topology.NodeID{north, north, north2, north2} {
		r.hearIn(topology.Epoch(1+i/2), owner, r.renewal(Cursors{}))
		r.sync()
	}
	r.want("forwards", receivers[*Forward](r), "[north-1 north-2]")
}

func TestOneFlushAppliesABoundedAmount(t *testing.T) {
	r, entries := newSouthRig(t), emptyEntries(1, 6, 9)
	for i := range entries {
		entries[i].Data = append([]byte{shardlog.EntryVouch}, make([]byte, maxApplyBytes/2)...)
	}
	r.hear(north, &Append{Prev: shardlog.Point{Index: 5, Epoch: 1}, Entries: entries})
	r.sync()
	r.hear(north, &Notice{Cursors: Cursors{Committed: 9, Released: 9}})
	r.want("more is left, and applied", []any{r.Flush(r.now), r.release.applied()}, "[true 7]")
}

func TestWhatAnOwnerStillTakesWhileItRefusesBets(t *testing.T) {
	r := newOwnerRig(t)
	r.place("in-flight")
	r.tenure.followers.lag.unsynced.At(0).at = r.now.Awake.Add(-maxLag - 1)
	r.pass(1)
	taken := func(req schema.Request) bool { return r.service.decide(&req, north) == nil }
	r.want("a bet, and a resolve that must write", []bool{taken(bet("new")), taken(as(schema.Resolve, "in-doubt"))}, "[false true]")
	r.tenure.followers.lag.unsynced.At(0).at = r.now.Awake.Add(-maxLag - time.Second - 1)
	r.pass(1)
	r.want("a resolve that must write, a second later", taken(as(schema.Resolve, "new")), false)
	r.want("a resolve of a key in flight", taken(as(schema.Resolve, "in-flight")), true)
	r.want("a suspension", taken(schema.Request{Op: schema.SetStatus, Key: schema.Key{Market: "north.m", RequestID: "s"}, Status: schema.Suspended}), true)
	r.want("the registry's creation", taken(schema.Request{Op: schema.Create, Key: schema.Key{Market: schema.NotesMarket}, Rules: schema.Rules{Selections: 1}}), true)
}

func TestWhenAnOwnerTakesWhatFollowsABet(t *testing.T) {
	outcomes(t, newOwnerRig, func(r *replicaRig) any {
		var taken []string
		for _, op := range []schema.Op{schema.Cancel, schema.Release, schema.PayOut, schema.Amend} {
			req := as(op, "new")
			req.Tagged, req.BetRequestID, req.Amount = op.Tag(), "bet", 1
			if r.service.decide(&req, north) == nil {
				taken = append(taken, op.Name())
			}
		}
		return taken
	}, map[string]func(*replicaRig){
		"all is well: [cancel release pay_out amend]": func(*replicaRig) {},
		"a halt is in flight: [cancel amend]": func(r *replicaRig) {
			r.service.decide(new(schema.HaltRequest(schema.Halt, r.cfg.Shard, "h")), north)
		},
		"it has a backlog: [amend]": func(r *replicaRig) { r.service.intakeNow().closed = "behind" },
		"the disks are full: []": func(r *replicaRig) {
			in := r.service.intakeNow()
			in.closed, in.full = "full", true
		},
	})
}

func TestABetWaitsForAnOwnerUnlessItsSiteIsCutOff(t *testing.T) {
	quietFor := func(d time.Duration, heard ...topology.NodeID) func(*replicaRig) {
		return func(r *replicaRig) {
			r.pass(d)
			r.reports(nil, heard...)
		}
	}
	waits := func(r *replicaRig) any {
		r.place("a")
		return len(r.effects.Replies) == 0
	}
	outcomes(t, newSouthRig, waits, map[string]func(*replicaRig){
		"for as long as a failover takes: true": quietFor(downAfter / 2),
		"it hears nobody: false":                quietFor(downAfter),
		"it hears only its neighbour: false":    quietFor(downAfter, south2),
		"it hears the witness: true":            quietFor(downAfter, witness),
		"it hears the other region: true":       quietFor(downAfter, north2),
	})
}
