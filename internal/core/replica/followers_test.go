package replica

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

func TestWhichReplicasAnOwnerCountsOn(t *testing.T) {
	outcomes(t, newOwnerRig, func(r *replicaRig) any { return r.tenure.followers.healthy(south) }, map[string]func(*replicaRig){
		"all is well: true":           func(*replicaRig) {},
		"silent: false":               func(r *replicaRig) { r.silent(south) },
		"restarted: false":            func(r *replicaRig) { r.reports(only(restarted, south), south) },
		"stalled: false":              func(r *replicaRig) { r.reports(only(stalled, south), south) },
		"its ledger is behind: false": func(r *replicaRig) { r.reports(only(func(m *said) { m.Behind = true }, south), south) },
		"its log is behind: false":    func(r *replicaRig) { r.log.last += BehindEntries + 1 },
	})
}

func TestAStandInBeginsAndEndsWithOneEventEach(t *testing.T) {
	r := newOwnerRig(t)
	r.place("a")
	r.acks(north2, witness)
	r.run(5 * RenewEvery)
	r.acks(south)
	r.run(5 * RenewEvery)
	var kinds []EventKind
	for _, e := range r.effects.Events {
		kinds = append(kinds, e.Kind)
	}
	r.want("events", kinds, []EventKind{EventStandIn, EventStandInOver})
}

func TestTheWitnessIsSentAnEntryOnlyIfTheRegionsMayNeedIt(t *testing.T) {
	outcomes(t, newOwnerRig, func(r *replicaRig) any { return slices.Contains(receivers[*message.Append](r), witness) }, map[string]func(*replicaRig){
		"at once: false":               func(r *replicaRig) { r.place("a") },
		"the regions have it: false":   func(r *replicaRig) { r.place("a"); r.acks(north2, south); r.run(3 * RenewEvery) },
		"the regions are late: true":   func(r *replicaRig) { r.place("a"); r.pass(holdBackFor); r.sync() },
		"one in South is silent: true": func(r *replicaRig) { r.silent(south2); r.place("a") },
		"one in North is silent: true": func(r *replicaRig) { r.silent(north2); r.place("a") },
	})

	r := newOwnerRig(t)
	r.place("a")
	r.acks(north2, south)
	r.silent(south2)
	for _, want := range []bool{true, false} {
		r.place(fmt.Sprint(want))
		_, last := sentTo[*message.Append](r)
		r.want("the append brings the trim point", last.Trim != nil, want)
	}
}

func TestALateEntryGoesFirstToOnlyTheWitnessesThatItNeeds(t *testing.T) {
	witnesses := []topology.NodeID{witness, topology.Node(topology.Witness, 2), topology.Node(topology.Witness, 3)}
	late := func(wait time.Duration, acked ...topology.NodeID) func(*replicaRig) {
		return func(r *replicaRig) {
			r.place("a")
			r.acks(acked...)
			r.pass(wait)
			r.reports(nil, r.others()...)
			r.sync()
		}
	}
	outcomes(t, func(t *testing.T) *replicaRig {
		return newRigAmong(t, north, slices.Concat(five, witnesses[1:])).lead().own()
	}, func(r *replicaRig) any {
		return slices.DeleteFunc(receivers[*message.Append](r), func(n topology.NodeID) bool { return n.Site().IsRegion() })
	}, map[string]func(*replicaRig){
		"one copy is late: [witness-1]":             late(holdBackFor, north2, south),
		"two are: [witness-1 witness-2]":            late(holdBackFor, north2),
		"for long: [witness-1 witness-2 witness-3]": late(holdBackSpareFor, north2, south),
		"and the first witness falls silent: [witness-1 witness-2]": func(r *replicaRig) {
			late(holdBackFor, north2, south)(r)
			r.silent(witness)
			r.sync()
		},
	})
}

func TestWhomAnOwnerProbes(t *testing.T) {
	lagging := func(t *testing.T) *replicaRig {
		r := newOwnerRig(t)
		r.place("a")
		r.acks(north2, south2, witness)
		r.effects.Sends = nil
		return r
	}
	outcomes(t, lagging, func(r *replicaRig) any { return receivers[*message.Append](r) }, map[string]func(*replicaRig){
		"soon: [south-1]": func(r *replicaRig) { r.run(probeEvery) },
		"less and less often: [south-1 south-1 south-1 south-1 south-1]": func(r *replicaRig) { r.run(12 * probeEvery) },
		"not while it is silent: []":                                     func(r *replicaRig) { r.pass(probeEvery); r.silent(south); r.Tick(r.now) },
	})
}

func TestWhoseFullDiskStopsBets(t *testing.T) {
	outcomes(t, newOwnerRig, func(r *replicaRig) any {
		r.tenure.judgeFitness()
		i := slices.IndexFunc(r.group.members.All(), func(n topology.NodeID) bool { return strings.Contains(r.tenure.room().whyFull(), n.String()) })
		if i < 0 {
			return "nobody" + r.tenure.room().whyFull()
		}
		return r.group.members.All()[i]
	}, map[string]func(*replicaRig){
		"one in South: nobody":                 func(r *replicaRig) { r.reports(only(full, south), south) },
		"both in South: nobody":                func(r *replicaRig) { r.reports(only(full, south, south2), south, south2) },
		"both, with no stand-in: south-1":      func(r *replicaRig) { r.cfg.StandInAfter = 0; r.reports(only(full, south, south2), south, south2) },
		"both, and north-2 is silent: south-1": func(r *replicaRig) { r.silent(north2); r.reports(only(full, south, south2), south, south2) },
		"those that were full are silent: nobody": func(r *replicaRig) {
			r.reports(only(full, south, south2), south, south2)
			r.silent(north2, south, south2)
		},
		"the owner, which has an heir: nobody":     func(r *replicaRig) { r.node(north).Full = true },
		"the owner, which has none: north-1":       func(r *replicaRig) { r.node(north).Full = true; r.silent(south, south2) },
		"the owner, whose heirs are full: north-1": func(r *replicaRig) { r.node(north).Full = true; r.reports(only(full, south, south2), south, south2) },
		"the witness, which can trim: nobody":      func(r *replicaRig) { r.silent(south); r.reports(only(full, witness), witness) },
		"the witness, which cannot: witness-1":     func(r *replicaRig) { r.silent(south, south2); r.reports(only(full, witness), witness) },
		"a witness that is silent: nobody":         func(r *replicaRig) { r.reports(only(full, witness), witness); r.silent(south, south2, witness) },
		"none, and South is silent: nobody":        func(r *replicaRig) { r.silent(south, south2) },
	})
}

