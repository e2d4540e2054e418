package shard

import (
	"fmt"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

// Overruled is the ErrDiverged of one replica. Its node must stop, and set that log aside. Its logs of other shards may still be the only copies.
type Overruled struct {
	// Empty leaves the replica as on an empty disk. It has lost its data, and so counts in no election until it is vouched for.
	// It keeps only its epoch and its vote, so that a later recovery draws a later era.
	Empty Write
	// Asked means that homeward recover has asked for it, and for no more than that log.
	Asked bool
}

func (e *Overruled) Error() string {
	if e.Asked {
		return fmt.Sprintf("homeward recover has this node set aside its log of %v, whose recovery was cut short", e.Empty.Shard)
	}
	return fmt.Sprintf("%v, in %v", ErrDiverged, e.Empty.Shard)
}

func (e *Overruled) Unwrap() error { return ErrDiverged }

func (r *replicator) overruled() *Overruled {
	empty := state{epoch: r.epoch, vote: r.votedFor, members: quorum.Members{Voters: r.cfg.Founders}, vouchedIncarnation: ^r.cfg.Incarnation}
	return &Overruled{Empty: Write{Shard: r.cfg.Shard, Reset: true, State: empty.encode()}}
}

// SetAside gives up a log that ends at end, in a recovery that was cut short before it made any record. Its epoch is the latest, so it
// would win against a log that has more records. The command has seen such a log, which covers the one from which that recovery began.
//
// It does nothing if the log has changed since, or the shard has an owner again.
func (u Upkeep) SetAside(end Point) {
	if o := u.service.outlook; u.log.end() == end && o.seekingOwner() && o.noRecordSinceRecovery() {
		stop := u.raft.overruled()
		stop.Asked = true
		invariant.Must(stop)
	}
}

// noRecordSinceRecovery reports whether the log ends in recoveries that are not known to have taken effect, and is known to have no record of theirs.
func (o *outlook) noRecordSinceRecovery() bool {
	before := o.beforeRecoveries()
	if len(before) == 0 || o.raft.grant.Epoch == 0 && before[0].Index > 0 { // A restored log has no grant, and its epochs begin with records.
		return false
	}
	for index := before[0].Index + 1; index <= o.log.last; index++ {
		if o.log.mayHaveRecords(index) {
			return false
		}
	}
	return true
}

// mayHaveRecords reads no disk. An epoch that an election began opens with an empty entry, or with a reseating's members.
func (l *replicaLog) mayHaveRecords(index uint64) bool {
	if index >= l.tailStart() {
		return batchOf(l.cached(index).Data) != nil
	}
	opensEpoch := l.point(index).Epoch != l.point(index-1).Epoch
	return !opensEpoch && !slices.ContainsFunc(l.control, func(e Entry) bool { return e.Index == index })
}
