package replica

import (
	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// raftStorage shows the library the replica's log. It never reads the disk.
type raftStorage struct{ *replicator }

func (s raftStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	return &pb.HardState{Term: new(uint64(s.epoch)), Vote: new(uint64(s.votedFor)), Commit: new(s.committed)}, confState(s.group.members), nil
}

func (s raftStorage) FirstIndex() (uint64, error) { return s.log.base.Index + 1, nil }
func (s raftStorage) LastIndex() (uint64, error)  { return s.log.last, nil }

func (s raftStorage) Term(index uint64) (uint64, error) {
	if !s.log.knows(index) {
		return 0, raft.ErrCompacted
	}
	return uint64(s.log.point(index).Epoch), nil
}

func (s raftStorage) Entries(lo, hi, maxBytes uint64) ([]*pb.Entry, error) {
	switch {
	case lo >= s.log.tailStart():
		return s.log.fromTail(lo, hi, maxBytes), nil
	case s.committing:
		return toRaft(s.log.forCommit(lo, hi)), nil
	}
	kind := ReadCatchUp
	if !s.paced {
		kind = ReadReplay // It is not paced: there are no new bets to leave room for.
	}
	if entries := s.history.get(kind, lo, hi); len(entries) > 0 {
		return toRaft(entries), nil
	}
	// They are being read. Told that they are gone, the library sends nothing until it is nudged.
	return nil, raft.ErrCompacted
}

// Snapshot never has one. The witness has no ledger, so a snapshot from it
// would wipe the replica that received it.
func (raftStorage) Snapshot() (*pb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}

func fromRaft(e *pb.Entry) shardlog.Entry {
	return shardlog.Entry{Point: shardlog.Point{Index: e.GetIndex(), Epoch: topology.Epoch(e.GetTerm())}, Data: e.Data}
}

func toRaft(entries []shardlog.Entry) []*pb.Entry {
	type boxed struct {
		pb.Entry
		index, term uint64
	}
	boxes, result := make([]boxed, len(entries)), make([]*pb.Entry, len(entries))
	for i, e := range entries {
		b := &boxes[i]
		b.index, b.term = e.Index, uint64(e.Epoch)
		b.Index, b.Term, b.Data = &b.index, &b.term, e.Data
		result[i] = &b.Entry
	}
	return result
}
