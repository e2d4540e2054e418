package replica

import (
	"errors"
	"fmt"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// No fault that Homeward covers can start a second ledger within a generation. Old disks in several sites can.
// A replica that meets the other ledger may have the only true copy, so it gives nothing up: it stops its node.
//
// A full replica finds out from the chain, since it must link the entry that vouches for its boot to its own log.
// A witness skips entries, so it cannot. The owner that vouches for it therefore shows its own hash at the
// witness's commit index.

// ErrTwoLedgers means that an owner's log contradicts this replica's.
var ErrTwoLedgers = errors.New("another ledger of this generation contradicts what this node holds")

func (r *replicator) twoLedgers(at uint64) error {
	return fmt.Errorf("%w: the owner of %v in epoch %d differs at entry %d", ErrTwoLedgers, r.cfg.Shard, r.epoch, at)
}

// disputes reports whether a place of the owner's cannot be in this replica's ledger. Another epoch at an index
// that is not committed is no dispute: Raft replaces such entries. Another hash at the same point always is.
func (r *replicator) disputes(theirs shardlog.Place) bool {
	if theirs.Index <= r.committed && r.log.contradicts(theirs.Point) {
		return true
	}
	if !r.log.holds(theirs.Point) {
		return false
	}
	own := r.log.place(theirs.Index).Hash
	return own.Known() && theirs.Hash.Known() && own != theirs.Hash
}

func (r *replicator) mustAgree(theirs shardlog.Place) {
	if r.disputes(theirs) {
		invariant.Must(r.twoLedgers(theirs.Index))
	}
}

// checkAppend must come before Raft sees the entries. Raft compares only points: given other data at the same
// point, it would acknowledge and commit its own.
func (r *replicator) checkAppend(prev shardlog.Place, entries []shardlog.Entry) error {
	if r.disputes(prev) {
		return r.twoLedgers(prev.Index)
	}
	if prev.Index > r.committed && !r.log.holds(prev.Point) {
		return nil // Raft refuses them all.
	}
	parent := prev.Hash
	if r.log.holds(prev.Point) {
		parent = r.log.place(prev.Index).Hash
	}
	for _, e := range entries {
		place := e.Place()
		if r.disputes(place) || parent.Known() && !e.Follows(parent) {
			return r.twoLedgers(e.Index)
		}
		parent = place.Hash
	}
	return nil
}

// mustBeNew is for the entry that vouches for this replica's boot. It was written since that boot, and the replica
// has taken nothing since. So if the log already has that point, or has committed that index, it is another ledger's.
func (f *following) mustBeNew(v message.Vouch, epoch topology.Epoch) {
	if v.Index <= max(f.raft.committed, f.release.applied()) || f.log.holds(shardlog.Point{Index: v.Index, Epoch: epoch}) {
		invariant.Must(f.raft.twoLedgers(v.Index))
	}
	f.raft.mustAgree(v.Shared)
}

// mustHaveOneSource crashes the node if a second owner speaks in one epoch. Its cursors would commit the first one's entries.
func (f *following) mustHaveOneSource(owner topology.NodeID) {
	if f.source != 0 && f.source != owner {
		invariant.Fail("%v has two owners in epoch %d: %v and %v", f.cfg.Shard, f.raft.epoch, f.source, owner)
	}
	f.source = owner
}

// sharedWith returns the owner's place at the index up to which a witness or a former member has committed, once that has been read.
// The place is zero, or lacks its hash, if the owner cannot tell.
func (f *followers) sharedWith(p *progress) (shared shardlog.Place, ready bool) {
	if p.node.Site().IsRegion() && f.group.members.Has(p.node) {
		return shardlog.Place{}, true
	}
	committed := p.standing.Committed.Index
	if !f.log.knows(committed) {
		return shardlog.Place{}, p.reported
	}
	shared, ready = p.sharedHash.find(f.log, f.out.Effects, committed)
	return shared, ready && p.reported
}
