package shard

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

// trimPoint returns the point up to which the witness may trim its log: what a majority of the
// voters holds without it. That is three full replicas of four beside one seat, all four
// beside three seats, or both of two. Any majority of voters then includes a full replica that
// has those entries.
//
// One copy in each region would not be enough. Those two replicas could die, and leave a
// majority in which nobody has the entries.
func (f *followers) trimPoint() *TrimPoint {
	index := f.trimIndex()
	if index == 0 {
		return nil
	}
	return &TrimPoint{Point: f.log.point(index), Members: f.group.members, Grant: f.raft.grant}
}

// trimIndex may name an earlier epoch's entry, on this epoch's acknowledgements.
// That is safe only because it is also committed, so no holder will replace it.
func (f *followers) trimIndex() uint64 {
	held := quorum.Agreed(f.group.members, func(n topology.NodeID) uint64 {
		if n.Site().IsRegion() {
			return f.match(n)
		}
		return 0
	})
	if f.trimWaits() {
		held = 0
	}
	// A witness that leads has already forgotten up to its base, by this same rule.
	index := max(f.log.base.Index, min(f.raft.committed, held))
	if index < f.group.membersAt {
		return 0
	}
	return index
}

// onTrimPoint trims the witness's log, or restarts it at the trim point if it falls short.
func (f *following) onTrimPoint(owner *peer, trim *TrimPoint, owners *Landmarks) {
	if trim == nil || !f.cfg.atWitness() {
		return
	}
	f.raft.mustAgree(trim.Point)
	f.raft.learnGrant(trim.Grant)
	if trim.Index > f.raft.committed && !f.log.holds(trim.Point) && trim.Members.Has(f.cfg.Self) {
		f.skipTo(owner, trim, owners)
	}
	f.trimTo(trim.Index)
}

// trimUnvouched is for a witness that may not follow the owner. It keeps committed entries that the
// owner contradicts, since it may have their only second copy. See replicator.mustAgree.
func (f *following) trimUnvouched(trim Point) {
	if trim.Index > f.raft.committed || !f.log.contradicts(trim) {
		f.trimTo(trim.Index)
	}
}

// trimTo forgets the entries up to a trim point, as far as they are known here to be committed.
func (f *following) trimTo(index uint64) {
	if index = min(index, f.raft.committed, f.log.synced); f.cfg.atWitness() && index > f.log.base.Index {
		f.log.forget(index)
	}
}

// tellFormerSeat answers Shard.AskToTrim.
func (f *followers) tellFormerSeat(node topology.NodeID) {
	if trim := f.trimPoint(); trim != nil && node.Site() == topology.Witness {
		f.out.send(node, &Append{Prev: trim.Point, Trim: trim, Landmarks: f.landmarksFor(new(progress), trim)})
	}
}

// skipTo empties the log of a witness that falls short of the trim point, and carries on from there.
func (f *following) skipTo(owner *peer, trim *TrimPoint, owners *Landmarks) {
	if !f.trust.vouched() { // A healthy witness skips all the time, which is not worth an event.
		f.out.event(EventSkipped, "from entry %d to %d", f.log.last, trim.Index)
	}
	f.acknowledge(owner, f.raft.skipTo(owner.node, trim, owners))
}
