package node

import (
	"math"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// heartbeat is what each node tells each other one, on a beat and on any change.
type heartbeat struct {
	replicas []replicaState // By slot. Zero where the sender's replica is dormant.
	registry registry.Stamp // Of the newest that the sender has saved.
	leaving  bool
	// verified means that the sender has checked its whole log since it booted.
	verified bool
	// earlier is the highest mark that the sender saw from the receiver's disk
	// before the receiver last seemed to restart.
	earlier diskMark
	// deaf means that the sender does not hear the receiver. Calls sent to it would pile
	// up on the way, and arrive all at once, stale, when the link healed.
	deaf bool
	// answers is the sentAt of the receiver's last heartbeat to arrive, or zero. See neighbor.stale.
	sentAt, answers roughTime

	// See slowness.
	slow     bool
	syncTime time.Duration
	// See detour.
	echo    lease.Instant     // The receiver's last probe.
	stalled bool              // The sender has lately been paused or starved.
	reaches []topology.NodeID // From a witness: the nodes to which it has a usable link.
}

// roughTime is Time.Awake in one byte. It counts from 1, and wraps round after about a minute.
type roughTime uint8

const roughStep, roughSteps = 500 * time.Millisecond, 127

func roughly(t lease.Instant) roughTime { return roughTime(1 + t.Since(0)/roughStep%roughSteps) }

func (t roughTime) since(earlier roughTime) time.Duration {
	return time.Duration((t+roughSteps-earlier)%roughSteps) * roughStep
}

// replicaState is what other nodes need to know of a replica.
type replicaState struct {
	role  shard.Role
	epoch topology.Epoch
	// placed is an owner's word that the shard's voters are those that the
	// heartbeat's registry asks for.
	placed bool
}

// diskMark says how far one incarnation of a disk had come.
type diskMark struct {
	boot        topology.Boot // That showed it.
	incarnation topology.Incarnation
	mark        topology.Mark
}

func (h *heartbeat) state(slot int) replicaState {
	if slot >= len(h.replicas) {
		return replicaState{}
	}
	return h.replicas[slot]
}

// underLease reports whether the sender owns or follows some shard, and so is not cut off.
func (h *heartbeat) underLease() bool {
	return slices.ContainsFunc(h.replicas, func(r replicaState) bool { return r.role >= shard.Following })
}

// routesAlike reports whether two heartbeats of one node lead to the same routes.
func (h *heartbeat) routesAlike(other *heartbeat) bool {
	return other != nil && slices.Equal(h.replicas, other.replicas) && h.registry == other.registry && h.leaving == other.leaving && h.deaf == other.deaf && h.slow == other.slow
}

// A replica's state is packed into one number: its role, then this bit, then its epoch.
const placedBit, epochShift = 1 << 4, 5

func (h *heartbeat) append(b []byte) []byte {
	b = wire.Uint(wire.Uint(wire.Word(wire.Word(b, h.earlier.boot), h.earlier.incarnation), h.earlier.mark), len(h.replicas))
	for _, r := range h.replicas {
		packed := uint64(r.epoch)<<epochShift | uint64(r.role)
		if r.placed {
			packed |= placedBit
		}
		b = wire.Uint(b, packed)
	}
	b = wire.Uint(wire.Uint(b, h.registry.Epoch), h.registry.Position)
	b = quorum.AppendNodes(wire.Uint(wire.Uint(b, h.syncTime), int64(h.echo)), h.reaches)
	b = wire.Uint(wire.Uint(b, h.sentAt), h.answers)
	for _, flag := range h.flags() {
		b = wire.Bool(b, *flag)
	}
	return b
}

func (h *heartbeat) flags() [5]*bool {
	return [...]*bool{&h.leaving, &h.verified, &h.deaf, &h.slow, &h.stalled}
}

func readHeartbeat(r *wire.Reader) *heartbeat {
	h := &heartbeat{earlier: diskMark{topology.Boot(r.Word()), topology.Incarnation(r.Word()), topology.Mark(r.Uint())}}
	h.replicas = make([]replicaState, min(r.Count(), math.MaxUint16))
	for i := range h.replicas {
		packed := r.Uint()
		h.replicas[i] = replicaState{role: min(shard.Role(packed%placedBit), shard.Owning), epoch: topology.Epoch(packed >> epochShift), placed: packed&placedBit != 0}
	}
	h.registry = registry.Stamp{Epoch: topology.Epoch(r.Uint()), Position: r.Uint()}
	h.syncTime, h.echo, h.reaches = time.Duration(r.UintUpTo(math.MaxInt64/slowFactor)), readInstant(r), quorum.ReadNodes(r)
	h.sentAt, h.answers = roughTime(r.UintUpTo(roughSteps)), roughTime(r.UintUpTo(roughSteps))
	for _, flag := range h.flags() {
		*flag = r.Bool()
	}
	return h
}
