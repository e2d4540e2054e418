package replica

import (
	"fmt"
	"slices"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// newCandidateRig is south-1, standing in epoch 2. North's last entry, the sixth, has the bet "old".
func newCandidateRig(t *testing.T) *replicaRig {
	owner := newOwnerRig(t)
	owner.place("old")
	r := newFollowerRig(t, south)
	r.hear(north, &message.Append{Prev: shardlog.Point{Index: 5, Epoch: 1}, Entries: []shardlog.Entry{shardlog.Link(at(5, 1), 1, fromRaft(owner.log.cached(3)).Batch())}})
	r.pass(r.cfg.Lease)
	r.reports(nil, south2, witness)
	r.stand(lease.Majority)
	r.sync()
	r.effects = Effects{}
	return r
}

func (r *replicaRig) votes(end shardlog.Point, from ...topology.NodeID) {
	for _, n := range from {
		r.hear(n, &message.Vote{For: r.cfg.Boot, Trust: lease.Vouched, End: end})
	}
}

// appendsTo takes the appends that were sent to a node, and returns the indexes of their entries.
func (r *replicaRig) appendsTo(node topology.NodeID) (indexes []uint64) {
	for _, m := range r.effects.Sends {
		if a, ok := m.Body.(*message.Append); ok && m.To == node {
			for _, e := range a.Entries {
				indexes = append(indexes, e.Index)
			}
		}
	}
	r.effects.Sends = nil
	return indexes
}

func TestWhichVotesCountAsAcknowledgements(t *testing.T) {
	elect := func(r *replicaRig) { r.votes(shardlog.Point{Index: 6, Epoch: 1}, north2, witness) }
	outcomes(t, newCandidateRig, func(r *replicaRig) any { return r.progress(south2).match }, map[string]func(*replicaRig){
		"one that elects it: 4":          func(r *replicaRig) { r.votes(shardlog.Point{Index: 4, Epoch: 1}, south2); elect(r) },
		"one that comes later: 4":        func(r *replicaRig) { elect(r); r.votes(shardlog.Point{Index: 4, Epoch: 1}, south2) },
		"one with another last entry: 0": func(r *replicaRig) { r.votes(shardlog.Point{Index: 4, Epoch: 0}, south2); elect(r) },
		"one for an earlier boot: 0": func(r *replicaRig) {
			elect(r)
			r.hear(south2, &message.Vote{For: 9, Trust: lease.Vouched, End: shardlog.Point{Index: 4, Epoch: 1}})
		},
		"one that is not vouched for: 0": func(r *replicaRig) {
			elect(r)
			r.hear(south2, &message.Vote{For: r.cfg.Boot, End: shardlog.Point{Index: 4, Epoch: 1}})
		},
		"one whose voter has restarted: 0": func(r *replicaRig) {
			r.votes(shardlog.Point{Index: 4, Epoch: 1}, south2)
			r.Receive(r.now, message.Message{From: south2, Boot: 2, Body: new(message.Report)})
			elect(r)
		},
	})
}

func TestTheFirstBatchFollowsTheGrantAndNothingIsSentTwice(t *testing.T) {
	r := newCandidateRig(t)
	r.place("old")
	r.place("new")
	r.votes(shardlog.Point{Index: 4, Epoch: 1}, south2, witness)
	r.sync()
	r.want("its voters", r.effects.Events[0].Detail, "majority, by [south-1 south-2 witness-1]")
	r.want("the probe, and then all from the voter's end", r.appendsTo(south2), "[7 5 6 7 8 9]")
	r.want("records in flight", r.holds("records in flight"), 2)
	r.want("answers", len(r.effects.Replies), 0)

	r.hear(south2, &message.Ack{Index: 6, Rejected: true, Hint: shardlog.Point{Index: 4, Epoch: 1}})
	r.want("once the probe is refused", r.appendsTo(south2), "[]")
	r.acks(south2, witness)
	var answers []string
	for _, reply := range r.effects.Replies {
		rec := reply.Answer.Record
		answers = append(answers, fmt.Sprintf("%s at %d in epoch %d", rec.Unpack().RequestID, rec.Unpack().Position, rec.Unpack().Epoch))
	}
	r.want("answers", answers, "[old at 1 in epoch 1 new at 2 in epoch 2]")
}

func TestWhenANewOwnerDecidesBeforeItsGrantIsReleased(t *testing.T) {
	outcomes(t, newCandidateRig, func(r *replicaRig) any {
		r.votes(r.log.end(), south2, witness)
		r.sync()
		early := r.deciding()
		r.reports(nil, south2, witness)
		r.acks(south2, witness)
		finishReads(&r.effects)
		r.sync()
		return fmt.Sprint(early, ", and then ", r.deciding())
	}, map[string]func(*replicaRig){
		"all is well: true, and then true":          func(*replicaRig) {},
		"no clock agrees yet: false, and then true": func(r *replicaRig) { r.silent(south2, witness) },
		"an entry has left memory: false, and then true": func(r *replicaRig) {
			disk := r.log.disk.(*fakeLog)
			for r.log.tail.Len() > 0 {
				disk.entries = append(disk.entries, fromRaft(r.log.tail.Pop()))
			}
		},
	})
}

func TestAFollowerForwardsAsSoonAsTheNewOwnerDecides(t *testing.T) {
	r := newSouthRig(t)
	m := r.renewal(message.Cursors{})
	m.Serving = false
	r.hearIn(2, south2, m)
	r.Submit(r.now, &call.Call{Request: as(schema.Resolve, "a")})
	r.TakeCalls(r.now)
	r.sync()
	r.want("forwards", receivers[*message.Forward](r), "[south-2]")
}

func TestOnlyAShardThatHasLeftHomeKeepsOffTheWitnessesLiveChannel(t *testing.T) {
	for home, want := range map[topology.Site]string{topology.North: "[witness-1]", topology.South: "[]"} {
		r := newCandidateRig(t)
		r.cfg.Shard = topology.Shard(home, 0)
		r.votes(shardlog.Point{Index: 4, Epoch: 1}, south2, witness)
		r.sync()
		r.effects.Sends = slices.DeleteFunc(r.effects.Sends, func(m message.Message) bool {
			a, ok := m.Body.(*message.Append)
			return !ok || !a.Bulk
		})
		r.want("bulk appends of a shard from "+home.String(), slices.Compact(receivers[*message.Append](r)), want)
	}
}

func TestAShardThatHasLeftHomeTakesTheLiveChannelOnceCatchUpIsRelayed(t *testing.T) {
	away := func(t *testing.T) *replicaRig {
		r := newOwnerRig(t)
		r.cfg.Shard = topology.Shard(topology.South, 0)
		return r
	}
	outcomes(t, away, func(r *replicaRig) any {
		r.silent(south, south2)
		r.place("a")
		to, last := sentTo[*message.Append](r)
		r.want("the witness is sent the entry", slices.Contains(to, witness), true)
		return last.Bulk
	}, map[string]func(*replicaRig){
		"none is relayed: true":            func(*replicaRig) {},
		"some is: false":                   func(r *replicaRig) { r.node(witness).CatchUpRelayedAt = r.now.Awake },
		"some was, a while ago: false":     func(r *replicaRig) { r.run(maxLag); r.node(witness).CatchUpRelayedAt = r.now.Awake.Add(-maxLag) },
		"some was, before the epoch: true": func(r *replicaRig) { r.node(witness).CatchUpRelayedAt = 1 },
	})
}
