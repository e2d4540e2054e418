package node

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// The order of boots keeps a replaced machine out of every majority. But that machine can start again, and its new boot is then the newest.
// An election by everyone asks for no vouching, and allows for old disks in one site only. A replaced machine is an old disk that
// may turn up at any time, long after the operator has seen every copy again, and so beside another site's bad disk.
//
// So a disk counts as having lost its data if its node has since caught up on another machine. Only the peers know that: each keeps the last boot
// of a node that it saw catch up. Only the disk knows whether that boot was one of its own. The election brings the two together:
//
//   - A request for votes carries what the candidate knows, so each voter judges its own disk before it votes.
//   - A vote carries what the voter knows. If that is news, the candidate gives up an election by everyone, and asks again.
//
// In an election that is won, every disk has therefore been judged by all that any voter knew. A spare that never caught up changes
// nothing, so the machine that it displaced is still intact. model/replaced.pml checks this.
//
// Each replica is judged by itself. One that has been vouched for since the other machine's catch-up has all that the other
// acknowledged, so it counts again even if the rest of its disk is still behind.

// catchUpsSince is the first protocol with itemCatchUp.
const catchUpsSince protocol.Version = 14

// catchUp is a boot in which a node's disk lacked nothing, and that disk.
type catchUp struct {
	node topology.NodeID
	boot topology.Boot
	disk topology.Incarnation
}

func (c catchUp) append(b []byte) []byte {
	return wire.Word(wire.Word(wire.Uint(b, c.node), c.boot), c.disk)
}

func readCatchUp(r *wire.Reader) catchUp {
	return catchUp{quorum.ReadNode(r), topology.Boot(r.Word()), topology.Incarnation(r.Word())}
}

// ownDisk is what a disk knows of its own past.
type ownDisk struct {
	// since is the last boot in which it caught up. For a disk that has been empty or damaged since then, it is the
	// boot that found it so: its replicas allow for all that came before, by counting as lost until they have a floor.
	since catchUp
	// refused says that peers have since refused one of its boots, in favour of a later one that it has no record of.
	refused bool
	// intactSince is a boot later than since, or zero. Each replica that is intact was vouched for in it or after it.
	intactSince topology.Boot
}

// replacedBy reports whether a boot that caught up ran on another machine, after the time of a replica on this disk.
//
// A replacement that began empty has a lineage of its own. One that began as a copy shows only in that this machine was refused.
// Without either sign, nothing tells the disk from one that was put back to a snapshot, which is allowed to count in one site.
func (d ownDisk) replacedBy(last catchUp, memory lease.Memory) bool {
	wholeIn := d.since.boot
	if memory == lease.Intact {
		wholeIn = max(wholeIn, d.intactSince)
	}
	onAnotherMachine := d.refused || !last.disk.SameLineage(d.since.disk)
	return onAnotherMachine && wholeIn.Before(last.boot)
}

// replaced is shard.Config.Replaced.
func (w *bootWatch) replaced(memory lease.Memory) bool {
	n := w.node
	last := n.neighbors.get(n.cfg.Self).lastCatchUp
	return last.boot != n.cfg.Boot && n.neighbors.own.replacedBy(last, memory)
}

// dateIntactReplicas is for a moment at which no replica is intact by the word of an earlier boot. Only vouching makes one intact
// again, and this news is logged ahead of the write that saves that. So the date holds whenever the node crashes.
func (w *bootWatch) dateIntactReplicas() {
	ns, boot := &w.node.neighbors, w.node.cfg.Boot
	if ns.own.since.boot != boot {
		ns.own.intactSince = boot
		ns.keepCatchUps(true)
	}
}

// dateIfNoneIntact is called at boot. The last one may have died between taking a new incarnation and saving the date.
func (w *bootWatch) dateIfNoneIntact() {
	if !slices.ContainsFunc(w.node.replicas, func(r *replica) bool { return r.Upkeep().Intact() }) {
		w.dateIntactReplicas()
	}
}

