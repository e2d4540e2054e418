package replica

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// bootWith starts a replica on a log of one epoch.
func bootWith(t *testing.T, self topology.NodeID, start Start, log []shardlog.Entry, saved []byte) *replicaRig {
	r := &replicaRig{T: t}
	stored := shardlog.Stored{State: saved, Last: uint64(len(log))}
	if len(log) > 0 {
		stored.Epochs = []shardlog.Point{log[0].Point}
	}
	cfg := Config{Self: self, Boot: 1, Incarnation: 7, Founders: five, Start: start, Lease: time.Second, Peers: new(peers.View)}
	r.boot(cfg, stored, &fakeLog{entries: log})
	return r
}

func TestHowEachReplicaEntersAGeneration(t *testing.T) {
	kept := chain(nil, "kept", 1, 6)
	plan := Start{Generation: 2, Voters: three.Voters, End: endOf(kept), Epoch: 50, Opening: []byte("halt"), Incarnation: 7}
	opening := shardlog.Link(plan.End, plan.Epoch, plan.Opening).Place()
	with := func(change func(*Start)) Start {
		changed := plan
		change(&changed)
		return changed
	}
	for name, c := range map[string]struct {
		self     topology.NodeID
		start    Start
		log      []shardlog.Entry
		end      shardlog.Place
		amnesiac bool
	}{
		"the holder":                 {south, plan, kept, opening, false},
		"a laggard":                  {south, plan, kept[:3], kept[2].Place(), false},
		"an empty signer":            {south, plan, nil, shardlog.Root, false},
		"the same points, elsewhere": {south, plan, chain(kept[:2], "other", 1, 6), endOf(chain(kept[:2], "other", 1, 6)), false},
		"a witness beyond a gap":     {witness, with(func(s *Start) { s.Restart, s.InBoth = true, s.End }), chain(kept, "lost", 1, 9), opening, false},
		"a disk damaged since":       {south, with(func(s *Start) { s.Incarnation = 8 }), kept[:3], kept[2].Place(), true},
		"one that joined later":      {south, with(func(s *Start) { s.Joined = true }), nil, shardlog.Root, true},
	} {
		// The old owner had told it of entries that are lost, and it had retired.
		before := shardlog.State{Epoch: 3, Vote: north, Committed: endOf(c.log[:min(2, len(c.log))]), InBoth: 20, Members: quorum.Members{Voters: five}, VouchedIncarnation: ^topology.Incarnation(7)}
		r := bootWith(t, c.self, c.start, c.log, before.Encode())
		st := r.state()
		r.want(name+": its end", r.log.place(r.log.last), c.end)
		r.want(name+": its state", []any{st.Epoch, st.Vote, st.Members.Voters, st.Floor}, []any{50, "nobody", three.Voters, opening.Point})
		r.want(name+": it counts as released only what it has committed", r.release.released <= r.raft.committed, true)
		r.want(name+": it has lost its data", r.trust.voter().Amnesiac(), c.amnesiac)
		r.want(name+": it would vote for the old log", r.outlook.standing().Accepts(lease.LogEnd(plan.End.Point)), false)
		if r.sync(); c.end == opening {
			r.want(name+": the epoch that is saved with the opening", r.saved().Epoch, 50)
		}
	}
}

func TestAReplicaEntersItsGenerationOnlyOnce(t *testing.T) {
	plan := Start{Generation: 2, Voters: three.Voters, End: shardlog.Root, Epoch: 50, Opening: []byte("halt"), Incarnation: 7}
	since := shardlog.State{Epoch: 51, Vote: north, Members: quorum.Members{Voters: five}, VouchedIncarnation: ^topology.Incarnation(7)}
	r := bootWith(t, south, plan, nil, since.Encode())
	r.want("its state", []any{r.raft.votedFor, r.group.members.Voters, r.trust.voter().Amnesiac(), r.log.last}, []any{north, five, true, 0})
}

