package replica

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// These test how the service meets states of its replica that only this package can arrange.

func TestWhenAnOwnerDecidesAForwardedBet(t *testing.T) {
	outcomes(t, newOwnerRig, func(r *replicaRig) any {
		r.hear(south, forwardOf(0, bet("forwarded")))
		r.TakeCalls(r.now)
		if r.Flush(r.now); len(receivers[*message.Refusal](r)) > 0 {
			return "refused"
		} else if r.Unsealed() {
			return "decided"
		} else if r.holds("queued calls") > 0 {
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
		"it was sent long ago: dropped":                         func(r *replicaRig) { r.grow(2 * BehindEntries) },
		"its sender has only just caught up: decided":           func(r *replicaRig) { r.grow(BehindEntries + 20) },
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
	r.want("answers", len(r.effects.Replies), 1)
}

func TestALargeBatchIsSealedWithoutWaiting(t *testing.T) {
	r, before := newOwnerRig(t), uint64(2)
	for i := 0; r.log.last == before && i < MaxBatchBytes; i++ {
		r.Submit(r.now, &call.Call{Request: bet(fmt.Sprint(i))})
		r.TakeCalls(r.now)
	}
	if size := r.log.tailBytes; size < MaxBatchBytes || size > 2*MaxBatchBytes {
		t.Errorf("the log holds %d bytes", size)
	}
}

func TestWhatAnOwnerStillTakesWhileItRefusesBets(t *testing.T) {
	r := newOwnerRig(t)
	r.place("in-flight")
	r.tenure.followers.lag.unsynced.At(0).at = r.now.Awake.Add(-maxLag - 1)
	r.pass(1)
	r.want("a bet, and a resolve that must write", []bool{r.takes(bet("new")), r.takes(as(schema.Resolve, "in-doubt"))}, "[false true]")
	r.tenure.followers.lag.unsynced.At(0).at = r.now.Awake.Add(-maxLag - time.Second - 1)
	r.pass(1)
	r.want("a resolve that must write, a second later", r.takes(as(schema.Resolve, "new")), false)
	r.want("a resolve of a key in flight", r.takes(as(schema.Resolve, "in-flight")), true)
	r.want("a suspension", r.takes(schema.Request{Op: schema.SetStatus, Key: schema.Key{Market: "north.m", RequestID: "s"}, Status: schema.Suspended}), true)
	r.want("the registry's creation", r.takes(schema.Request{Op: schema.Create, Key: schema.Key{Market: schema.NotesMarket}, Rules: schema.Rules{Selections: 1}}), true)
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
