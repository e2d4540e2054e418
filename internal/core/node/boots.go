package node

import (
	"bytes"
	"errors"
	"math"
	"slices"
	"time"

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
// this. It assumes that those nodes have been in touch with the new boot by then, directly or by a relay, which takes two heartbeats,
// and that any which never met the old boot has been told of it, which takes one more.
//
// A copy that restarts is only one more boot on an old disk, and must be vouched for like any other. See warnOfReplacement.

// ErrSuperseded stops a process whose peers have been in touch with a later one under the same name.
var ErrSuperseded = errors.New("this node's peers have met another copy of it since this one started, so they refuse this process: stop the machine that was replaced for good, and restart the other")

const (
	// maxEndedBoots bounds those that are remembered of one node, for each kind of ending.
	maxEndedBoots = 64
	// tellsOfEndedBoots is the first protocol with itemEndedBoot and itemRival. Before it, a node still refuses those that it knows of.
	tellsOfEndedBoots protocol.Version = 13
	// remindEvery is how often peers are told again of replaced machines, if nothing has changed.
	remindEvery = 5 * time.Second
	// beyondAnyMark is told to a disk whose node has since been vouched for on another. It is old however far it had come.
	beyondAnyMark = topology.Mark(math.MaxInt64)
)

// boots is the order in which one node's processes are known to have run. It is saved with the marks.
type boots struct {
	current topology.Boot
	ended   [endings][]topology.Boot // Oldest first.

	disk          topology.Incarnation // That which the current one last spoke from.
	empty         Sender               // The last that was heard with no generation, unless it has since taken one.
	claimant      topology.Boot        // The view takes it for the newest,
	claimantSince peers.Time           // and it has yet to confirm a frame that was sent after this.
	ranAfter      peers.Time           // The current one was running after this. Zero if that is unknown.
}

// ending says how a boot is known to be over. Each kind has a list of its own, since boots have no order by which to
// choose what to forget. So no hearsay pushes out what a node saw itself, and no number of restarts pushes out a replaced machine.
type ending uint8

const (
	// replaced means that its successor is on another disk, or on an old copy of the same. Such a boot may well be running still.
	replaced ending = 1 << iota
	// hearsay means that a peer said so. That peer's disk may have been put back, so its news may be years old.
	hearsay
	endings

	restarted ending = 0
)

// endedBoot says that a node has run a later boot than this one.
type endedBoot struct {
	node topology.NodeID
	boot topology.Boot
	how  ending
}

// rival tells a boot that another machine ran under its name after an instant, by that boot's own Time.Mono.
type rival struct {
	of       topology.Boot
	ranAfter lease.Instant
}

func (b *boots) hasEnded(boot topology.Boot) bool {
	return boot != b.current && slices.ContainsFunc(b.ended[:], func(list []topology.Boot) bool { return slices.Contains(list, boot) })
}

// end reports whether that is news.
func (b *boots) end(boot topology.Boot, how ending) bool {
	if boot == b.current {
		b.current, how = 0, how&^hearsay // This node met it, and has met none since, so it cannot be old news.
	}
	list := b.ended[how]
	if boot == 0 || slices.Contains(list, boot) || slices.Contains(b.ended[how&^hearsay], boot) {
		return false
	}
	b.ended[how] = append(list[max(0, len(list)+1-maxEndedBoots):], boot)
	return true
}

func (b *boots) succeed(boot topology.Boot) {
	b.end(b.current, restarted)
	b.current = boot
}

// noteDisk takes the disk of the current boot, and reports whether that shows its predecessor to have been replaced.
func (b *boots) noteDisk(disk topology.Incarnation) bool {
	changed, earlier := disk != b.disk, b.ended[restarted]
	b.disk = disk
	return changed && len(earlier) > 0 && b.end(earlier[len(earlier)-1], replaced)
}

// follow is called after each of a peer's heartbeats, and reports whether it has proved a new boot.
//
// Boots are random numbers, so only an exchange shows which is later: the claimant must confirm a frame that was sent after it
// was first heard. One heartbeat is not enough. It may be a dead boot's, and confirm a stamp from this node's own previous boot.
func (b *boots) follow(p *peers.Peer, sender Sender, now peers.Time) bool {
	switch from := sender.Boot; {
	case from != p.NewestBoot:
	case from != b.claimant:
		b.claimant, b.claimantSince = from, now
	case p.Confirmed() >= b.claimantSince.Awake:
		b.ranAfter, b.claimantSince = b.claimantSince, now
		if from == b.current {
			return false
		}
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
type bootWatch struct {
	node      *Node
	startedAt lease.Instant // Of this boot, by Time.Mono.
	clockRuns bool          // It has moved since the last turn.
}

// dismiss answers the heartbeats of a superseded boot, so that it stops if it is still running.
func (w bootWatch) dismiss(f *Frame) {
	n := w.node
	if f.heartbeat == nil {
		return
	}
	if n.neighbors.get(f.From.Node).dismissals.due(n.now.Mono, warnEvery) {
		n.out.log(Warn, "refusing frames from an earlier process of a peer; if this goes on, two machines run under its name", "peer", f.From.Node)
	}
	w.tellOfEnded(f.From.Node, endedBoot{node: f.From.Node, boot: f.From.Boot})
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
	if nb.boots.follow(p, f.From, n.now) {
		n.neighbors.saveSoon = true
		w.passOnEnded(p.ID, restarted)
		w.passOnEnded(p.ID, replaced)
	}
	if f.Generation == 0 {
		nb.boots.empty = f.From
	} else if f.From.Boot == nb.boots.empty.Boot {
		nb.boots.empty = Sender{}
	}
	if f.From.Boot != nb.boots.current {
		w.warnOfReplacement(nb, f)
		return
	}
	if nb.boots.noteDisk(f.From.Incarnation) {
		n.neighbors.saveSoon, n.neighbors.remindSoon = true, true
	}
	if f.heartbeat.vouched() {
		nb.outdateOtherLineages(f.From.Incarnation)
	}
}

// warnOfReplacement answers an unknown boot on a disk that has been replaced. If it began after the replacement fell silent,
// the operator may have put that disk back, and it takes over. If the two ran side by side, it is the replaced machine, and
// stops before it can prove itself the later. Only the boot knows when it began. Safety needs none of this, so clocks may decide it.
func (w bootWatch) warnOfReplacement(nb *neighbor, f *Frame) {
	n := w.node
	then := nb.boots.ranAfter
	if then == (peers.Time{}) || !nb.isOutdated(f.From.Incarnation) || n.roster.InForce() < tellsOfEndedBoots {
		return
	}
	// A clock that is slow or has stopped would understate the silence, and so stop a sound node. One that
	// has stopped for a while and runs again shows that only by the wall clock.
	if !w.clockRuns || slices.ContainsFunc(n.roster.contacts, func(id topology.NodeID) bool { return n.view.Peer(id).ClockOff }) {
		return
	}
	silence := max(n.now.Mono.Since(then.Mono), n.now.Wall.SinceUnixEpoch()-then.Wall.SinceUnixEpoch())
	n.out.Outbox.addRival(nb.id, rival{f.From.Boot, f.heartbeat.vitals.Mono.Add(-silence)})
}

// passOnEnded tells a peer of the others' boots that ended in one way. What this node saw itself comes last, and so is kept longest.
func (w bootWatch) passOnEnded(to topology.NodeID, how ending) {
	n := w.node
	for _, nb := range n.neighbors.all {
		if nb.id == to || nb.id == n.cfg.Self {
			continue
		}
		for _, boot := range slices.Concat(nb.boots.ended[how|hearsay], nb.boots.ended[how]) {
			w.tellOfEnded(to, endedBoot{nb.id, boot, how})
		}
	}
}

// remind goes with a heartbeat. A peer that was cut off while a replaced machine last started would take
// that boot for a new one, and any one frame may be lost.
func (w bootWatch) remind() {
	n := w.node
	ns := &n.neighbors
	if due := ns.reminders.due(n.now.Mono, remindEvery); due || ns.remindSoon {
		ns.remindSoon = false
		for _, id := range n.roster.contacts {
			w.passOnEnded(id, replaced)
		}
	}
}

// hear takes in what a frame says of other boots than its sender's.
func (w bootWatch) hear(f *Frame) {
	n := w.node
	if f.rival != nil && f.rival.of == n.cfg.Boot && f.rival.ranAfter > w.startedAt {
		invariant.Must(ErrSuperseded)
	}
	for _, e := range f.ended {
		if e.node == n.cfg.Self && e.boot == n.cfg.Boot {
			invariant.Must(ErrSuperseded)
		}
		if e.node != n.cfg.Self && n.neighbors.get(e.node).boots.end(e.boot, e.how|hearsay) {
			n.neighbors.saveSoon = true
			n.neighbors.remindSoon = n.neighbors.remindSoon || e.how == replaced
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
