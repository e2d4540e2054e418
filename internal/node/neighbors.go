package node

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/transport/peer"
)

// neighbors is what a node has heard from all the nodes, itself included.
type neighbors struct {
	node *Node
	// byID is replaced whole, and only grows: a removed node just goes silent.
	byID    atomic.Pointer[map[topology.NodeID]*neighbor]
	changed atomic.Bool // Since the routes were planned.
	oldDisk atomic.Bool // A peer has seen this disk further on than it booted.
}

type neighbor struct {
	caller shard.Caller
	away   awayCalls

	mu       sync.Mutex
	boot     topology.Boot
	lastBoot topology.Boot // The one before.
	latest   diskMark
	earlier  diskMark // From its boots before this one.
	pulse    *pulse   // Nil while it is silent.
	pulsedAt time.Time
	lost     bool // It went silent or deaf, or restarted, and its calls have yet to be rerouted.
}

func (ns *neighbors) init(n *Node) {
	ns.node = n
	ns.byID.Store(&map[topology.NodeID]*neighbor{})
	ns.meet(n.Self)
}

func (ns *neighbors) all() map[topology.NodeID]*neighbor { return *ns.byID.Load() }

// meet must come before the mesh lets a node in. One goroutine at a time may call it.
func (ns *neighbors) meet(id topology.NodeID) {
	if ns.all()[id] != nil {
		return
	}
	next := maps.Clone(ns.all())
	next[id] = &neighbor{
		caller: remoteCaller{ns.node, id}, pulsedAt: time.Now(),
		// Ids start anywhere, so that a late answer to an earlier boot matches nothing.
		away: awayCalls{nextID: uint64(ns.node.boot), calls: map[uint64]awayCall{}},
	}
	ns.byID.Store(&next)
}

// heard notes the boot and the mark that came with a frame.
func (ns *neighbors) heard(from peer.Sender) {
	nb := ns.all()[from.Node]
	nb.mu.Lock()
	defer nb.mu.Unlock()
	if from.Boot == nb.lastBoot {
		// A frame from an old connection. Taken for a restart, it would make the
		// present boot's marks pass for earlier ones, and a good disk for old.
		return
	}
	if nb.boot != from.Boot {
		nb.boot, nb.lastBoot = from.Boot, nb.boot
		nb.earlier, nb.pulse, nb.lost = nb.latest, nil, true
		ns.changed.Store(true)
	}
	if from.Incarnation != nb.latest.incarnation || from.Mark > nb.latest.mark {
		nb.latest = diskMark{from.Incarnation, from.Mark}
	}
}

func (ns *neighbors) pulsed(from topology.NodeID, p *pulse) {
	if disk := ns.node.disk; p.earlier.incarnation == disk.Incarnation() && p.earlier.mark > disk.BootMark() {
		ns.oldDisk.Store(true)
	}
	nb := ns.all()[from]
	nb.mu.Lock()
	defer nb.mu.Unlock()
	if !p.routesAlike(nb.pulse) {
		ns.changed.Store(true)
	}
	nb.lost = nb.lost || p.deaf && nb.pulse != nil && !nb.pulse.deaf
	nb.pulse, nb.pulsedAt = p, time.Now()
}

// lastPulse returns nil for a node that is silent, or was never met.
func (nb *neighbor) lastPulse() *pulse {
	if nb == nil {
		return nil
	}
	nb.mu.Lock()
	defer nb.mu.Unlock()
	return nb.pulse
}

// pulses returns the latest from each node that is being heard.
func (ns *neighbors) pulses() map[topology.NodeID]*pulse {
	pulses := map[topology.NodeID]*pulse{}
	for id, nb := range ns.all() {
		if p := nb.lastPulse(); p != nil {
			pulses[id] = p
		}
	}
	return pulses
}

// claimsCopy reports whether a node, in the newest boot that was heard of, says
// that its replica is vouched for and up to date, and that its log is verified.
func (ns *neighbors) claimsCopy(id topology.NodeID, slot int) bool {
	p := ns.all()[id].lastPulse()
	return p != nil && p.verified && p.post(slot).role != shard.Unvouched && p.post(slot).role != shard.Behind
}

// takeLost returns the nodes that have gone silent or restarted since the last call.
func (ns *neighbors) takeLost() (lost []*neighbor) {
	for _, nb := range ns.all() {
		nb.mu.Lock()
		if nb.pulse != nil && time.Since(nb.pulsedAt) > silentAfter {
			nb.pulse, nb.lost = nil, true
			ns.changed.Store(true)
		}
		if nb.lost {
			nb.lost, lost = false, append(lost, nb)
		}
		nb.mu.Unlock()
	}
	return lost
}

// send gives every other node a pulse.
func (ns *neighbors) send(p pulse) {
	s := ns.node.takeScratch()
	defer s.finish()
	for id, nb := range ns.all() {
		if id != ns.node.Self {
			nb.mu.Lock()
			p.earlier, p.deaf = nb.earlier, nb.pulse == nil
			nb.mu.Unlock()
			s.add(id, peer.Control, itemPulse, p.append)
		}
	}
}

func (ns *neighbors) describe(members []Member) (peers []Peer) {
	for _, m := range members {
		if nb := ns.all()[m.ID]; nb != nil && m.ID != ns.node.Self {
			nb.mu.Lock()
			peers = append(peers, Peer{Node: m.ID, Heard: nb.pulse != nil, Silent: time.Since(nb.pulsedAt)})
			nb.mu.Unlock()
		}
	}
	return peers
}
