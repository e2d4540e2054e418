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
	place := f.trimPlace()
	if place.Index == 0 {
		return nil
	}
	return f.raft.trimPointAt(place)
}

func (r *replicator) trimPointAt(place Place) *TrimPoint {
	return &TrimPoint{Place: place, Members: r.group.members, Grant: r.grant, MembersAt: r.group.membersAt}
}

func (f *followers) trimIndex() uint64 { return f.trimPlace().Index }

// trimPlace may name an earlier epoch's entry, on this epoch's acknowledgements.
// That is safe only because it is also committed, so no holder will replace it.
//
// A witness that skips there needs the entry's hash, to go on with the chain. While that is being read, an earlier place will do.
func (f *followers) trimPlace() Place {
	// A store may have lost entries that the witness has already forgotten. To keep later
	// ones would not bring those back, and a full witness could not stand in for a region.
	forgotten := max(f.skipped, f.trimmable.Index)
	held := quorum.Agreed(f.group.members, func(n topology.NodeID) uint64 {
		if f.isCopyAfter(n, forgotten) {
			return f.match(n)
		}
		return 0
	})
	if f.trimWaits() {
		held = 0
	}
	// A witness that leads has already forgotten up to its base, by this same rule.
	index := max(f.log.base.Index, min(f.raft.committed, held))
	place, _ := f.trimHash.find(f.log, f.out.Effects, index)
	if !place.Hash.Known() {
		place = f.log.base
		for _, earlier := range []Place{f.trimmable, f.trimHash.found} {
			if earlier.Hash.Known() && place.Index < earlier.Index && earlier.Index <= index {
				place = earlier
			}
		}
	}
	f.trimmable = place
	if place.Index < f.group.membersAt {
		return Place{}
	}
	return place
}

// onTrimPoint trims the witness's log, or restarts it at the trim point if it falls short.
func (f *following) onTrimPoint(owner *peer, trim *TrimPoint) {
	if trim == nil || !f.cfg.atWitness() {
		return
	}
	f.raft.mustAgree(trim.Place)
	f.raft.learnGrant(trim.Grant)
	if trim.Index > f.raft.committed && !f.log.holds(trim.Point) && trim.Members.Has(f.cfg.Self) {
		f.skipTo(owner, trim)
	}
	f.trimTo(trim.Place)
}

// trimUnvouched is for a witness that may not follow the owner. It keeps its entries unless the owner shows
// that it has them, since it may have the only second copy of another ledger's.
func (f *following) trimUnvouched(shared, trim Place) {
	if shared == f.log.place(f.raft.committed) {
		f.trimTo(trim)
	}
}

// trimTo forgets the entries up to a trim point, as far as they are known here to be committed.
func (f *following) trimTo(trim Place) {
	index := min(trim.Index, f.raft.committed, f.log.synced)
	if !f.cfg.atWitness() || index <= f.log.base.Index {
		return
	}
	if index < trim.Index {
		trim = f.log.place(index)
	}
	f.log.forget(trim)
}

// skipTo empties the log of a replica that falls short of the trim point, and carries on from there.
func (f *following) skipTo(owner *peer, trim *TrimPoint) {
	if !f.trust.vouched() { // A healthy witness skips all the time, which is not worth an event.
		f.out.event(EventSkipped, "from entry %d to %d", f.log.last, trim.Index)
	}
	f.acknowledge(owner, f.raft.skipTo(owner.node, trim))
}
