package replica

import (
	"fmt"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/peers"
)

// room judges, for an owner, whether enough of the shard's disks can take more.
type room struct {
	*env
	group     *group
	followers *followers
}

func roomOf(f *followers) room { return room{f.env, f.group, f} }
func (t *tenure) room() room   { return roomOf(t.followers) }

// whyFull explains why the owner must refuse bets for lack of disk, or is empty.
func (r room) whyFull() string {
	if witness := r.witnessFull(r.noRoomForBets); witness != 0 {
		return fmt.Sprintf("%v has spent its disk budget: bring the missing replicas back, or give it more disk and raise witness_budget", witness)
	}
	if node := r.neededAndFull(); node != 0 {
		return fmt.Sprintf("the disk of %v is full: make room on it", node)
	}
	return ""
}

func (r room) noRoomForBets(n topology.NodeID) bool { return r.group.node(n).Full }

func (r room) noRoomForResolves(n topology.NodeID) bool {
	return r.noRoomForBets(n) && !r.group.node(n).RoomForResolves
}

// haveRoomForResolves is asked once bets are refused for lack of disk. The owner itself must
// have room, since it cannot hand over to a replica that is full.
func (r room) haveRoomForResolves() bool {
	full := r.noRoomForResolves
	return !full(r.cfg.Self) && r.witnessFull(full) == 0 && r.enoughHaveRoom(full)
}

// witnessFull returns a full witness that the shard needs, and at which its entries would pile up.
func (r room) witnessFull(full func(topology.NodeID) bool) topology.NodeID {
	for _, p := range r.group.peers {
		if full(p.node) && r.wouldOverfill(p.node) && r.group.answering(p) && !r.canDoWithout(p.node) {
			return p.node
		}
	}
	return 0
}

// withholds reports whether a replica is sent no entries, so that it is as good as down.
//
// That is for a full witness. Its reserve is shared by all its shards, and is for the suspensions of those that need
// it. So a shard that can do without it sends it nothing. Once such a shard does need it, the witness must first take
// all that it has missed. If that cannot fit, sending it would gain this shard nothing, and stop the others.
// It may then skip the backlog instead: see pastBacklog.
func (r room) withholds(n topology.NodeID) bool {
	return r.wouldOverfill(n) && (r.canDoWithout(n) || !r.backlogFits(r.followers.of(n), r.followers.trimIndex()))
}

// waitsFor reports whether an entry cannot commit without a full witness, and could if the full witnesses took it.
func (r room) waitsFor(witness topology.NodeID) bool {
	f := r.followers
	if f.raft.committed == f.log.last || r.canDoWithout(witness) {
		return false
	}
	return r.group.members.Majority(func(n topology.NodeID) bool {
		return f.healthy(n) || r.wouldOverfill(n) && r.group.answering(r.group.peer(n))
	})
}

// wouldOverfill reports whether a node is a full witness that could not trim what it is sent.
func (r room) wouldOverfill(n topology.NodeID) bool {
	if n.Site() != topology.Witness || !r.noRoomForBets(n) {
		return false
	}
	keeps := func(n topology.NodeID) bool { return n.Site().IsRegion() && r.followers.healthy(n) }
	return !r.group.members.Majority(keeps)
}

// canDoWithout reports whether the voters that have more room than a full one are enough.
func (r room) canDoWithout(n topology.NodeID) bool {
	if r.noRoomForResolves(n) {
		return r.enoughHaveRoom(r.noRoomForResolves)
	}
	return r.enoughHaveRoom(r.noRoomForBets)
}

// backlogFits reports whether a full witness has the room for the entries that were committed without it, if it skips to one.
// A long backlog may use only the part of the reserve that is for resolves, and stops when that is spent.
func (r room) backlogFits(p *progress, skipTo uint64) bool {
	f, node := r.followers, r.group.node(p.node)
	has := max(p.match, p.standing.End.Index, skipTo)
	if has >= f.raft.committed || f.log.roomAfter(has, MaxBatchBytes) >= 0 {
		return true
	}
	if !node.RoomForResolves {
		return false
	}
	if node.Spare.Resolves == 0 {
		return true
	}
	// A small disk could be overrun before its word arrives, so each shard keeps to its share.
	const bytesPerSpareResolve = 400 // As storage/space counts them.
	backlog := int64(f.raft.committed-has) * int64(f.log.meanEntryBytes())
	return backlog <= node.Spare.Resolves*bytesPerSpareResolve/int64(r.cfg.Shards)
}

// takesNoEntries reports whether an owner would wait in vain for a replica, until its disk has room.
func (r room) takesNoEntries(n topology.NodeID) bool {
	exhausted := r.group.peer(n).standing.Stalled && r.noRoomForBets(n)
	return exhausted || r.withholds(n)
}

// neededAndFull returns a replica in a region whose disk is full, if the shard
// cannot release entries without such replicas.
func (r room) neededAndFull() topology.NodeID {
	full := r.noRoomForBets
	if full(r.cfg.Self) && !(r.followers.replaceable() && r.enoughHaveRoom(full)) {
		return r.cfg.Self
	}
	for _, p := range r.group.peers {
		votesInRegion := p.node.Site().IsRegion() && r.group.members.IsVoter(p.node)
		if full(p.node) && votesInRegion && r.group.answering(p) && !r.enoughHaveRoom(full) {
			return p.node
		}
	}
	return 0
}

// enoughHaveRoom reports whether the healthy voters with room make a majority, and
// include a second site.
func (r room) enoughHaveRoom(full func(topology.NodeID) bool) bool {
	hasRoom := func(n topology.NodeID) bool { return r.followers.healthy(n) && !full(n) }
	noSecondCopy := func(n topology.NodeID) bool {
		return !hasRoom(n) || n.Site() == r.cfg.Self.Site() || n.Site() == topology.Witness && r.cfg.StandInAfter == 0
	}
	return r.group.members.Majority(hasRoom) && !r.group.members.Everyone(noSecondCopy)
}

// spare lowers what the owner's own disk can spare to what any other can, if the shard cannot do without that one.
func (r room) spare(own peers.Spare) peers.Spare {
	return peers.Spare{
		Resolves: r.leastNeeded(own.Resolves, r.noRoomForResolves, func(n topology.NodeID) int64 { return r.group.node(n).Spare.Resolves }),
		Markets:  r.leastNeeded(own.Markets, r.noRoomForBets, func(n topology.NodeID) int64 { return r.group.node(n).Spare.Markets }),
	}
}

// leastNeeded counts a disk as needed if those that can spare more are not enough. Zero is no limit.
// One that is silent counts too, since it would get the whole burst as it returns.
func (r room) leastNeeded(least int64, full func(topology.NodeID) bool, spareOf func(topology.NodeID) int64) int64 {
	for _, p := range r.group.peers {
		spare := spareOf(p.node)
		if spare == 0 || least != 0 && least <= spare || !r.group.members.IsVoter(p.node) {
			continue
		}
		noBetter := func(n topology.NodeID) bool { return full(n) || spareOf(n) != 0 && spareOf(n) <= spare }
		if !r.enoughHaveRoom(noBetter) {
			least = spare
		}
	}
	return least
}
