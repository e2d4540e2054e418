package replica

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// trimPoint returns the point up to which the witness may trim its log: what a majority of the
// voters holds without it. That is three full replicas of four beside one seat, all four
// beside three seats, or both of two. Any majority of voters then includes a full replica that
// has those entries.
//
// One copy in each region would not be enough. Those two replicas could die, and leave a
// majority in which nobody has the entries.
func (f *followers) trimPoint() *message.TrimPoint {
	place := f.trimPlace()
	if place.Index == 0 {
		return nil
	}
	return f.raft.trimPointAt(place)
}

func (r *replicator) trimPointAt(place shardlog.Place) *message.TrimPoint {
	return &message.TrimPoint{Place: place, Members: r.group.members, Grant: r.grant, MembersAt: r.group.membersAt}
}

func (f *followers) trimIndex() uint64 { return f.trimPlace().Index }

// trimPlace may name an earlier epoch's entry, on this epoch's acknowledgements.
// That is safe only because it is also committed, so no holder will replace it.
//
// A witness that skips there needs the entry's hash, to go on with the chain. While that is being read, an earlier place will do.
func (f *followers) trimPlace() shardlog.Place {
	forgotten := lastForgotten(f)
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
		for _, earlier := range []shardlog.Place{f.trimmable, f.trimHash.found} {
			if earlier.Hash.Known() && place.Index < earlier.Index && earlier.Index <= index {
				place = earlier
			}
		}
	}
	f.trimmable = place
	if place.Index < f.group.membersAt {
		return shardlog.Place{}
	}
	return place
}

// backlogSkip is the owner's side of letting a full witness skip its backlog.
type backlogSkip struct{ hash hashFinder }

// offer is for a full witness that is sent no entries. Once it has acknowledged the skip, the rest fits, and is sent.
func (b *backlogSkip) offer(f *followers, p *progress) {
	if to := b.pastBacklog(f, p); to != nil {
		p.probeAt = f.now.Mono.Add(probeEvery)
		f.out.send(p.node, &message.Append{Prev: to.Point, Trim: to, Cursors: f.cursors(p)})
	}
}

// pastBacklog returns the point to which a full witness should skip, or nil. It is the one exception to trimPoint's rule.
//
// Beside three witnesses, a shard takes bets without a full one. If it later needs that one, the backlog may never fit,
// and no suspension could commit. So the witness skips what is committed, and whole in each region. The loss of one
// site's disks then still loses nothing. The price is that a later majority with none of those copies must wait for
// one, so it is paid only while an entry waits that could not commit otherwise. model/backlog.pml checks this.
func (b *backlogSkip) pastBacklog(f *followers, p *progress) *message.TrimPoint {
	room := roomOf(f)
	// Whatever has committed without a lone witness is held by a majority of full replicas, so the trim point will do.
	another := func(n topology.NodeID) bool { return n != p.node && n.Site() == topology.Witness }
	oneOfSeveral := slices.Contains(f.group.members.Voters, p.node) && slices.ContainsFunc(f.group.members.Voters, another)
	if !oneOfSeveral || f.trimWaits() || !room.waitsFor(p.node) {
		return nil
	}
	index := min(f.raft.committed, heldIn(f, topology.North), heldIn(f, topology.South))
	if index <= p.match || index < f.group.membersAt || !room.backlogFits(p, index) {
		return nil
	}
	place, _ := b.hash.find(f.log, f.out.Effects, index)
	if !place.Hash.Known() {
		return nil
	}
	return f.raft.trimPointAt(place)
}

// heldIn returns the entry up to which some voter in a region is a full copy. One that a swap is replacing does not count.
func heldIn(f *followers, region topology.Site) (held uint64) {
	for _, n := range f.group.members.Voters {
		if n.Site() == region && f.isCopyAfter(n, lastForgotten(f)) {
			held = max(held, f.match(n))
		}
	}
	return held
}

// lastForgotten returns the entry after which a copy must be whole. A store may have lost entries that the witness has already
// forgotten. To keep later ones would not bring those back, and a full witness could not stand in for a region.
func lastForgotten(f *followers) uint64 { return max(f.skipped, f.trimmable.Index) }

// onTrimPoint trims the witness's log, or restarts it at the trim point if it falls short.
func (f *following) onTrimPoint(owner *peer, trim *message.TrimPoint) {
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
func (f *following) trimUnvouched(shared, trim shardlog.Place) {
	if shared == f.log.place(f.raft.committed) {
		f.trimTo(trim)
	}
}

// trimTo forgets the entries up to a trim point, as far as they are known here to be committed.
func (f *following) trimTo(trim shardlog.Place) {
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
func (f *following) skipTo(owner *peer, trim *message.TrimPoint) {
	if !f.trust.vouched() { // A healthy witness skips all the time, which is not worth an event.
		f.out.event(EventSkipped, "from entry %d to %d", f.log.last, trim.Index)
	}
	f.acknowledge(owner, f.raft.skipTo(owner.node, trim))
}