// Raft never goes back behind what a follower has acknowledged, so the move would wait for ever.
func TestALearnerThatRestartsOnAnEmptyDiskIsSentTheWholeLog(t *testing.T) {
	r := newSwapRig(t)
	r.acks(south3)
	hear := func(body message.Body) {
		r.Receive(r.now, message.Message{From: south3, Boot: 2, Epoch: 1, Body: body})
		r.sync()
	}
	r.effects = Effects{}
	hear(&message.Report{Trust: lease.Rejoining})
	r.place("a")
	var from []uint64 // Where each append to it starts.
	for len(r.effects.Sends) > 0 && len(from) < 10 {
		m := r.effects.Sends[0]
		r.effects.Sends = r.effects.Sends[1:]
		if a, ok := m.Body.(*message.Append); ok && m.To == south3 {
			if from = append(from, a.Prev.Index+1); a.Prev.Index == 0 {
				return
			}
			hear(&message.Ack{Index: a.Prev.Index, Rejected: true})
		}
	}
	t.Errorf("it was sent entries only from %v", from)
}

func TestCatchUpKeepsToItsOwnChannelUntilItIsNearlyDone(t *testing.T) {
	r := newOwnerRig(t)
	r.log.last = 4 * BehindEntries
	for _, step := range []struct {
		lacks uint64
		bulk  bool
	}{{BehindEntries, false}, {2 * BehindEntries, true}, {BehindEntries, true}, {BehindEntries / 2, false}} {
		r.progress(south).match = r.log.last - step.lacks
		a := &message.Append{Prev: shardlog.Point{Index: r.tenure.followers.match(south)}, Entries: make([]shardlog.Entry, 1), Cursors: message.Cursors{Committed: 7}}
		r.tenure.followers.sendAppend(r.progress(south), a)
		r.want(fmt.Sprint("bulk and commit, ", step.lacks, " behind"), []any{a.Bulk, a.Cursors.Committed}, []any{step.bulk, 7})
	}
}

func TestAMemberThatComesBackAsALearnerStartsAfresh(t *testing.T) {
	r := newOwnerRig(t)
	r.progress(south3).match = 99
	r.Steer([]topology.NodeID{north, north2, south, south3, witness})
	r.run(RenewEvery)
	r.acks(north2, south)
	r.want("it is credited with", r.tenure.followers.match(south3), 0)
}

// Its log may have been cut back in between, so what it synced then may be gone.
func TestAnOwnerForgetsHowFarItsOwnDiskWasInAnEarlierEpoch(t *testing.T) {
	r := newOwnerRig(t)
	r.part(stepDown(""))
	r.stand(lease.Majority)
	r.sync()
	for _, n := range r.others() {
		r.hear(n, &message.Vote{For: r.cfg.Boot, Trust: lease.Vouched})
	}
	r.want("it is credited with", r.tenure.followers.own.match, 0)
}

func TestARefusalOfEntriesCountsForNothing(t *testing.T) {
	r := newOwnerRig(t)
	r.place("a")
	r.hear(witness, &message.Ack{Index: 3, Base: shardlog.Point{Index: 3, Epoch: 1}, Rejected: true, Hint: shardlog.Point{Index: 2, Epoch: 1}})
	r.want("synced, and skipped", []uint64{r.tenure.followers.match(witness), r.tenure.followers.skipped}, "[2 0]")
}

func TestAnAcknowledgementIsSupersededOnlyByOneThatSaysAsMuch(t *testing.T) {
	earlier := &message.Message{Epoch: 2, Body: &message.Ack{Index: 7}}
	for name, c := range map[string]struct {
		later *message.Message
		want  bool
	}{
		"a higher index":  {&message.Message{Epoch: 2, Body: &message.Ack{Index: 8}}, true},
		"a lower index":   {&message.Message{Epoch: 2, Body: &message.Ack{Index: 6}}, false},
		"a rejection":     {&message.Message{Epoch: 2, Body: &message.Ack{Index: 8, Rejected: true}}, false},
		"another epoch":   {&message.Message{Epoch: 3, Body: &message.Ack{Index: 8}}, false},
		"another shard":   {&message.Message{Epoch: 2, Shard: earlier.Shard + 1, Body: &message.Ack{Index: 8}}, false},
		"another message": {&message.Message{Epoch: 2, Body: new(message.Report)}, false},
	} {
		if got := c.later.Supersedes(earlier); got != c.want {
			t.Errorf("%s: got %v", name, got)
		}
	}
	if rejection := (&message.Message{Epoch: 2, Body: &message.Ack{Index: 7, Rejected: true}}); earlier.Supersedes(rejection) {
		t.Error("a rejection was superseded")
	}
}