func TestChangesOfMembersFromAnEarlierGenerationBindNobody(t *testing.T) {
	learner := quorum.Members{Voters: three.Voters, Learners: []topology.NodeID{south3}}
	old := shardlog.Entry{Point: shardlog.Point{Index: 1, Epoch: 1}, Data: shardlog.AppendLink(nil, shardlog.Root, 1, shardlog.EntryMembers, learner.Append(nil))}
	r := bootWith(t, south, Start{Generation: 2, Voters: three.Voters, End: old.Place(), Epoch: 50, Joined: true}, nil, nil)
	r.raft.onAppend(north, shardlog.Point{}, []shardlog.Entry{old}, 1)
	r.want("its members", r.group.members, three)
}

func TestAStateFromBeforeTheChainStillOpens(t *testing.T) {
	b := wire.Uint(wire.Uint(wire.Uint(wire.Uint([]byte{shardlog.UnchainedState}, 4), north), 2), 2)
	b = wire.Word(shardlog.AppendGrant(wire.Uint(three.Append(b), 0), someGrant), uint64(7))
	landmarks := wire.Word([]byte{0, 2, 1, 2}, uint64(99))
	for _, saved := range [][]byte{b, append(b, landmarks...)} {
		r := bootWith(t, south, Start{}, emptyEntries(1, 1, 3), saved)
		r.want("its state", []any{r.raft.epoch, r.state().Committed, r.log.place(3), r.trust.voter().Amnesiac()}, []any{4, at(2, 1), at(3, 1), false})
	}
}

func TestAStoppedReplicaTakesOnlyATailThatJoinsItsLog(t *testing.T) {
	ours := chain(nil, "ours", 1, 6)
	tail := chain(ours[:5], "the witness's", 2, 8)
	for name, c := range map[string]struct {
		prev    shardlog.Point
		entries []shardlog.Entry
		end     shardlog.Place
	}{
		"one that replaces its own":  {shardlog.Point{Index: 5, Epoch: 1}, tail[5:], endOf(tail)},
		"one beyond a gap":           {shardlog.Point{Index: 7, Epoch: 2}, tail[7:], endOf(ours)},
		"one with a gap in it":       {shardlog.Point{Index: 5, Epoch: 1}, tail[6:], endOf(ours)},
		"one of another ledger":      {shardlog.Point{Index: 6, Epoch: 1}, chain(nil, "theirs", 1, 8)[6:], endOf(ours)},
		"one over a committed entry": {shardlog.Point{Index: 2, Epoch: 1}, chain(ours[:2], "theirs", 2, 8)[2:], endOf(ours)},
	} {
		r := newChainedRig(t, south, ours)
		err := r.Extend(r.now, c.prev, c.entries)
		r.sync()
		r.want(name, []any{r.Upkeep().Holding().End, err == nil}, []any{c.end, c.end != endOf(ours)})
	}
}

// The disk that had the kept log is lost before Raft has replaced another's tail, and the operator salvages again.
func TestATailThatWasCutOffNeverReturns(t *testing.T) {
	deposed := chain(nil, "deposed", 1, 6)
	shared, dropped := deposed[3].Place(), deposed[4].Point
	first := Start{Generation: 2, Voters: three.Voters, End: endOf(chain(deposed[:4], "kept", 2, 7)), Epoch: 50, Dropped: []shardlog.Point{{Index: 6, Epoch: 2}, dropped}}
	r := bootWith(t, south, first, deposed, nil)
	offered := r.Upkeep().Holding()
	r.want("what it offers", []any{offered.End, offered.Dropped}, []any{shared, dropped})

	second := Start{Generation: 3, Voters: three.Voters, End: shared, Epoch: 90, Opening: []byte("halt"), Dropped: []shardlog.Point{dropped}}
	r = bootWith(t, south, second, deposed, nil)
	r.want("its end", r.log.place(r.log.last), shardlog.Link(shared, second.Epoch, second.Opening).Place())
	r.want("what it has still to drop", r.Upkeep().Holding().Dropped, shardlog.Point{})
}
