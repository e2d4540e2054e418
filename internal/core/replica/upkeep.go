package replica

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Upkeep is the side of a replica that its node uses in looking after the disk: when that is full, rotten or old.
type Upkeep struct {
	*parts
	view     View
	listener Listener
}

// Upkeep returns the replica's.
func (r *Replica) Upkeep() Upkeep { return Upkeep{&r.parts, r.View(), r.listener} }

// SetExhausted says that the disk has no room for entries at all. That happens to a
// full replica that the shard can do without. It drops what it is sent, counts as
// stalled, and catches up once there is room.
func (u Upkeep) SetExhausted(exhausted bool) { u.saver.setExhausted(exhausted) }

// SetUnstored says that the disk has left volumes up to an entry to its region's store, and has not seen them there in this boot. The store
// may have been lost with the region's disks. So the replica is no copy, although it votes and serves as ever.
func (u Upkeep) SetUnstored(through uint64) { u.release.setUnstored(through) }

// IndexStuck reports whether the ledger has stopped because its index cannot be saved or merged. That is the fault
// of this node's disk, which a damaged entry that no peer can mend is not.
func (u Upkeep) IndexStuck() bool {
	return u.release.stuck() && !u.saver.exhausted && !u.release.ledger.Ready()
}

// Remembered returns those of a range of entries that are still in memory, where the disk's rot cannot reach them.
func (u Upkeep) Remembered(first, last uint64) (entries []shardlog.Entry) {
	for index := max(first, u.log.tailStart()); index <= min(last, u.log.last); index++ {
		entries = append(entries, fromRaft(u.log.cached(index)))
	}
	return entries
}

// SaveCommit saves the commit index if that has reached an entry since it was last saved. It reports whether there is anything to flush.
func (u Upkeep) SaveCommit(entry uint64) bool {
	due := u.saver.savedCommit < entry && entry <= u.raft.committed && !u.saver.exhausted
	if due {
		u.saver.changeState()
	}
	return due
}

// Reincarnate says that the disk has been found to be rolled back, and has taken a new
// incarnation. A replica that has been vouched for since boot has caught up already, and stays
// intact. One that booted as having lost its data counts as only old.
func (u Upkeep) Reincarnate(incarnation topology.Incarnation) { u.trust.reincarnate(incarnation) }

// Intact reports whether the replica has been vouched for since the disk took its incarnation.
func (u Upkeep) Intact() bool { return u.trust.memory() == lease.Intact }

// DistrustVotes says that the node has learnt something that its requests for votes did not carry, and by which a voter
// might have found that it has lost its data. It abandons any campaign that counts voters which are not vouched for.
func (u Upkeep) DistrustVotes() { u.election.onReboot() }

// Retire says that the shard has finished moving, and that this replica is no longer a member.
// Nobody will vouch for its boot, so if its disk was rolled back it will never catch up. It
// therefore marks its data as lost. Otherwise former voters on rolled-back disks could add up,
// one site at a time, until they elected a second owner among themselves. It reports whether
// there is anything to flush.
func (u Upkeep) Retire() bool { return u.trust.retire() }

// MayBeOld reports whether the replica has yet to be vouched for or to retire. Until then it may be on an
// old disk, take itself for a voter, and count in an election by everyone. So it may be its site's bad disk.
func (u Upkeep) MayBeOld() bool { return u.trust.mayBeOld() }

// CutOff reports whether the replica hears no owner, no majority, and nobody who hears one. What is on the disk is then all that it can show.
func (u Upkeep) CutOff() bool { return u.view.OutOfTouch() }
