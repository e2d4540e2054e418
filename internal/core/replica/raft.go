package replica

import (
	"io"
	"iter"
	"log"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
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
//
// A follower's methods take effect at once. After one of a leader's (win, propose, onAck, nudge
// and forgetProgress), the caller must range over ready, as with the library's own Ready.
type replicator struct {
	*env
	log     *replicaLog
	history *history
	saver   *saver
	group   *group

	epoch     topology.Epoch
	votedFor  topology.NodeID // In that epoch.
	committed uint64
	grant     shardlog.Grant // The newest that is committed.
	matched   uint64         // This log is known to equal that of the epoch's leader up to here.
	paced     bool           // It leads and commits bets, so reads of old entries must leave room for them.

	node       *raft.RawNode
	answer     *message.Ack // To the append that is being taken in.
	committing bool         // The library is reading the log in order to commit, not to send.
	opening    []byte       // The data for the entry with which the library is about to open an epoch.
	scratch    []byte
}

// news is what a leader must act on. It has either an append or members.
type news struct {
	append  *message.Append // For the follower to, with only Cursors.Committed set.
	to      topology.NodeID
	members *quorum.Members // These have just been committed.
}

func newReplicator(p *parts, saved shardlog.State) *replicator {
	return &replicator{
		env: p.env, log: p.log, history: p.history, saver: p.saver, group: p.group,
		epoch: saved.Epoch, votedFor: saved.Vote, committed: saved.Committed.Index, grant: saved.Grant,
	}
}

// start creates the library's node from the log, in place of any earlier one.
func (r *replicator) start() (err error) {
	r.node, err = raft.NewRawNode(&raft.Config{
		ID:                        uint64(r.cfg.Self),
		ElectionTick:              2, // Required, and unused.
		HeartbeatTick:             1,
		Storage:                   raftStorage{r},
		Applied:                   r.committed,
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
	r.setEpoch(epoch)
	r.step(r.message(pb.MsgForgetLeader, r.cfg.Self, shardlog.Point{}))
	r.settle()
}

func (r *replicator) setEpoch(epoch topology.Epoch) {
	r.epoch = epoch
	r.matched = 0
	r.saver.changeState()
}

// campaign moves to the next epoch, and votes for this replica.
func (r *replicator) campaign() {
	r.setEpoch(r.epoch + 1)
	invariant.Must(r.node.Campaign())
	r.settle()
	invariant.Check(r.votedFor == r.cfg.Self, "%v could not stand in epoch %d", r.cfg.Shard, r.epoch)
}

// vote votes for a candidate whose log ends at end.
func (r *replicator) vote(candidate topology.NodeID, end shardlog.Point) {
	r.step(r.message(pb.MsgVote, candidate, end))
	r.settle()
	invariant.Check(r.votedFor == candidate, "%v: Raft refused %v its vote in epoch %d", r.cfg.Shard, candidate, r.epoch)
}

// win gives the library a campaign's votes. It would accept any majority, even of voters that
// are not vouched for, so it gets no votes until they make a mandate.
func (r *replicator) win(voters []topology.NodeID) {
	r.paced = false
	// The boot is random, so two ledgers that have counted to the same epoch part at its first entry.
	body := wire.Word(wire.Word(wire.Uint(nil, r.cfg.Shard), r.cfg.Start.Generation), r.cfg.Boot)
	r.opening = shardlog.AppendLink(nil, r.log.place(r.log.last), r.epoch, shardlog.EntryEpoch, body)
	for _, n := range voters {
		r.step(r.message(pb.MsgVoteResp, n, shardlog.Point{}))
	}
	invariant.Check(r.leads(), "Raft does not accept %v as a majority", voters)
}

// pace says whether the leader can commit bets without the replicas that lag.
func (r *replicator) pace(on bool) { r.paced = on }

func (r *replicator) leads() bool { return r.node.BasicStatus().RaftState == raft.StateLeader }

// demote turns a leader into a follower in the same term. The library has no call
// for that, but it does so when two checks in a row find no quorum.
func (r *replicator) demote() {
	for range 2 {
		invariant.Must(r.node.Step(&pb.Message{Type: pb.MsgCheckQuorum.Enum(), From: new(raft.LocalAppendThread)}))
	}
	r.settle()
	invariant.Check(!r.leads(), "Raft still leads after stepping down")
}

// propose appends an entry to a leader's log. It keeps nothing of body, since Raft copies the data.
func (r *replicator) propose(kind byte, body []byte) {
	r.scratch = shardlog.AppendLink(r.scratch[:0], r.log.place(r.log.last), r.epoch, kind, body)
	invariant.Must(r.node.Propose(r.scratch))
}

// chainOpening fills in the empty entry with which the library opens an epoch, before that is stored or sent.
// Its messages all point to the one entry.
func (r *replicator) chainOpening(unstored []*pb.Entry) {
	if r.opening != nil {
		invariant.Check(len(unstored) == 1 && len(unstored[0].Data) == 0, "Raft did not open epoch %d with one empty entry", r.epoch)
		unstored[0].Data, r.opening = r.opening, nil
	}
}

// onAppend takes a leader's entries that have passed checkAppend, and returns the answer. That must not be
// sent until the log is synced.
func (r *replicator) onAppend(from topology.NodeID, prev shardlog.Point, entries []shardlog.Entry, committed uint64) *message.Ack {
	for len(entries) > 0 && entries[0].Index <= r.committed {
		prev, entries = entries[0].Point, entries[1:]
	}
	if prev.Index < r.committed {
		return r.stored(&message.Ack{Index: max(prev.Index, r.log.base.Index)})
	}
	m := r.message(pb.MsgApp, from, prev)
	m.Entries, m.commit = toRaft(entries), committed
	r.step(m)
	return r.settle()
}

// onAck takes a follower's answer.
func (r *replicator) onAck(from topology.NodeID, ack *message.Ack) {
	m := r.message(pb.MsgAppResp, from, shardlog.Point{Index: ack.Index, Epoch: ack.Hint.Epoch})
	m.reject, m.rejectHint = ack.Rejected, ack.Hint.Index
	r.step(m)
}

// commitTo raises the commit index, because another replica has said that index is committed.
func (r *replicator) commitTo(from topology.NodeID, index uint64) {
	m := r.message(pb.MsgHeartbeat, from, shardlog.Point{})
	m.commit = index
	r.step(m)
	r.settle()
}

// nudge has a leader send a follower one more append, even if it is waiting for an answer.
func (r *replicator) nudge(follower topology.NodeID) {
	r.step(r.message(pb.MsgHeartbeatResp, follower, shardlog.Point{}))
}

// rewind has a leader go on from the last entry that a follower has acknowledged, after its next answer.
func (r *replicator) rewind(follower topology.NodeID) { r.node.ReportUnreachable(uint64(follower)) }

// starved lists the followers that wait for entries which are no longer in the log's tail.
func (r *replicator) starved() (nodes []topology.NodeID) {
	r.node.WithProgress(func(id uint64, _ raft.ProgressType, p tracker.Progress) {
		// The library leaves out Inflights here, but marks a follower as paused when they are full.
		if !p.MsgAppFlowPaused && p.Next < r.log.tailStart() && topology.NodeID(id) != r.cfg.Self {
			nodes = append(nodes, topology.NodeID(id))
		}
	})
	return nodes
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
}

// changeMembers puts a committed change of members into effect.
func (r *replicator) changeMembers(next quorum.Members) {
	before := r.group.members
	endsSwap := before.Joint() && slices.Equal(next.Voters, before.Voters)
	if endsSwap || next.Joint() || len(next.Learners) > 0 {
		r.stepSwap(before, next)
	} else {
		r.setVoters(before, next.Voters)
	}
	r.group.setMembers(next, r.committed)
	r.saver.changeState()
	r.out.event(EventMembers, "%+v", next)
}

// setVoters drops a learner, or replaces several voters, as a log from before protocol 12 may. The library takes only one change at a time.
func (r *replicator) setVoters(before quorum.Members, voters []topology.NodeID) {
	if before.Joint() {
		r.node.ApplyConfChange(&pb.ConfChangeV2{})
	}
	for _, n := range slices.Concat(voters, before.All()) {
		change := confChange(pb.ConfChangeRemoveNode, n)
		if slices.Contains(voters, n) {
			change = confChange(pb.ConfChangeAddNode, n)
		}
		r.node.ApplyConfChange(&pb.ConfChangeV2{Changes: []*pb.ConfChangeSingle{change}})
	}
}

func (r *replicator) stepSwap(before, next quorum.Members) {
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
// is a snapshot with nothing in it. It returns the answer, as onAppend does.
func (r *replicator) skipTo(from topology.NodeID, trim *message.TrimPoint) *message.Ack {
	m := r.message(pb.MsgSnap, from, shardlog.Point{})
	m.Snapshot = &pb.Snapshot{Metadata: &pb.SnapshotMetadata{
		Index: new(trim.Index), Term: new(uint64(trim.Epoch)), ConfState: confState(trim.Members),
	}}
	invariant.Must(r.node.Step(&m.Message))
	r.log.restart(trim.Place)
	r.saver.unsync(0)
	r.committed = trim.Index
	r.group.setMembers(trim.Members, trim.MembersAt)
	return r.settle()
}

// learnGrant takes a committed grant, whose entry a witness may never be sent.
func (r *replicator) learnGrant(g shardlog.Grant) {
	if g.Epoch > r.grant.Epoch {
		r.grant = g
		r.saver.changeState()
	}
}

// raftMessage is a message and everything that it points to, in one allocation.
type raftMessage struct {
	pb.Message
	typ                                            pb.MessageType
	from, term, index, logTerm, commit, rejectHint uint64
	reject                                         bool
}

// message returns one of the present epoch, with p as its index and log term.
func (r *replicator) message(typ pb.MessageType, from topology.NodeID, p shardlog.Point) *raftMessage {
	m := &raftMessage{typ: typ, from: uint64(from), term: uint64(r.epoch), index: p.Index, logTerm: uint64(p.Epoch)}
	m.Type, m.From, m.Term, m.Index, m.LogTerm = &m.typ, &m.from, &m.term, &m.index, &m.logTerm
	m.Commit, m.RejectHint, m.Reject = &m.commit, &m.rejectHint, &m.reject
	return m
}

func (r *replicator) step(m *raftMessage) {
	_ = r.node.Step(&m.Message) // It refuses only answers from nodes that are no longer members.
}

// settle is ready for a replica that does not lead. It returns the answer to an append, if there is one.
func (r *replicator) settle() (answer *message.Ack) {
	for n := range r.ready() {
		if n.append != nil {
			invariant.Fail("%v has an append to send, and does not lead", r.cfg.Shard)
		}
	}
	answer, r.answer = r.answer, nil
	return answer
}

// ready carries out what the library has asked for, and yields the part that is the caller's.
// The caller must take all of it.
func (r *replicator) ready() iter.Seq[news] {
	return func(yield func(news) bool) {
		for r.node.HasReady() {
			r.committing = true
			ready := r.node.Ready()
			r.committing = false
			r.chainOpening(ready.Entries)
			for _, m := range ready.Messages {
				switch m.GetType() {
				case pb.MsgStorageAppend:
					r.store(m)
				case pb.MsgStorageApply:
					for _, e := range m.Entries {
						if members := r.commit(fromRaft(e)); members != nil {
							yield(news{members: members})
						}
					}
					invariant.Must(r.node.Step(m.Responses[0]))
				case pb.MsgApp:
					yield(news{append: appendOf(m), to: topology.NodeID(m.GetTo())})
				default:
					// Requests for votes, and renewals, travel in our own messages.
				}
			}
		}
	}
}

// commit takes, in order, each entry that a majority holds, and returns the members if it changes
// them. A batch of records must wait to be released, and may come without its data. But a control
// entry takes effect now: a shard that cannot release, say with a region down, must still be able
// to elect, vouch and change its members.
func (r *replicator) commit(e shardlog.Entry) *quorum.Members {
	r.committed = e.Index
	kind, data := e.Content()
	switch body := wire.NewReader(data); kind {
	case 0, shardlog.EntryEpoch, shardlog.EntryBatch, shardlog.EntryVouch, shardlog.EntryOrigin, shardlog.EntryLandmark:
	case shardlog.EntryGrant:
		r.grant = shardlog.ReadGrant(&body) // Before protocol 12, a random number may follow.
		invariant.Must(body.Err())
		r.saver.changeState()
	case shardlog.EntryMembers:
		if e.Index <= r.cfg.Start.End.Index {
			return nil // They are of an earlier generation. The plan has named this one's.
		}
		members := quorum.Read(&body)
		invariant.Must(body.Close())
		r.changeMembers(members)
		return &members
	default:
		invariant.Fail("entry %d of %v is of kind %d, which needs a newer program", e.Index, r.cfg.Shard, kind)
	}
	return nil
}

// store moves the library's new entries and vote into the in-memory log. The library is told
// at once that they are stored, since it can read them back. Acknowledgements, a leader's own
// included, wait until the disk has synced.
func (r *replicator) store(m *pb.Message) {
	if vote := topology.NodeID(m.GetVote()); m.Term != nil && vote != r.votedFor {
		r.votedFor = vote
		r.saver.changeState()
	}
	if len(m.Entries) > 0 && m.Entries[0].GetIndex() <= r.log.last {
		r.saver.unsync(m.Entries[0].GetIndex() - 1)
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
			hint := shardlog.Point{Index: resp.GetRejectHint(), Epoch: topology.Epoch(resp.GetLogTerm())}
			ack := r.stored(&message.Ack{Index: resp.GetIndex(), Rejected: resp.GetReject(), Hint: hint})
			if topology.NodeID(resp.GetTo()) == r.cfg.Self {
				r.saver.sendWhenSynced(r.cfg.Self, ack)
			} else {
				r.answer = ack
			}
		}
	}
}

// stored completes an acknowledgement, and notes how far it says that the logs match.
func (r *replicator) stored(ack *message.Ack) *message.Ack {
	ack.Base = r.log.base.Point
	if !ack.Rejected {
		r.matched = max(r.matched, ack.Index)
	}
	return ack
}

func appendOf(m *pb.Message) *message.Append {
	a := &message.Append{Prev: shardlog.Point{Index: m.GetIndex(), Epoch: topology.Epoch(m.GetLogTerm())}, Entries: make([]shardlog.Entry, len(m.Entries)), Cursors: message.Cursors{Committed: m.GetCommit()}}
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
