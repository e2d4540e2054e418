package shard

import (
	"io"
	"log"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

const (
	// An owner stops sending to a replica that has this much unacknowledged.
	maxInflightMessages = 512
	maxInflightBytes    = 8 << 20
	// maxAppendBytes bounds the entries of one Append. After an election only one is
	// in flight to each replica, so it should cover what a busy shard's replica lacks.
	maxAppendBytes = 1 << 20
)

// replicator copies and repairs the log, by way of etcd's Raft library. No other file
// sees the library's messages.
//
// A replica's Raft id is its node's id, and an epoch is a term. The library is never
// ticked, so it changes term or role only when a method here tells it to. Several of
// those lean on behaviour that the library does not promise, and raft_test.go pins each.
type replicator struct {
	self    topology.NodeID
	log     *replicaLog
	history *history
	host    raftHost

	node       *raft.RawNode
	epoch      topology.Epoch
	committing bool // The library is reading the log in order to commit, not to send.
}

// raftHost receives the replicator's callbacks, which run before the call that caused them
// returns.
type raftHost interface {
	onVoted(topology.NodeID)
	// onReplacing comes before a newer epoch's entries replace those after last.
	onReplacing(last uint64)
	// onCommitted gets every entry in order. A batch may come without its data.
	onCommitted(Entry)
	// onAppendReady gets an append for a follower, with only Cursors.Committed set.
	onAppendReady(to topology.NodeID, a *Append)
	// onStored gets the answer to an append. It must not be sent until the log is synced.
	onStored(to topology.NodeID, a *Ack)
	// serving is false while bets wait for this leader's followers to catch up.
	serving() bool
}

// start creates the library's node from the log and the saved state, in place of any earlier
// one.
func (r *replicator) start(st *state) (err error) {
	r.epoch = st.epoch
	r.node, err = raft.NewRawNode(&raft.Config{
		ID:                        uint64(r.self),
		ElectionTick:              2, // Required, and unused.
		HeartbeatTick:             1,
		Storage:                   raftStorage{r, st},
		Applied:                   st.committed,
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

// enter moves to a newer epoch, with a message that carries only its term.
func (r *replicator) enter(epoch topology.Epoch) {
	r.epoch = epoch
	r.step(r.message(pb.MsgForgetLeader, r.self, Point{}))
}

// campaign moves to the next epoch, and votes for this replica.
func (r *replicator) campaign() {
	r.epoch++
	invariant.Must(r.node.Campaign())
	r.drain()
}

// vote votes for a candidate whose log ends at end.
func (r *replicator) vote(candidate topology.NodeID, end Point) {
	r.step(r.message(pb.MsgVote, candidate, end))
}

// win gives the library a campaign's votes. It would accept any majority, even of voters that
// are not vouched for, so it gets no votes until they make a mandate.
func (r *replicator) win(voters []topology.NodeID) {
	for _, n := range voters {
		r.step(r.message(pb.MsgVoteResp, n, Point{}))
	}
	invariant.Check(r.leads(), "Raft does not accept %v as a majority", voters)
}

func (r *replicator) leads() bool { return r.node.BasicStatus().RaftState == raft.StateLeader }

// demote turns a leader into a follower in the same term. The library has no call
// for that, but it does so when two checks in a row find no quorum.
func (r *replicator) demote() {
	for range 2 {
		invariant.Must(r.node.Step(&pb.Message{Type: pb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)}))
	}
	r.drain()
	invariant.Check(!r.leads(), "Raft still leads after stepping down")
}

// propose appends an entry to a leader's log. Raft copies data.
func (r *replicator) propose(data []byte) {
	invariant.Must(r.node.Propose(data))
	r.drain()
}

// onAppend takes a leader's entries.
func (r *replicator) onAppend(from topology.NodeID, prev Point, entries []Entry, committed uint64) {
	m := r.message(pb.MsgApp, from, prev)
	m.Entries, m.commit = toRaft(entries), committed
	r.step(m)
}

// onAck takes a follower's answer.
func (r *replicator) onAck(from topology.NodeID, ack *Ack) {
	m := r.message(pb.MsgAppResp, from, Point{ack.Index, ack.Hint.Epoch})
	m.reject, m.rejectHint = ack.Rejected, ack.Hint.Index
	r.step(m)
}

// commitTo raises the commit index, because another replica has said that index is committed.
func (r *replicator) commitTo(from topology.NodeID, index uint64) {
	m := r.message(pb.MsgHeartbeat, from, Point{})
	m.commit = index
	r.step(m)
}

// nudge has a leader send a follower one more append, even if it is waiting for an answer.
func (r *replicator) nudge(follower topology.NodeID) {
	r.step(r.message(pb.MsgHeartbeatResp, follower, Point{}))
}

// resume sends old entries, which have just been read, to the followers that wait for
// some. A second nudge has the next ones read meanwhile.
func (r *replicator) resume() {
	for round := 0; round < 2 && r.leads(); round++ {
		var starved []topology.NodeID
		r.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
			// The library leaves out Inflights here, but marks a follower as paused when they are full.
			if !p.MsgAppFlowPaused && p.Next < r.log.tailStart() && topology.NodeID(id) != r.self {
				starved = append(starved, topology.NodeID(id))
			}
		})
		for _, n := range starved {
			r.nudge(n)
		}
	}
}

// forgetProgress makes a leader forget what a follower has acknowledged. Raft believes that
// a replica never loses that, and would not send those entries again. Removing the replica
// and adding it back, here only, clears the belief. In between, a majority takes as many
// voters as before, because their number is odd. It cannot be done during a swap.
func (r *replicator) forgetProgress(follower topology.NodeID, voter bool) {
	add := pb.ConfChangeAddNode
	if !voter {
		add = pb.ConfChangeAddLearnerNode
	}
	for _, change := range []pb.ConfChangeType{pb.ConfChangeRemoveNode, add} {
		r.node.ApplyConfChange(&pb.ConfChangeV2{Changes: []*pb.ConfChangeSingle{confChange(change, follower)}})
	}
	r.drain()
}

// changeMembers puts one committed step of a swap into effect. It is called from onCommitted.
func (r *replicator) changeMembers(before, next quorum.Members) {
	change := &pb.ConfChangeV2{} // With no changes in it, this ends a swap.
	for _, n := range before.All() {
		if !before.Joint() && !slices.Contains(next.Voters, n) && !slices.Contains(next.Learners, n) {
			change.Changes = append(change.Changes, confChange(pb.ConfChangeRemoveNode, n))
		}
	}
	for _, n := range next.Learners {
		change.Changes = append(change.Changes, confChange(pb.ConfChangeAddLearnerNode, n))
	}
	if next.Joint() {
		change.Transition = pb.ConfChangeTransitionJointExplicit.Enum()
		for _, n := range next.Voters {
			change.Changes = append(change.Changes, confChange(pb.ConfChangeAddNode, n))
		}
	}
	r.node.ApplyConfChange(change)
}

// skipTo empties a witness's log, and carries on after a trim point. To the library that
// is a snapshot with nothing in it.
func (r *replicator) skipTo(from topology.NodeID, trim *TrimPoint) {
	m := r.message(pb.MsgSnap, from, Point{})
	m.Snapshot = &pb.Snapshot{Metadata: &pb.SnapshotMetadata{
		Index: new(trim.Index), Term: new(uint64(trim.Epoch)), ConfState: confState(trim.Members),
	}}
	invariant.Must(r.node.Step(&m.Message))
	r.log.restart(trim.Point)
	r.drain()
}

// raftMessage is a message and everything that it points to, in one allocation.
type raftMessage struct {
	pb.Message
	typ                                            pb.MessageType
	from, term, index, logTerm, commit, rejectHint uint64
	reject                                         bool
}

// message returns one of the present epoch, with p as its index and log term.
func (r *replicator) message(typ pb.MessageType, from topology.NodeID, p Point) *raftMessage {
	m := &raftMessage{typ: typ, from: uint64(from), term: uint64(r.epoch), index: p.Index, logTerm: uint64(p.Epoch)}
	m.Type, m.From, m.Term, m.Index, m.LogTerm = &m.typ, &m.from, &m.term, &m.index, &m.logTerm
	m.Commit, m.RejectHint, m.Reject = &m.commit, &m.rejectHint, &m.reject
	return m
}

// step gives the library a message, and takes in all that follows from it.
func (r *replicator) step(m *raftMessage) {
	_ = r.node.Step(&m.Message) // It refuses only answers from nodes that are no longer members.
	r.drain()
}

// drain carries out what the library has asked for.
func (r *replicator) drain() {
	for r.node.HasReady() {
		r.committing = true
		ready := r.node.Ready()
		r.committing = false
		for _, m := range ready.Messages {
			switch m.GetType() {
			case pb.MsgStorageAppend:
				r.store(m)
			case pb.MsgStorageApply:
				for _, e := range m.Entries {
					r.host.onCommitted(fromRaft(e))
				}
				invariant.Must(r.node.Step(m.Responses[0]))
			case pb.MsgApp:
				r.host.onAppendReady(topology.NodeID(m.GetTo()), appendOf(m))
			default:
				// Bids and renewals travel in our own messages.
			}
		}
	}
}

// store moves the library's new entries and vote into the in-memory log. The library is told
// at once that they are stored, since it can read them back. Acknowledgements, a leader's own
// included, go to onStored, which holds them until the disk has synced.
func (r *replicator) store(m *pb.Message) {
	if m.Term != nil {
		r.host.onVoted(topology.NodeID(m.GetVote()))
	}
	if len(m.Entries) > 0 && m.Entries[0].GetIndex() <= r.log.last {
		r.host.onReplacing(m.Entries[0].GetIndex() - 1)
		r.log.truncate(m.Entries[0].GetIndex() - 1)
	}
	for _, e := range m.Entries {
		r.log.append(e)
	}
	for _, resp := range m.Responses {
		switch resp.GetType() {
		case pb.MsgStorageAppendResp:
			invariant.Must(r.node.Step(resp))
		case pb.MsgAppResp:
			hint := Point{resp.GetRejectHint(), topology.Epoch(resp.GetLogTerm())}
			r.host.onStored(topology.NodeID(resp.GetTo()), &Ack{Index: resp.GetIndex(), Rejected: resp.GetReject(), Hint: hint})
		}
	}
}

func appendOf(m *pb.Message) *Append {
	a := &Append{Prev: Point{m.GetIndex(), topology.Epoch(m.GetLogTerm())}, Entries: make([]Entry, len(m.Entries)), Cursors: Cursors{Committed: m.GetCommit()}}
	for i, e := range m.Entries {
		a.Entries[i] = fromRaft(e)
	}
	return a
}

func confChange(typ pb.ConfChangeType, node topology.NodeID) *pb.ConfChangeSingle {
	return &pb.ConfChangeSingle{Type: typ.Enum(), NodeId: new(uint64(node))}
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
