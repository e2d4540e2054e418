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
// boots_told.go sees to it that those nodes know of the new boot, and replaced.go that the old machine gains nothing by starting again.
//
// Safety does not need the order to be that of time. A boot that is too low, because both its disk and its clock are behind, is refused like
// a replaced machine. Either takes no part while the newest boot is in touch, and starts again above it once that has fallen silent.
//
// Any frame makes its boot the newest. So a boot sends only probes until some packet has reached it. A spare machine with no address can
// never be vouched for. It would only make the sound one start again, perhaps with no majority left to vouch for that.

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
	saved.recall(disk)
	return max(saved.get(cfg.Self).newest, cfg.After).Next(now.Wall.SinceUnixEpoch(), cfg.Seed)
}

// refuses reports whether a sender's boot has been superseded.
func (ns *neighbors) refuses(from Sender) bool { return from.Boot.Before(ns.get(from.Node).newest) }

// measuresLink reports whether to take a sender's probe. One from a second machine would spoil what is known of the link to the first.
func (ns *neighbors) measuresLink(from Sender) bool {
	runsAsAnother := from.Boot != ns.get(from.Node).spoke.Boot && ns.view.Of(from.Node).InTouch
	return !runsAsAnother && !ns.refuses(from)
}

func (ns *neighbors) noteBoot(id topology.NodeID, boot topology.Boot) {
	if nb := ns.get(id); nb.newest.Before(boot) {
		nb.newest = boot
		ns.saveSoon, ns.bootsUnlogged = true, true
	}
}

// bootWatch keeps the neighbours' boots and marks up to date and on disk, and tells others of the boots.
type bootWatch struct {
	node       *Node
	superseded bool // A peer refuses this boot, so the node takes no part.
	asideUntil lease.Instant

	allReadCatchUps bool // See tellCatchUps.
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
	n.out.Outbox.addNewestBoot(nb.id, w.successorOf(nb))
}

// successorOf returns what any earlier boot of a peer should be told.
func (w *bootWatch) successorOf(nb *neighbor) newestBoot {
	// A machine that has lost its address to another can still be heard, but hears nobody.
	newest := w.node.view.Of(nb.id)
	return newestBoot{node: nb.id, boot: nb.newest, gone: !newest.Alive || len(newest.Hears) == 0}
}

// follow takes in what a heartbeat shows of its sender's disk.
func (w *bootWatch) follow(f *Frame) {
	ns := &w.node.neighbors
	if nb := ns.get(f.From.Node); f.From.Boot == nb.newest && f.heartbeat.vouched() {
		nb.outdateOtherLineages(f.From.Incarnation)
		if !f.heartbeat.vitals.CatchingUp {
			ns.noteCatchUp(catchUp{nb.id, f.From.Boot, f.From.Incarnation})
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
		w.superseded, n.neighbors.own.refused = true, true
		n.neighbors.keepCatchUps(true)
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
	if marks := ns.appendCatchUps(ns.encodeMarks(), n.lineage.Current.Name()); !bytes.Equal(marks, ns.saved) {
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
		ns.keepCatchUps(ns.caughtUpIn != 0)
		ns.caughtUpIn = n.cfg.Boot
		ns.own = ownDisk{since: catchUp{n.cfg.Self, n.cfg.Boot, n.disk.state.Incarnation}, refused: w.superseded}
	}
}
