package node

import (
	"bytes"
	"math"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// A machine that drops off the network may be replaced while it still runs. If it comes back, there are two copies of one voter,
// and both are vouched for. Each could make a majority with a different region, and both regions would then take bets.
//
// So boots have an order. A node keeps the newest that it knows of each peer, passes that on, and takes nothing from an earlier one.
// That one number only grows, so neither restarts nor old news can make it forget. A new boot is vouched for by a majority without it. Any
// majority with an earlier boot in it needs one of those nodes, so the earlier boot counts for nothing. model/twice.pml checks this.
// It assumes that those nodes have heard of the new boot by then, from itself or from another, which takes a heartbeat or two.
//
// Safety does not need the order to be that of time. A boot that is too low, because both its disk and its clock are behind, is refused like
// a replaced machine. Either takes no part while the newest boot is in touch, and starts again above it once that has fallen silent.

// Superseded ends a boot that its peers refuse, in favour of one which they no longer hear. The node must start again, with Config.After.
type Superseded struct{ By topology.Boot }

func (Superseded) Error() string {
	return "this node's peers know of a later run of it, which is now out of touch: if another machine has this node's name, stop one of the two for good"
}

const (
	// standAsideFor is how long no peer must have called the later boot in touch. One that can hear it only by a relay needs time to find that path.
	standAsideFor = 3 * time.Second
	// beyondAnyMark is told to a disk whose node has since been vouched for on another. It is old however far it had come.
	beyondAnyMark = topology.Mark(math.MaxInt64)
)

// NextBoot returns the boot as which a node should start on a disk.
func NextBoot(cfg *Config, disk Disk, now shard.Time) topology.Boot {
	var saved neighbors
	saved.recallMarks(disk.PeerMarks())
	return max(saved.get(cfg.Self).newest, cfg.After).Next(now.Wall.SinceUnixEpoch(), cfg.Seed)
}

// newestBoot is the newest of a node's boots that the sender knows.
type newestBoot struct {
	node topology.NodeID
	boot topology.Boot
	gone bool // Only told to an earlier boot of that node, which may then take its place.
	asks bool // The receiver should say what it knows of that node.
}

// bootReport is what a peer has said, in its present boot, of another node's newest.
type bootReport struct {
	boot  topology.Boot
	asked bool // It waits for an answer.
}

// refuses reports whether a sender's boot has been superseded.
func (ns *neighbors) refuses(from Sender) bool { return from.Boot.Before(ns.get(from.Node).newest) }

// isStray reports whether a sender looks like a replaced machine that has been started again: its node is in touch as another
// boot, on another disk or a later state of this one. Such a boot is ignored until it hears somebody. One that has no address can
// never be vouched for, and would only make its replacement start again, perhaps with no majority left to vouch for that.
func (ns *neighbors) isStray(from Sender, generation topology.Generation) bool {
	running := ns.get(from.Node).spoke
	if from.Boot == running.Boot || generation == 0 || !ns.view.Of(from.Node).InTouch {
		return false
	}
	return !from.Incarnation.SameLineage(running.Incarnation) || from.Mark < running.Mark
}

func (ns *neighbors) noteBoot(id topology.NodeID, boot topology.Boot) {
	if nb := ns.get(id); nb.newest.Before(boot) {
		nb.newest = boot
		ns.saveSoon = true
	}
}

// bootWatch keeps the neighbours' boots and marks up to date and on disk, and tells others of the boots.
type bootWatch struct {
	node       *Node
	superseded bool // A peer refuses this boot, so the node takes no part.
	asideUntil lease.Instant
}

// dismiss answers the heartbeats of a superseded boot.
func (w *bootWatch) dismiss(f *Frame) {
	n := w.node
	if f.heartbeat == nil {
		return
	}
	nb := n.neighbors.get(f.From.Node)
	if nb.dismissals.due(n.now.Mono, warnEvery) {
		n.out.log(Warn, "refusing frames from an earlier process of a peer; if this goes on, two machines run under its name", "peer", nb.id)
	}
	// A machine that has lost its address to another can still be heard, but hears nobody.
	newest := n.view.Of(nb.id)
	n.out.Outbox.addNewestBoot(nb.id, newestBoot{node: nb.id, boot: nb.newest, gone: !newest.Alive || len(newest.Hears) == 0})
}

// follow takes in what a heartbeat shows of its sender's boot and disk. An empty node hears every generation, and so keeps no boots.
func (w *bootWatch) follow(f *Frame) {
	ns := &w.node.neighbors
	nb := ns.get(f.From.Node)
	if !w.node.lineage.empty() {
		ns.noteBoot(nb.id, f.From.Boot)
	}
	if f.From.Boot == nb.newest && f.heartbeat.vouched() {
		nb.outdateOtherLineages(f.From.Incarnation)
	}
}

// remind goes with a heartbeat. A peer may have been cut off while a machine was replaced, or
// have lost its disk since. So each of its boots is told of every other node's newest, until it has said that it knows.
func (w *bootWatch) remind() {
	n := w.node
	for _, to := range n.roster.contacts {
		peer := n.neighbors.get(to)
		if !peer.alive || peer.generation == 0 {
			continue
		}
		for _, nb := range n.neighbors.all {
			said := peer.reports[nb.id]
			if lacks := said.boot < nb.newest && nb != peer && nb.id != n.cfg.Self; lacks || said.asked {
				n.out.Outbox.addNewestBoot(to, newestBoot{node: nb.id, boot: nb.newest, asks: lacks})
				peer.reports[nb.id] = bootReport{boot: said.boot}
			}
		}
	}
}

// hear takes in what a frame says of other boots than its sender's.
func (w *bootWatch) hear(f *Frame) {
	n := w.node
	for _, b := range f.boots {
		switch own := b.node == n.cfg.Self; {
		case own && n.cfg.Boot.Before(b.boot):
			w.standAside(b, f.From.Node)
		case !own && !n.lineage.empty():
			n.neighbors.noteBoot(b.node, b.boot)
			n.neighbors.get(f.From.Node).reports[b.node] = bootReport{b.boot, b.asks}
		}
	}
}

// standAside takes a peer's word that it refuses this boot.
func (w *bootWatch) standAside(later newestBoot, peer topology.NodeID) {
	n := w.node
	// A successor that has only just begun hears nobody yet. A boot that has had its turn must give that one time.
	if hadItsTurn := !w.superseded && n.neighbors.caughtUpIn == n.cfg.Boot; hadItsTurn || !later.gone {
		w.asideUntil = n.now.Mono.Add(standAsideFor)
	} else if n.now.Mono >= w.asideUntil {
		invariant.Must(Superseded{later.boot})
	}
	if !w.superseded { // It may still be sent entries, and would count its own copy towards their release.
		n.out.log(Error, "a later process runs under this node's name, so this one takes no part: stop one of the two machines for good", "peer", peer)
		w.superseded = true
		n.fence.abdicate()
	}
}

// saveMarks puts the peers' marks and boots on disk. Otherwise a power cut would make everybody forget them, and a disk that was put
// back meanwhile would pass for intact in a recovery. So would one from before it gained a replica pass for erased.
func (w *bootWatch) saveMarks() {
	n := w.node
	ns := &n.neighbors
	if n.lineage.empty() {
		return
	}
	if due := ns.saves.due(n.now.Mono, saveMarksEvery); !due && !ns.saveSoon {
		return
	}
	ns.saveSoon = false
	if marks := ns.encodeMarks(); !bytes.Equal(marks, ns.saved) {
		ns.saved = marks
		n.disk.disk.KeepPeerMarks(marks)
	}
}

// noteCaughtUp records that this disk lacks nothing. If it was rolled back, it has now made good
// whatever it forgot. So a peer that remembers a higher mark from an earlier boot proves nothing.
func (w *bootWatch) noteCaughtUp() {
	n := w.node
	ns := &n.neighbors
	if ns.caughtUpIn != n.cfg.Boot && !n.view.Of(n.cfg.Self).CatchingUp && !slices.ContainsFunc(n.replicas, (*replica).mayBeOld) {
		ns.caughtUpIn, ns.saveSoon = n.cfg.Boot, true
	}
}
