package replica

import (
	"fmt"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/message"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Each test here pins something that the replicator needs of the Raft library, and that
// the library does not promise. If one fails after an upgrade, the trick needs another look.

var (
	north, south, witness = topology.Node(topology.North, 1), topology.Node(topology.South, 1), topology.Node(topology.Witness, 1)
	three                 = quorum.Members{Voters: []topology.NodeID{north, south, witness}}
)

// fakeLog is a disk that holds whatever it is given, and counts its reads.
type fakeLog struct {
	entries []shardlog.Entry
	reads   int
	err     error
}

func (l *fakeLog) Entries(lo, hi uint64, maxBytes int) (entries []shardlog.Entry, err error) {
	if l.reads++; l.err != nil {
		return nil, l.err
	}
	for _, e := range l.entries[lo-1 : hi-1] {
		if maxBytes -= len(e.Data); maxBytes < 0 && len(entries) > 0 {
			break
		}
		entries = append(entries, e)
	}
	return entries, nil
}

// raftRig is a replicator on the parts below it, and a record of the appends that it has made.
type raftRig struct {
	*testing.T
	*replicator
	disk    fakeLog
	effects Effects
	appends map[topology.NodeID][]*message.Append
}

func newRaftRig(t *testing.T, self topology.NodeID) *raftRig {
	r := &raftRig{T: t, appends: map[topology.NodeID][]*message.Append{}}
	s, err := newJoined(Config{Peers: new(peers.View), Self: self, Founders: three.Voters}, shardlog.Stored{}, &r.disk, ledgertest.NewMemIndex(), Time{}, &r.effects)
	if err != nil {
		t.Fatal(err)
	}
	r.replicator = s.raft
	return r
}

// take ranges over ready, as a leader must after each step.
func (r *raftRig) take() {
	for n := range r.ready() {
		if n.append != nil {
			r.appends[n.to] = append(r.appends[n.to], n.append)
		}
	}
}

func (r *raftRig) ack(from topology.NodeID, ack *message.Ack) {
	r.onAck(from, ack)
	r.take()
}

// newLeader leads epoch 1, with Raft's own entry and n more.
func newLeader(t *testing.T, n int) *raftRig {
	r := newRaftRig(t, north)
	r.campaign()
	r.win([]topology.NodeID{north, south})
	r.take()
	for range n {
		r.propose(shardlog.EntryBatch, nil)
		r.take()
	}
	return r
}

// sent returns the indexes of the entries sent to a node since it was last asked.
func (r *raftRig) sent(to topology.NodeID) (indexes []uint64) {
	for _, a := range r.appends[to] {
		for _, e := range a.Entries {
			indexes = append(indexes, e.Index)
		}
	}
	delete(r.appends, to)
	return indexes
}

// evictAll syncs the log, and leaves none of it in memory.
func (r *raftRig) evictAll() {
	w, _ := r.log.takeWrite()
	r.disk.entries, r.log.synced = append(r.disk.entries, w.Entries...), r.log.last
	r.log.tailBytes += 2 * maxTailBytes
	r.log.evict(0, r.committed)
	r.log.tailBytes = 0
}

func (r *raftRig) want(what string, got, want any) {
	r.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		r.Fatalf("%s: got %v, want %v", what, got, want)
	}
}

func entriesOf(epoch topology.Epoch, first, last uint64) (entries []shardlog.Entry) {
	for i := first; i <= last; i++ {
		entries = append(entries, shardlog.Entry{Point: shardlog.Point{Index: i, Epoch: epoch}, Data: []byte{shardlog.EntryBatch}})
	}
	return entries
}

func TestRaftTakesANewTermFromAnyMessage(t *testing.T) {
	r := newLeader(t, 0)
	r.enter(7)
	r.want("term", r.node.BasicStatus().GetTerm(), 7)
	r.want("vote", r.votedFor, topology.NodeID(0))
	r.want("leads", r.leads(), false)
}

func TestRaftDoesNotCountACandidatesOwnVoteByItself(t *testing.T) {
	r := newRaftRig(t, north)
	r.campaign()
	r.want("vote", r.votedFor, north)
	defer func() {
		if recover() == nil {
			t.Error("it leads although its own vote may not be on disk")
		}
	}()
	r.win([]topology.NodeID{south})
}

func TestRaftVotesAlthoughItHasJustHeardALeader(t *testing.T) {
	r := newRaftRig(t, witness)
	r.enter(1)
	r.onAppend(north, shardlog.Point{}, entriesOf(1, 1, 1), 0)
	r.enter(2)
	r.vote(south, shardlog.Point{Index: 1, Epoch: 1})
	r.want("vote", r.votedFor, south)
}

func TestRaftCanBeDemotedWithinItsTerm(t *testing.T) {
	r := newLeader(t, 1)
	r.ack(south, &message.Ack{Index: 2})
	r.demote()
	r.want("term", r.node.BasicStatus().GetTerm(), 1)
	r.want("vote", r.votedFor, north)
}