// recallCatchUps takes the later of what the marks and the log have saved, and adds what this boot has found.
func (w *bootWatch) recallCatchUps() {
	n := w.node
	ns, disk := &n.neighbors, n.disk.state.Incarnation
	found := catchUp{n.cfg.Self, ns.caughtUpIn, disk} // An earlier release saved only this.
	if n.lineage.empty() {
		found.boot = n.cfg.Boot
	}
	ns.own = ownDisk{since: found}
	for _, saved := range ns.savedCatchUps {
		// A salvage weighs its disks for itself, and may well begin from a machine that had been replaced.
		// It also makes replicas intact that nobody has vouched for.
		if saved.generation != n.lineage.Current.Name() {
			saved.last, saved.own.intactSince = nil, 0
		}
		switch {
		case ns.own.since.boot < saved.own.since.boot:
			ns.own = saved.own
		case ns.own.since.boot == saved.own.since.boot:
			ns.own = ownDisk{saved.own.since, ns.own.refused || saved.own.refused, max(ns.own.intactSince, saved.own.intactSince)}
		}
		for _, c := range saved.last {
			ns.noteCatchUp(c)
		}
	}
	// The damage may have taken the record of the last lineage too. An earlier boot may have died before it saved the new one.
	repaired := n.disk.state.Repaired || !disk.SameLineage(ns.own.since.disk)
	if repaired {
		ns.own = ownDisk{since: catchUp{n.cfg.Self, n.cfg.Boot, disk}}
	}
	ns.own.refused = ns.own.refused || n.cfg.After != 0
	ns.keepCatchUps(ns.caughtUpIn != 0 || ns.own.refused || repaired)
}

// noteCatchUp reports whether it is news.
func (ns *neighbors) noteCatchUp(c catchUp) bool {
	nb := ns.get(c.node)
	if !nb.lastCatchUp.boot.Before(c.boot) {
		return false
	}
	ns.keepCatchUps(nb.lastCatchUp.boot != 0)
	nb.lastCatchUp = c
	return true
}

// keepCatchUps has news saved with the marks. Nothing waits for those, so it is also logged ahead of the next write.
// The log is spared only until the first sign that some node has run before. Until then this node knows of no machine that could have been replaced.
func (ns *neighbors) keepCatchUps(ranBefore bool) {
	ns.logsCatchUps = ns.logsCatchUps || ranBefore
	ns.saveSoon, ns.bootsUnlogged = true, ns.bootsUnlogged || ns.logsCatchUps
}

// tellCatchUps completes a frame that has a vote, or a request for one. A node whose newest boot has caught up needs no judging.
func (w *bootWatch) tellCatchUps(frame *payload) {
	n := w.node
	// Every voter may have missed the protocol's raise, or have gone back to a disk from before it. So a peer's own word will do
	// too. And a candidate with an old registry takes its voters' word that all can read them, since it must pass on what they told it.
	allRead := n.registrar.protocolInForce() >= catchUpsSince || w.allReadCatchUps
	peerReads := n.cfg.Speaks != nil && n.cfg.Speaks(frame.to) >= catchUpsSince
	if !allRead && !peerReads {
		return
	}
	for _, nb := range n.neighbors.all {
		if last := nb.lastCatchUp; last.boot != 0 && last.boot.Before(nb.newest) {
			frame.bytes = wire.Bool(last.append(append(frame.bytes, itemCatchUp)), allRead)
		}
	}
}

// hearCatchUps comes before the votes and requests of the same frame.
func (w *bootWatch) hearCatchUps(f *Frame) {
	n := w.node
	w.allReadCatchUps = w.allReadCatchUps || f.allReadCatchUps
	for _, c := range f.catchUps {
		news := n.neighbors.noteCatchUp(c)
		// No other voter needs news of this node's own disk. Most of that is of its last boot, and must not cost every power cut a second election.
		if mayChangeAVote := c.node != n.cfg.Self || w.replaced(lease.Old); news && mayChangeAVote {
			n.eachShard(func(s *shard.Shard) { s.Upkeep().DistrustVotes() })
		}
	}
}

// appendCatchUps saves what this file knows, as one record. It must come last, since earlier releases stop reading at it.
func (ns *neighbors) appendCatchUps(b []byte, generation topology.Generation) []byte {
	b = wire.Word(wire.Uint(b, uint64(catchUpsRecord)), generation)
	b = wire.Uint(wire.Bool(ns.own.since.append(b), ns.own.refused), len(ns.all))
	for _, nb := range ns.all {
		b = catchUp{nb.id, nb.lastCatchUp.boot, nb.lastCatchUp.disk}.append(b)
	}
	if ns.own.intactSince != 0 {
		b = wire.Word(b, ns.own.intactSince)
	}
	return b
}

// savedCatchUps is that record, read back.
type savedCatchUps struct {
	generation topology.Generation
	own        ownDisk
	last       []catchUp
}

func readSavedCatchUps(r *wire.Reader) savedCatchUps {
	saved := savedCatchUps{generation: topology.Generation(r.Word()), own: ownDisk{since: readCatchUp(r), refused: r.Bool()}}
	for range r.Count() {
		saved.last = append(saved.last, readCatchUp(r))
	}
	if r.Len() > 0 {
		saved.own.intactSince = topology.Boot(r.Word())
	}
	return saved
}
