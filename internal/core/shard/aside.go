package shard

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

// Overruled is the ErrDiverged of one replica. Its node must stop, and set that log aside. Its logs of other shards may still be the only copies.
type Overruled struct {
	// Empty leaves the replica as on an empty disk. It has lost its data, and so counts in no election until it is vouched for.
	// It keeps only its epoch and its vote, so that a later recovery draws a later era.
	Empty Write
	// Asked means that homeward recover has asked for it, and for no more than that log.
	Asked bool
	// Shared is the last entry that the owner is not known to lack. If it lacks that too, the replica is overruled again. A witness keeps none.
	Shared uint64
}

// CutBack is Empty, but for the entries up to Shared, or to one before that cannot be read. That is how damage leaves a replica.
func (e *Overruled) CutBack(log Log) Write {
	st, err := decodeState(e.Empty.State)
	invariant.Must(err)
	var kept []Entry
	var landmarks Landmarks
	for st.committed < e.Shared {
		entries, err := log.Entries(st.committed+1, e.Shared+1, replayBytes)
		if err != nil {
			break
		}
		for _, entry := range entries {
			st.commit(entry)
			landmarks = landmarks.with(entry.Index, entry.Data)
		}
		kept = entries[len(entries)-1:]
	}
	if kept == nil {
		return e.Empty
	}
	if len(landmarks.Known) > 0 {
		st.landmarks = new(landmarks.upTo(st.committed))
	}
	return Write{Shard: e.Empty.Shard, Entries: kept, State: st.encode()} // To write an entry again drops all that follow.
}

// commit is replicator.commit, for a replica that has stopped.
func (st *state) commit(e Entry) {
	if st.committed = e.Index; len(e.Data) == 0 {
		return
	}
	switch body := wire.NewReader(e.Data[1:]); e.Data[0] {
	case entryGrant:
		st.grant = readGrant(&body)
	case entryMembers:
		st.members, st.membersAt = quorum.Read(&body), e.Index
	}
}

// firstDifference returns the index of the first landmark that only one of two logs has.
func (ls Landmarks) firstDifference(other Landmarks) uint64 {
	first := uint64(math.MaxUint64)
	if i := slices.IndexFunc(ls.Known, other.lacks); i >= 0 {
		first = ls.Known[i].Index
	}
	if i := slices.IndexFunc(other.Known, ls.lacks); i >= 0 {
		first = min(first, other.Known[i].Index)
	}
	return first
}

// partedAfter is contradicted, for an owner that is known to lack the entries after shared. That one must be committed.
func (r *replicator) partedAfter(shared uint64, committed Point) error {
	err := r.contradicted(committed)
	if stop, ok := errors.AsType[*Overruled](err); ok && !r.cfg.atWitness() {
		stop.Shared = min(shared, r.log.synced)
	}
	return err
}

// mayShare returns the last entry that may be in a log which has p, as this one does not. That has no later epoch before p.
func (l *replicaLog) mayShare(p Point) uint64 {
	next := p.Index
	if i := slices.IndexFunc(l.epochs, func(first Point) bool { return first.Epoch > p.Epoch }); i >= 0 {
		next = min(next, l.epochs[i].Index)
	}
	return max(next, 1) - 1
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