func TestRaftCountsALeadersOwnCopyOnlyWhenItIsAcknowledged(t *testing.T) {
	r := newLeader(t, 1)
	r.ack(south, &message.Ack{Index: 2})
	r.want("committed on one synced copy", r.committed, 0)
	r.ack(north, r.saver.held[len(r.saver.held)-1].Body.(*message.Ack))
	r.want("committed", r.committed, 2)
}

func TestRaftCommitsOnAHeartbeatFromAnyone(t *testing.T) {
	r := newRaftRig(t, south)
	r.enter(1)
	r.onAppend(north, shardlog.Point{}, entriesOf(1, 1, 3), 0)
	r.commitTo(witness, 2)
	r.want("committed", r.committed, 2)
}

func TestRaftSaysWhenItReplacesEntries(t *testing.T) {
	r := newRaftRig(t, south)
	r.enter(1)
	r.onAppend(north, shardlog.Point{}, entriesOf(1, 1, 3), 0)
	r.saver.began(3, 0)
	r.enter(2)
	r.onAppend(witness, shardlog.Point{Index: 1, Epoch: 1}, entriesOf(2, 2, 2), 0)
	r.want("replaced after", r.saver.pending.At(0).last, 1)
	r.want("end", r.log.end(), shardlog.Point{Index: 2, Epoch: 2})
}

func TestRaftSendsAgainWhenNudged(t *testing.T) {
	r := newLeader(t, 2)
	r.want("first probe", r.sent(south), []int{1})
	r.nudge(south)
	r.take()
	r.want("second probe", r.sent(south), []int{1, 2, 3})
}

func TestRaftForgetsWhatAFollowerAcknowledged(t *testing.T) {
	r := newLeader(t, 2)
	r.ack(south, &message.Ack{Index: 3})
	r.forgetProgress(south, true)
	r.take()
	r.ack(north, &message.Ack{Index: 3})
	r.want("committed on a forgotten copy", r.committed, 0)
	r.sent(south)
	probe := r.node.Status().Progress[uint64(south)].Next - 1
	r.ack(south, &message.Ack{Index: probe, Rejected: true})
	r.want("sent to an empty disk", r.sent(south), []int{1, 2, 3})
}

func TestRaftNeedsBothMajoritiesDuringASwap(t *testing.T) {
	r, newcomer := newLeader(t, 1), topology.Node(topology.South, 2)
	learning := quorum.Members{Voters: three.Voters, Learners: []topology.NodeID{newcomer}}
	joint := quorum.Members{Voters: []topology.NodeID{north, newcomer, witness}, Outgoing: three.Voters}
	r.changeMembers(learning)
	r.changeMembers(joint)
	r.ack(north, &message.Ack{Index: 2})
	r.ack(newcomer, &message.Ack{Index: 2})
	r.want("committed by the incoming voters alone", r.committed, 0)
	r.ack(south, &message.Ack{Index: 1})
	r.want("committed by both", r.committed, 1)
	r.changeMembers(quorum.Members{Voters: joint.Voters})
	r.take()
	r.want("committed after the swap", r.committed, 2)
}

func TestRaftTakesAnEmptySnapshotAsASkip(t *testing.T) {
	r := newRaftRig(t, witness)
	r.enter(1)
	ack := r.skipTo(north, &message.TrimPoint{Place: at(9, 1), Members: three})
	r.want("acknowledged", ack.Index, 9)
	r.onAppend(north, shardlog.Point{Index: 9, Epoch: 1}, entriesOf(1, 10, 10), 10)
	r.want("committed", r.committed, 10)
}

func TestRaftWaitsForOldEntriesAndSendsNoSnapshot(t *testing.T) {
	r := newLeader(t, 3)
	r.evictAll()
	r.sent(south)
	r.ack(south, &message.Ack{Index: 1})
	r.want("sent before the read", r.sent(south), []int{})
	r.want("reads inside a step", r.disk.reads, 0)
	r.out.Reads[0].Run()
	r.out.Reads[0].Then()
	r.want("starved", r.starved(), "[south-1]")
	r.nudge(south)
	r.take()
	r.want("sent after it", r.sent(south), []int{2, 3, 4})
}

func TestRaftCommitsEntriesThatHaveLeftMemory(t *testing.T) {
	r := newRaftRig(t, south)
	entries := entriesOf(1, 1, 5000)
	entries[4500].Data = quorum.Members{Voters: three.Voters, Learners: []topology.NodeID{south2}}.Append([]byte{shardlog.EntryMembers})
	r.enter(1)
	r.onAppend(north, shardlog.Point{}, entries, 0)
	r.evictAll()
	r.commitTo(north, 5000)
	r.want("reads", r.disk.reads, 0)
	r.want("committed", r.committed, 5000)
	r.want("the learners, from an entry among them", r.group.members.Learners, "[south-2]")
}

func TestRaftOpensAnEpochWithAnEntryThatCanBeChained(t *testing.T) {
	r := newLeader(t, 0)
	stored, sent := fromRaft(r.log.cached(1)), r.appends[south][0].Entries[0]
	r.want("it follows the root", stored.Chained() && stored.Follows(shardlog.Root.Hash), true)
	r.want("what is sent", sent, stored)
}
