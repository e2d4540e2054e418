package node

import (
	"cmp"
	"iter"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// neighbors is what a node has heard from all the nodes, itself included.
type neighbors struct {
	all   []*neighbor // In order of id. It only grows: a removed node just goes silent.
	beats every

	// Since takeChanges was last called.
	changed bool
	lost    []topology.NodeID // They went silent or deaf, or restarted.
}

type neighbor struct {
	id             topology.NodeID
	boot, lastBoot topology.Boot
	latest         diskMark
	earlier        diskMark      // The latest as of when its boot last seemed to change.
	heartbeat      *heartbeat    // Nil while it is silent.
	beatAt         lease.Instant // By shard.Time.Awake.
	echo           lease.Instant // Its last probe.
	detour         detour
	sentAt         roughTime // Of its last heartbeat, by its own clock.
	// stale means that a round trip to it takes seconds. Its renewals are then too old to give it
	// a lease, and may go on draining from a queue long after it has died. So they are ignored.
	stale bool
}

// usable reports whether the link to the node works both ways, and is not thin.
func (nb *neighbor) usable() bool {
	return nb.heartbeat != nil && !nb.heartbeat.deaf && !nb.detour.thin
}

// get returns the record of a node, making one if need be.
func (ns *neighbors) get(id topology.NodeID, now lease.Instant) *neighbor {
	i, found := slices.BinarySearchFunc(ns.all, id, func(nb *neighbor, id topology.NodeID) int { return cmp.Compare(nb.id, id) })
	if !found {
		ns.all = slices.Insert(ns.all, i, &neighbor{id: id, beatAt: now})
	}
	return ns.all[i]
}

// heard notes the boot and the mark that came with a frame.
func (ns *neighbors) heard(from Sender, now lease.Instant) {
	nb := ns.get(from.Node, now)
	// A frame from the boot before is probably from an old connection, and is no restart.
	// But boots have no order, so an even older frame can put the present one there.
	late := from.Boot == nb.lastBoot
	if nb.boot != from.Boot && !late {
		nb.boot, nb.lastBoot, nb.earlier, nb.echo = from.Boot, nb.boot, nb.latest, 0
		nb.sentAt, nb.stale = 0, false
		ns.lose(nb)
	}
	if same := from.Incarnation == nb.latest.incarnation; same && from.Mark > nb.latest.mark || !same && !late {
		nb.latest = diskMark{from.Boot, from.Incarnation, from.Mark}
	}
}

func (ns *neighbors) lose(nb *neighbor) {
	nb.heartbeat, ns.changed, ns.lost = nil, true, append(ns.lost, nb.id)
}

func (ns *neighbors) heardBeat(from topology.NodeID, h *heartbeat, now lease.Instant) {
	nb := ns.get(from, now)
	if h.deaf && nb.heartbeat != nil && !nb.heartbeat.deaf {
		ns.lose(nb)
	}
	ns.changed = ns.changed || !h.routesAlike(nb.heartbeat)
	nb.heartbeat, nb.beatAt, nb.sentAt = h, now, h.sentAt
	nb.stale = h.answers != 0 && roughly(now).since(h.answers) > staleAfter
}

// beat notices silent nodes, and sends this node's heartbeat to its contacts if it has
// changed, or a beat has begun. It reports the latter.
func (ns *neighbors) beat(self topology.NodeID, own *heartbeat, contacts []topology.NodeID, now shard.Time, out *Outbox) (onBeat bool) {
	news := !own.routesAlike(ns.last(self))
	ns.heardBeat(self, own, now.Awake)
	for _, nb := range ns.all {
		if nb.heartbeat != nil && now.Awake.Since(nb.beatAt) > silentAfter {
			ns.lose(nb)
		}
		if !self.Site().IsRegion() && nb.usable() {
			own.reaches = append(own.reaches, nb.id)
		}
	}
	if onBeat = ns.beats.dueOnBeat(now.Mono, heartbeatEvery); !onBeat && !news {
		return false
	}
	for _, id := range contacts {
		nb, h := ns.get(id, now.Awake), *own
		h.earlier, h.deaf, h.echo = nb.earlier, nb.heartbeat == nil, nb.echo
		h.sentAt, h.answers = roughly(now.Awake), nb.sentAt
		out.addHeartbeat(id, &h)
	}
	return onBeat
}

// witnessesThatReach lists the witnesses that have usable links to this node and to another.
func (ns *neighbors) witnessesThatReach(other topology.NodeID) (witnesses []topology.NodeID) {
	for _, nb := range ns.all {
		if nb.usable() && slices.Contains(nb.heartbeat.reaches, other) {
			witnesses = append(witnesses, nb.id)
		}
	}
	return witnesses
}

// takeChanges reports whether routes may have changed, and which nodes will not answer
// the calls that they were sent.
func (ns *neighbors) takeChanges() (changed bool, lost []topology.NodeID) {
	changed, lost = ns.changed, ns.lost
	ns.changed, ns.lost = false, nil
	return changed, lost
}

// last returns a node's latest heartbeat, or nil if it is silent.
func (ns *neighbors) last(id topology.NodeID) *heartbeat {
	for _, nb := range ns.all {
		if nb.id == id {
			return nb.heartbeat
		}
	}
	return nil
}

// beating yields the latest heartbeat of each node that is being heard, in order of id.
func (ns *neighbors) beating() iter.Seq2[topology.NodeID, *heartbeat] {
	return func(yield func(topology.NodeID, *heartbeat) bool) {
		for _, nb := range ns.all {
			if nb.heartbeat != nil && !yield(nb.id, nb.heartbeat) {
				return
			}
		}
	}
}
