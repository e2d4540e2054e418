package shard

import (
	"io"
	"log"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

// An owner stops sending to a replica that has this much unacknowledged.
const (
	maxInflightMessages = 512
	maxInflightBytes    = 4 << 20
)

// maxAppendBytes bounds the entries of one Append. After an election only one is
// in flight to each replica, so it should cover what a busy shard's replica lacks.
const maxAppendBytes = 1 << 20

// startRaft starts the library on the replica's log. A replica's Raft id is its
// node's id, and an epoch is a term. Since the library is never ticked, it
// changes term or role only when this package tells it to.
func (s *Shard) startRaft() (err error) {
	s.raft, err = raft.NewRawNode(&raft.Config{
		ID:                        uint64(s.cfg.Self),
		ElectionTick:              2, // Required, and unused.
		HeartbeatTick:             1,
		Storage:                   raftStorage{s},
		Applied:                   s.committed,
		AsyncStorageWrites:        true,
		MaxSizePerMsg:             maxAppendBytes,
		MaxCommittedSizePerReady:  math.MaxInt32,
		MaxInflightMsgs:           maxInflightMessages,
		MaxInflightBytes:          maxInflightBytes,
		DisableProposalForwarding: true,
		Logger:                    quietLogger{&raft.DefaultLogger{Logger: log.New(io.Discard, "", 0)}},
	})
	return err
}

// quietLogger still panics when Raft finds itself broken.
type quietLogger struct{ *raft.DefaultLogger }

func (quietLogger) Infof(string, ...any) {}

// raftMessage is a message and everything that it points to, in one allocation.
type raftMessage struct {
	pb.Message
	typ                                            pb.MessageType
	from, term, index, logTerm, commit, rejectHint uint64
	reject                                         bool
}

// fromPeer returns a message of the present epoch, with p as its index and log term.
func (s *Shard) fromPeer(typ pb.MessageType, from topology.NodeID, p Point) *raftMessage {
	m := &raftMessage{typ: typ, from: uint64(from), term: uint64(s.epoch), index: p.Index, logTerm: uint64(p.Epoch)}
	m.Type, m.From, m.Term, m.Index, m.LogTerm = &m.typ, &m.from, &m.term, &m.index, &m.logTerm
	m.Commit, m.RejectHint, m.Reject = &m.commit, &m.rejectHint, &m.reject
	return m
}

// step gives Raft a message, and takes in all that follows from it.
func (s *Shard) step(m *raftMessage) {
	_ = s.raft.Step(&m.Message) // It refuses only answers from nodes that are no longer members.
	s.drain()
}

// propose appends an entry to the owner's log, and returns its index. Raft copies data.
func (s *Shard) propose(data []byte) uint64 {
	invariant.Must(s.raft.Propose(data))
	s.drain()
	s.reign.stamp(s.log.last, s.now.Mono)
	return s.log.last
}

// demote turns a Raft leader into a follower in the same term. The library has
// no call for that, but it does so when two checks in a row find no quorum.
func (s *Shard) demote() {
	for range 2 {
		invariant.Must(s.raft.Step(&pb.Message{Type: pb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)}))
	}
	s.drain()
	invariant.Check(s.raft.BasicStatus().RaftState == raft.StateFollower, "%v still leads after stepping down", s.cfg.Shard)
}

// drain carries out what Raft has asked for.
func (s *Shard) drain() {
	for s.raft.HasReady() {
		s.committing = true
		ready := s.raft.Ready()
		s.committing = false
		for _, m := range ready.Messages {
			switch m.GetType() {
			case pb.MsgStorageAppend:
				s.store(m)
			case pb.MsgStorageApply:
				s.commit(m.Entries)
				invariant.Must(s.raft.Step(m.Responses[0]))
			case pb.MsgApp:
				s.sendAppend(m)
			default:
				// Bids and renewals travel in our own messages.
			}
		}
	}
}

// store takes Raft's changes into the log. Raft hears at once that they are
// stored, since it can read them back. What must wait for the disk, its own
// acknowledgement included, is held until Synced.
func (s *Shard) store(m *pb.Message) {
	if m.Term != nil {
		vote := topology.NodeID(m.GetVote())
		s.saving.stateChanged = s.saving.stateChanged || vote != s.vote
		s.vote = vote
	}
	if len(m.Entries) > 0 && m.Entries[0].GetIndex() <= s.log.last {
		s.replaceAfter(m.Entries[0].GetIndex() - 1)
	}
	for _, e := range m.Entries {
		s.log.append(e)
	}
	for _, r := range m.Responses {
		switch to := topology.NodeID(r.GetTo()); r.GetType() {
		case pb.MsgStorageAppendResp:
			invariant.Must(s.raft.Step(r))
		case pb.MsgAppResp:
			s.acknowledge(to, &Ack{Index: r.GetIndex(), Rejected: r.GetReject(), Hint: Point{r.GetRejectHint(), topology.Epoch(r.GetLogTerm())}})
		}
	}
}

func fromRaft(e *pb.Entry) Entry {
	return Entry{Point{e.GetIndex(), topology.Epoch(e.GetTerm())}, e.Data}
}

func toRaft(entries []Entry) []*pb.Entry {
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

func confState(m quorum.Members) *pb.ConfState {
	ids := func(nodes []topology.NodeID) (ids []uint64) {
		for _, n := range nodes {
			ids = append(ids, uint64(n))
		}
		return ids
	}
	return &pb.ConfState{Voters: ids(m.Voters), VotersOutgoing: ids(m.Outgoing), Learners: ids(m.Learners), AutoLeave: new(false)}
}

// raftStorage shows Raft the replica's log.
type raftStorage struct{ *Shard }

func (s raftStorage) InitialState() (*pb.HardState, *pb.ConfState, error) {
	hard := &pb.HardState{Term: new(uint64(s.epoch)), Vote: new(uint64(s.vote)), Commit: new(s.committed)}
	return hard, confState(s.members), nil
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
	if lo < s.log.tailStart() {
		return s.oldEntries(lo, hi)
	}
	var entries []*pb.Entry
	for i, size := lo, uint64(0); i < hi; i++ {
		e := s.log.cached(i)
		if size += uint64(len(e.Data)); size > maxBytes && i > lo {
			break
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// oldEntries reads from the disk. Catch-up that is over its budget is told that
// the entries are gone, upon which Raft sends nothing and tries again later.
func (s raftStorage) oldEntries(lo, hi uint64) ([]*pb.Entry, error) {
	if !s.committing && s.cfg.CatchUp != nil && !s.cfg.CatchUp.Allows(s.now.Mono) {
		return nil, raft.ErrCompacted
	}
	entries, err := s.log.fromDisk(lo, hi, maxReadBytes)
	// Only a committed entry is sure to have a copy elsewhere, and so is worth waiting for.
	if lo <= s.committed && !s.committing && mending(err) {
		return nil, raft.ErrCompacted
	}
	invariant.Must(err)
	for _, e := range entries {
		if s.cfg.CatchUp != nil {
			s.cfg.CatchUp.Spend(len(e.Data))
		}
	}
	return toRaft(entries), nil
}

// Snapshot never has one. The witness has no ledger, so a snapshot from it
// would wipe the replica that received it.
func (raftStorage) Snapshot() (*pb.Snapshot, error) {
	return nil, raft.ErrSnapshotTemporarilyUnavailable
}
