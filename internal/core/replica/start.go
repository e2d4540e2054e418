package replica

import (
	"errors"

	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// A generation begins with a plan, which every remaining node has saved before any acts on it. See package generation.
// The plan says where each shard's log ends, and who its voters are. A replica enters the generation as it boots:
//
//   - One whose log reaches there puts the opening entry next, which halts the shard. Its epoch is above all earlier ones.
//   - Every replica takes that entry as its floor. So only a log that has it can win, and that has all that the plan keeps.
//   - Any other log stays as it is. The plan has checked that it has committed nothing else, so Raft can mend its tail.
//     Until it has, that tail is no part of the ledger, and is not offered to another salvage.
//
// That depends only on the plan and on the disk, so a crash before it is saved only makes it happen again.

// Start is one replica's part of its generation's plan. The zero value suits a disk of incarnation zero that has no earlier log.
type Start struct {
	Generation topology.Generation
	Voters     []topology.NodeID // Nil means Config.Founders. Changes of members up to End are ignored.

	End     shardlog.Place   // Of the log that the generation inherits.
	Epoch   topology.Epoch   // Of the opening entry. It is zero if the generation inherits nothing, and has no such entry.
	Opening []byte           // That entry's batch.
	Dropped []shardlog.Point // The first entry of each tail that was cut off, and may still be on a disk.
	// Restart is for a witness whose log is empty, or cannot be joined to End. It starts again from InBoth, the last place
	// up to End that both regions have had. An owner takes a witness to lack only such entries, and sends it the rest.
	Restart bool
	InBoth  shardlog.Place

	// The replica counts as intact if its disk still has the Incarnation on which it saved the plan.
	// One that Joined later, from an empty disk, counts as having lost its data.
	Incarnation topology.Incarnation
	Joined      bool
}

// awaited reports whether the node's disk is empty, and it has yet to hear which generation it is in.
func (s *Start) awaited() bool { return s.Joined && s.Generation == 0 }

// Empties reports whether a replica that had skipped is about to enter the generation with an empty log.
// Any index that it has copied is then ahead of its log.
func (s *Start) Empties(stored shardlog.Stored) bool {
	saved, err := shardlog.DecodeState(stored.State)
	return err == nil && saved.Epoch < s.Epoch && s.Restart && s.InBoth.Index == 0 && stored.Base.Index > 0
}

func (c *Config) firstMembers() quorum.Members {
	if c.Start.Voters == nil {
		return quorum.Members{Voters: c.Founders}
	}
	return quorum.Members{Voters: c.Start.Voters}
}

// enterGeneration changes a state from before the generation, or the zero state, into the generation's first.
func enterGeneration(cfg *Config, st *shardlog.State, log *replicaLog) {
	start := &cfg.Start
	st.Epoch, st.Vote = start.Epoch, 0
	st.Members, st.MembersAt = cfg.firstMembers(), 0
	if st.VouchedIncarnation = start.Incarnation; start.Joined {
		st.VouchedIncarnation = ^cfg.Incarnation
	}
	if start.Epoch == 0 {
		return
	}
	if start.Restart {
		log.restart(start.InBoth)
		st.Committed = start.InBoth
	}
	// An old owner's word may cover entries that were lost, and others will take their indexes.
	st.InBoth = min(st.InBoth, st.Committed.Index)
	opening := shardlog.Link(start.End, start.Epoch, start.Opening)
	st.Floor = opening.Point
	if log.knows(start.End.Index) && log.place(start.End.Index) == start.End && !start.Joined {
		log.truncate(start.End.Index)
		log.append(toRaft([]shardlog.Entry{opening})[0])
	}
}

// Join is for a replica on an empty disk, whose node has just learned its generation.
func (u Upkeep) Join(start Start) {
	invariant.Check(u.log.last == 0 && start.Joined, "%v joins a generation with a log of its own", u.cfg.Shard)
	u.cfg.Start = start
	u.group.setMembers(u.cfg.firstMembers(), 0)
	invariant.Must(u.raft.start())
}

// Restored returns the last write of a replica to which a restore has copied a log that ends at end.
func Restored(id topology.ShardID, end shardlog.Place) shardlog.Write {
	st := shardlog.State{Epoch: end.Epoch, Committed: end, InBoth: end.Index, BaseHash: shardlog.Root.Hash}
	return shardlog.Write{Shard: id, State: st.Encode()}
}

// Holding is what a replica has to offer a salvage.
type Holding struct {
	Epoch                topology.Epoch // The newest that it has heard of.
	Base, Committed, End shardlog.Place
	InBoth               uint64 // Its entries up to here are committed, and have been in both regions.
	Floor                shardlog.Point
	Epochs               []shardlog.Point // The first entry of each epoch. The oldest may lie before Base.
	Dropped              shardlog.Point   // The entry after End, if the disk still has a tail that an earlier salvage cut off.
}

// Holding describes the replica's log.
func (u Upkeep) Holding() Holding {
	h := Holding{
		Epoch: u.raft.epoch, Floor: u.trust.floor, Epochs: append([]shardlog.Point(nil), u.log.epochs...),
		InBoth: max(u.log.base.Index, min(u.release.inBoth, u.raft.committed)),
		Base:   u.log.base, Committed: u.log.place(max(u.raft.committed, u.release.applied())), End: u.log.place(u.log.last),
	}
	for _, first := range u.cfg.Start.Dropped {
		if u.log.holds(first) && first.Index <= h.End.Index {
			h.End, h.Dropped = u.log.place(first.Index-1), first
		}
	}
	return h
}

// Unwritten reports whether the replica has yet to hand the end of its log to the disk.
func (u Upkeep) Unwritten() bool { return u.log.written < u.log.last || u.log.reset }

// Point returns the point at an index from Base to End.
func (h Holding) Point(index uint64) shardlog.Point {
	return shardlog.PointAt(h.Base.Point, h.Epochs, index)
}

// Abdicate gives up any epoch that the replica leads or stands for. Its node then keeps all messages from it,
// which to the protocol is only a cut link. So the log changes no more, and the replica can carry on later.
func (r *Replica) Abdicate(now Time) {
	r.Observe(now)
	r.election.withdraw()
	r.election.forgetBid()
	r.trust.saveCutBack()
	if r.tenure != nil {
		r.part(stepDown("an operator has stopped its node"))
	}
}

// Extend is for a replica that will not run again in this generation. It takes the entries that follow prev in a witness's log.
func (r *Replica) Extend(now Time, prev shardlog.Point, entries []shardlog.Entry) error {
	r.Observe(now)
	if len(entries) == 0 || !r.log.holds(prev) {
		return errors.New("the entries do not join its log")
	}
	for i, e := range entries {
		if e.Index != prev.Index+1+uint64(i) {
			return errors.New("the entries are not consecutive")
		}
	}
	if err := r.raft.checkAppend(shardlog.Place{Point: prev}, entries); err != nil {
		return err
	}
	r.adopt(entries[len(entries)-1].Epoch)
	r.raft.onAppend(r.cfg.Self, prev, entries, 0)
	return nil
}
