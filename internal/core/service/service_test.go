package service

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

func TestAnOwnerReadThatCannotBeConfirmedIsAnswered(t *testing.T) {
	for name, end := range map[string]func(*replicaRig){
		"it waits too long": func(r *replicaRig) { r.service.calls.now = r.now.Mono.Add(MaxWait + 1); r.service.calls.confirmReads() },
		"the owner goes":    func(r *replicaRig) { r.Abdicate(r.now) },
	} {
		r := newOwnerRig(t)
		r.Submit(r.now, &call.Call{Request: as(schema.Get, "a")})
		r.TakeCalls(r.now)
		end(r)
		r.want(name, len(r.effects.Replies) == 1 && r.effects.Replies[0].Answer.Code == call.Unavailable, true)
	}
}

func TestANewOwnerSealsASmallBacklogAtOnceAndTakesALargeOneInSteps(t *testing.T) {
	aboutToServe := func(backlog int) *replicaRig {
		r := newLeaderRig(t)
		for i := range backlog {
			r.Submit(r.now, &call.Call{Request: bet(fmt.Sprint(i))})
			r.TakeCalls(r.now)
		}
		for _, n := range r.others() {
			r.hear(n, &message.Ack{Index: r.end().Index})
		}
		return r
	}
	r := aboutToServe(10)
	if r.Flush(r.now); r.service.inFlight() != 10 || r.service.unsealed() {
		t.Errorf("%d of 10 calls are decided, and unsealed is %v", r.service.inFlight(), r.service.unsealed())
	}

	r = aboutToServe(5 * backlogPerTurn)
	turn := func(newBets int) (decided int) {
		before := r.service.inFlight()
		for i := range newBets {
			r.Submit(r.now, &call.Call{Request: bet(fmt.Sprint(before, "-", i))})
		}
		for r.TakeCalls(r.now) {
		}
		for r.Flush(r.now) {
		}
		r.want("unsealed", r.service.unsealed(), false)
		return r.service.inFlight() - before
	}
	r.want("in the turn of its election", turn(0), backlogPerTurn)
	r.want("in the next", turn(0), backlogPerTurn)
	r.want("beside new bets", turn(backlogPerTurn), 3*backlogPerTurn)
	r.want("it wants another turn", r.HasCalls(), true)
	r.want("in the last", turn(0), backlogPerTurn)
	r.want("it wants yet another", r.HasCalls(), false)
}

func TestAnOwnerWithoutItsLeaseDecidesNothingThatWasWaiting(t *testing.T) {
	r := newOwnerRig(t)
	r.service.calls.waiting.add(queuedOf(call.Call{Request: bet("a")}, r.now.Mono), r.now.Mono, 0)
	r.pass(r.service.tenure.Lease().Left(r.now.Mono) - 1)
	r.pass(1)
	r.TakeCalls(r.now)
	r.want("decided", r.service.inFlight(), 0)
	r.service.tenure.Renew()
	r.reports(nil, r.others()...)
	r.TakeCalls(r.now)
	r.want("once it is renewed", r.service.inFlight(), 1)
}

func TestAWaitingCallIsForwardedOnceToEachOwner(t *testing.T) {
	r := newSouthRig(t)
	r.place("a")
	for i, owner := range []topology.NodeID{north, north, north2, north2} {
		r.hearIn(topology.Epoch(1+i/2), owner, r.renewal(message.Cursors{}))
		r.sync()
	}
	r.want("forwards", receivers[*message.Forward](r), "[north-1 north-2]")
}

func TestOneFlushAppliesABoundedAmount(t *testing.T) {
	r, entries := newSouthRig(t), emptyEntries(1, 6, 9)
	for i := range entries {
		entries[i].Data = append([]byte{shardlog.EntryVouch}, make([]byte, maxApplyBytes/2)...)
	}
	r.hear(north, &message.Append{Prev: shardlog.Point{Index: 5, Epoch: 1}, Entries: entries})
	r.sync()
	r.hear(north, &message.Notice{Cursors: message.Cursors{Committed: 9, Released: 9}})
	r.want("more is left, and applied", []any{r.Flush(r.now), r.service.ledger.Applied()}, "[true 7]")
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

func TestAnOwnerRenewsOnTheBeatAndEarlyForReads(t *testing.T) {
	r := newOwnerRig(t)
	rounds := func(after time.Duration, reads int) int {
		r.pass(after)
		for range reads {
			r.Submit(r.now, &call.Call{Request: as(schema.Get, "a")})
		}
		r.TakeCalls(r.now)
		r.Tick(r.now)
		r.sync()
		return len(receivers[*message.Renewal](r)) / len(r.others())
	}
	r.want("idle", rounds(readRoundEvery, 0), 0)
	r.want("for reads", rounds(0, maxConfirmed+1), 1)
	for r.HasCalls() {
		r.want("for more, straight after", rounds(0, 0), 0)
	}
	r.want("for those, a little later", rounds(readRoundEvery, 0), 1)
	r.want("while they wait", rounds(readRoundEvery, 0), 0)
	r.reports(nil, r.others()...)
	r.want("more is left after one flush", r.Flush(r.now), true)
	r.want("answers", len(r.effects.Replies), maxConfirmed)
	r.want("on the beat", rounds(2*readRoundEvery, 0), 1)
}

func TestAnOwnerMakesOneFullListInAFlush(t *testing.T) {
	r := newOwnerRig(t)
	r.pass(readRoundEvery)
	for range 8 {
		r.Submit(r.now, &call.Call{Request: schema.Request{Op: schema.List, Key: schema.Key{Market: as(schema.Get, "a").Market}, Limit: schema.SafeList}})
	}
	r.TakeCalls(r.now)
	r.Tick(r.now)
	r.sync()
	r.reports(nil, r.others()...)
	r.want("more is left after one flush", r.Flush(r.now), true)
	r.want("answers", len(r.effects.Replies), 1)
}

func TestAServiceStopsIfItDisagreesWithItsReplica(t *testing.T) {
	for want, spoil := range map[string]func() *replicaRig{
		"has a draft": func() *replicaRig {
			r := newSouthRig(t)
			r.service.draft = r.service.ledger.BeginDraft(2)
			return r
		},
		"another epoch's tenure": func() *replicaRig {
			r := newOwnerRig(t)
			r.service.tenure = nil
			return r
		},
	} {
		r := spoil()
		func() {
			defer func() {
				if got := fmt.Sprint(recover()); !strings.Contains(got, want) {
					t.Errorf("want %q, got: %s", want, got)
				}
			}()
			r.Flush(r.now)
		}()
	}
}

func TestAReadFromItsDiskKeepsAReplicaThatHasMovedOutAwake(t *testing.T) {
	r := newReplicaRig(t, topology.Node(topology.South, 3))
	r.want("with nothing", r.Needed(r.now, false), false)
	r.service.calls.lookUp(new(queued))
	r.want("with a read", r.Needed(r.now, false), true)
}
