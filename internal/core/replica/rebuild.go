package replica

import (
	"github.com/kestrel-odds/homeward/internal/base/fifo"
	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// An empty replica in a region does not replay years of history before it votes. It skips, as a witness would, to a point
// up to which the witness may forget. From then on it is one more witness: it votes, its acknowledgements count, and
// if it is elected it passes its log on. Its node meanwhile copies the entries before that point, and an index,
// as files from a peer. Then it regains its ledger, with no restart.
//
// Every rule for a log that starts late is therefore the witness's, and asks hasLedger. Two things follow from the choice of point:
//
//   - Both regions have had the entries up to there. So its acknowledgement releases nothing that its region never held.
//   - It lacks nothing that the witness is bound to keep. So no majority is the poorer for having it in the witness's place.
//
// But a vote no longer proves a copy. The witness trims, a learner is promoted, and a shard counts as
// redundant, only by logs that are known to start at the first entry. See progress.held. model/rebuild.pml checks this.

// hasLedger reports whether the replica applies the log, and so can decide and answer. If not, its log may start after entry 1.
func (r *release) hasLedger() bool { return r.ledger != nil }

// rebuilding reports whether this is a replica in a region that has skipped.
func (r *release) rebuilding() bool { return !r.raft.cfg.atWitness() && !r.hasLedger() }

// chooseSkip decides where a replica that is about to rejoin should begin, and reports whether it has. One
// that takes a single entry can no longer skip, so an empty one is kept waiting a little for a point, unless the shard needs it.
func (p *progress) chooseSkip(f *followers) (chosen bool) {
	empty := p.node.Site().IsRegion() && p.reported && p.standing.End.Index == 0
	if !empty || !f.release.hasLedger() || f.cfg.SkipFrom == 0 || f.raft.committed < leastSkip(f) {
		return true
	}
	if p.skipBy == 0 {
		p.skipBy = f.now.Mono.Add(skipPatience)
	}
	p.skipTo = skipPoint(f)
	helpsMeanwhile := func(n topology.NodeID) bool {
		if n == f.cfg.Self {
			return true
		}
		other := f.of(n)
		acknowledges := other.standing.Trust != lease.Suspect || other.vouchAt != 0 && other.vouchAt <= max(p.vouchAt, f.raft.committed)
		return acknowledges && f.group.answering(other.peer) && other.standing.End.Index > 0
	}
	return p.skipTo != nil || f.now.Mono >= p.skipBy || !f.group.members.Majority(helpsMeanwhile)
}

// leastSkip returns the fewest entries that are worth skipping. A short log is quicker to send, unless that would need a store.
func leastSkip(f *followers) uint64 {
	if f.release.evicted > 0 {
		return 1
	}
	return f.cfg.SkipFrom
}

// skipPoint returns the trim point, or the witness's own base if the loss of this replica's region has stopped the trimming.
func skipPoint(f *followers) *message.TrimPoint {
	place := f.trimPlace()
	if forgotten := min(f.skipped, f.raft.committed); place.Index < forgotten {
		place, _ = f.skipHash.find(f.log, f.out.Effects, forgotten)
	}
	if inherited := f.cfg.Start.InBoth; place.Index < inherited.Index && inherited.Index <= f.raft.committed {
		place = inherited // That is where a salvage has an empty witness begin.
	}
	if !place.Hash.Known() || place.Index < max(leastSkip(f), f.group.membersAt) {
		return nil
	}
	return f.raft.trimPointAt(place)
}

// noteLog takes what a replica says of its log. Its messages may arrive in any order, so it goes by the one with the longest log.
func (p *progress) noteLog(skipped bool, last uint64) {
	whole := !skipped && p.node.Site().IsRegion()
	if last > p.wholeAt || last == p.wholeAt && last > 0 && whole {
		p.whole, p.wholeAt = whole, last
	}
}

// held returns the entry up to which a replica is a full copy of the owner's log.
func (p *progress) held() uint64 {
	if !p.whole {
		return 0
	}
	return p.match
}

// isCopyAfter reports whether a replica's own region has every entry of its log after one, on the replica's disk or in the store.
func (f *followers) isCopyAfter(node topology.NodeID, index uint64) bool {
	p := f.of(node)
	if p == f.own {
		return p.whole && f.release.unstored <= index
	}
	return p.whole && p.standing.Unstored <= index
}

// complete reports whether a replica is healthy, and has all that one in its site should.
func (t *tenure) complete(node topology.NodeID) bool {
	return t.followers.healthy(node) && (t.followers.isCopyAfter(node, 0) || !node.Site().IsRegion())
}

// skipIfEmpty takes up an owner's offer. Only an empty replica does: any other may hold a last copy.
func (u Upkeep) skipIfEmpty(owner *peer, to *message.TrimPoint) {
	if to == nil || u.cfg.atWitness() || u.log.last > 0 || u.saver.exhausted || !to.Members.Has(u.cfg.Self) {
		return
	}
	u.setLedger(nil)
	u.raft.learnGrant(to.Grant)
	u.following.skipTo(owner, to)
}

func (u Upkeep) setLedger(books *ledger.Ledger) {
	u.release.setLedger(books)
	u.listener.SetLedger(books)
}

func (r *release) setLedger(books *ledger.Ledger) {
	if r.ledger != nil {
		r.ledger.Close()
	}
	r.ledger = books
}

func (r *release) setUnstored(through uint64) { r.unstored = through }

// SetEvicted says up to which entry the disk has left volumes to a store.
func (u Upkeep) SetEvicted(through uint64) { u.release.setEvicted(through) }

func (r *release) setEvicted(through uint64) { r.evicted = through }

// Gap is what a replica that has skipped needs from its node.
type Gap struct {
	Through shardlog.Place // It lacks the entries up to here.
	Settled uint64         // Its own are committed and synced up to here. An index must not go further.
}

// Gap reports false if the replica has not skipped, or has yet to save that it has.
func (u Upkeep) Gap() (_ Gap, ok bool) {
	return Gap{u.log.base, min(u.raft.committed, u.log.synced)}, u.release.rebuilding() && u.log.synced >= u.log.base.Index
}

// LoadLedger reads the disk, and any goroutine may call it.
func (u Upkeep) LoadLedger(index ledger.Index) (*ledger.Ledger, error) {
	books, err := ledger.Load(index, u.log)
	return books, shardlog.Blame(u.cfg.Shard, err)
}

// Regain says that the disk now durably holds the whole log. epochs are the first entry of each, up to the gap's end.
func (u Upkeep) Regain(epochs []shardlog.Point, books *ledger.Ledger) {
	invariant.Check(u.release.rebuilding(), "%v regains a log that it never skipped", u.cfg.Shard)
	u.out.event(EventRebuilt, "with the %d entries that it had skipped, and an index of %d", u.log.base.Index, books.Applied())
	u.log.regain(epochs)
	u.setLedger(books)
	if t := u.tenure; t != nil { // It sends itself no report, and on an idle shard no acknowledgement.
		t.followers.of(u.cfg.Self).noteLog(false, u.log.last)
	}
}

// regain makes the log start at its first entry again.
func (l *replicaLog) regain(earlier []shardlog.Point) {
	if l.firstHashed() == l.base.Index+1 { // The base may be the commit index, whose hash is saved.
		var hashes fifo.Queue[shardlog.Hash]
		for hashes.Push(l.base.Hash); l.hashes.Len() > 0; {
			hashes.Push(l.hashes.Pop())
		}
		l.hashes = hashes
	}
	l.base, l.epochs = shardlog.Root, shardlog.JoinEpochs(earlier, l.epochs)
}
