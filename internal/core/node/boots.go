package node

import (
	"bytes"
	"errors"
	"math"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/peers"
)

// A machine that drops off the network may be replaced while it still runs. If it comes back, there are two copies of one voter,
// and both are vouched for. Each could make a majority with a different region, and both regions would then take bets.
//
// So a node that has been in touch with a later boot of a peer takes nothing more from the earlier ones. A new boot is vouched for by
// a majority without it. Any majority with the old boot in it needs one of those nodes, so the old boot counts for nothing. model/twice.pml checks
// this. It assumes that those nodes have been in touch with the new boot by then, directly or by a relay, which takes two heartbeats.
//
// A copy that restarts is only one more boot on an old disk, and must be vouched for like any other.

// ErrSuperseded stops a process whose peers have been in touch with a later one under the same name.
var ErrSuperseded = errors.New("this node's peers have met another copy of it since they met this one, so they refuse this process: stop the machine that was replaced for good, and restart the other")

const (
	// maxEndedBoots bounds those that are remembered of one node. A replacement may restart often before the old machine returns.
	maxEndedBoots = 64
	// tellsOfEndedBoots is the first protocol with itemEndedBoot. Before it, a node still refuses those that it knows of.
	tellsOfEndedBoots protocol.Version = 13
	// beyondAnyMark is told to a disk whose node has since been vouched for on another. It is old however far it had come.
	beyondAnyMark = topology.Mark(math.MaxInt64)
)

// boots is the order in which one node's processes are known to have run. It is saved with the marks.
type boots struct {
	current topology.Boot
	ended   []topology.Boot // Oldest first.

	empty         Sender        // The last that was heard with no generation, unless it has since taken one.
	claimant      topology.Boot // The view takes it for the newest,
	claimantSince lease.Instant // and has since then, by Time.Awake.
}

// endedBoot says that a node has run a later boot than this one.
type endedBoot struct {
	node topology.NodeID
	boot topology.Boot
}

func (b *boots) hasEnded(boot topology.Boot) bool {
	return boot != b.current && slices.Contains(b.ended, boot)
}

func (b *boots) end(boot topology.Boot) {
	if boot == b.current {
		b.current = 0
	}
	if boot != 0 && !b.hasEnded(boot) {
		b.ended = append(b.ended[max(0, len(b.ended)+1-maxEndedBoots):], boot)
	}
}

func (b *boots) succeed(boot topology.Boot) {
	b.end(b.current)
	b.current = boot
}

// follow is called after each of a peer's heartbeats, and reports whether it has proved a new boot.
//
// Boots are random numbers, so only an exchange shows which is later: the claimant must confirm a frame that was sent after it
// was first heard. One heartbeat is not enough. It may be a dead boot's, and confirm a stamp from this node's own previous boot.
func (b *boots) follow(p *peers.Peer, sender Sender, now lease.Instant) bool {
	switch from := sender.Boot; {
	case from != p.NewestBoot:
	case from != b.claimant:
		b.claimant, b.claimantSince = from, now
	case from != b.current && p.Confirmed() >= b.claimantSince:
		if b.current == b.empty.Boot && sender.Incarnation == b.empty.Incarnation {
			b.current = 0 // Its disk was empty, so it never voted, and that same disk now runs this boot. Founding does that to every node.
		}
		b.succeed(from)
		return true
	}
	return false
}

// refuses reports whether a sender's boot has been superseded.
func (ns *neighbors) refuses(from Sender) bool { return ns.get(from.Node).boots.hasEnded(from.Boot) }

// bootWatch keeps the neighbours' boots and marks up to date and on disk, and tells others of those that have ended.
type bootWatch struct{ node *Node }

// dismiss answers the heartbeats of a superseded boot, so that it stops if it is still running.
func (w bootWatch) dismiss(f *Frame) {
	n := w.node
	if f.heartbeat == nil {
		return
	}
	if n.neighbors.get(f.From.Node).dismissals.due(n.now.Mono, warnEvery) {
		n.out.log(Warn, "refusing frames from an earlier process of a peer; if this goes on, two machines run under its name", "peer", f.From.Node)
	}
	w.tellOfEnded(f.From.Node, endedBoot{f.From.Node, f.From.Boot})
}

func (w bootWatch) tellOfEnded(to topology.NodeID, e endedBoot) {
	n := w.node
	if n.roster.InForce() >= tellsOfEndedBoots {
		n.out.Outbox.addEndedBoot(to, e)
	}
}

// followBoots takes in what a heartbeat shows of its sender's boot and disk.
func (w bootWatch) followBoots(p *peers.Peer, f *Frame) {
	n := w.node
	nb := n.neighbors.get(p.ID)
	if nb.boots.follow(p, f.From, n.now.Awake) {
		n.neighbors.saveSoon = true
		w.passOnEnded(p.ID)
	}
	if f.Generation == 0 {
		nb.boots.empty = f.From
	} else if f.From.Boot == nb.boots.empty.Boot {
		nb.boots.empty = Sender{}
	}
	if f.From.Boot == nb.boots.current && f.heartbeat.vouched() {
		nb.outdateOtherLineages(f.From.Incarnation)
	}
}

// passOnEnded is for a peer that has just started. Its disk may be new or old, and it would then take a replaced machine for the newest.
func (w bootWatch) passOnEnded(to topology.NodeID) {
	n := w.node
	for _, nb := range n.neighbors.all {
		for _, boot := range nb.boots.ended {
			if nb.id != to && nb.id != n.cfg.Self {
				w.tellOfEnded(to, endedBoot{nb.id, boot})
			}
		}
	}
}

// hearOfEnded takes each node's boots oldest first. One that comes before a boot which is known already is
// old news, and gets no room that a later one has: a peer's list may be from a disk that was put back.
func (w bootWatch) hearOfEnded(ended []endedBoot) {
	n := w.node
	for i, e := range ended {
		if e.node != n.cfg.Self {
			b := &n.neighbors.get(e.node).boots
			isKnown := func(later endedBoot) bool { return later.node == e.node && b.hasEnded(later.boot) }
			if len(b.ended) < maxEndedBoots || e.boot == b.current || !slices.ContainsFunc(ended[i+1:], isKnown) {
				b.end(e.boot)
			}
			n.neighbors.saveSoon = true
		} else if e.boot == n.cfg.Boot {
			invariant.Must(ErrSuperseded)
		}
	}
}

// saveMarks puts the peers' marks and boots on disk. Otherwise a power cut would make everybody forget them, and a disk that was put
// back meanwhile would pass for intact in a recovery. So would one from before it gained a replica pass for erased.
func (w bootWatch) saveMarks() {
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

// noteCaughtUp ends the last boot in which this disk lacked nothing, once that is so again. If the disk was copied during
// that boot and put back, it has now made good whatever it forgot. So a peer that remembers a higher mark from then proves nothing.
func (w bootWatch) noteCaughtUp() {
	n := w.node
	own := &n.neighbors.get(n.cfg.Self).boots
	if own.current != n.cfg.Boot && !n.view.Of(n.cfg.Self).CatchingUp && !slices.ContainsFunc(n.replicas, (*replica).mayBeOld) {
		own.succeed(n.cfg.Boot)
		n.neighbors.saveSoon = true
	}
}
