package shard

import (
	"fmt"
	"strings"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/peers"
)

// room judges, for an owner, whether enough of the shard's disks can take more.
type room struct {
	*env
	group     *group
	followers *followers
}

func (t *tenure) room() room { return room{t.env, t.group, t.followers} }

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

// witnessFull returns a witness that has spent its disk budget, if this shard's
// entries would pile up there. One that takes no entries at all counts as down, if the others are enough.
func (r room) witnessFull(full func(topology.NodeID) bool) topology.NodeID {
	keeps := func(n topology.NodeID) bool { return n.Site().IsRegion() && r.followers.healthy(n) }
	for _, p := range r.group.peers {
		// A disk that only hangs is stalled too. It would wake, and take the backlog.
		exhausted := p.standing.Stalled && r.group.node(p.node).LastSync < r.cfg.stallTimeout()/2
		if exhausted && r.enoughHaveRoom(full) {
			continue
		}
		if full(p.node) && p.node.Site() == topology.Witness && r.group.answering(p) && !r.group.members.Majority(keeps) {
			return p.node
		}
	}
	return 0
}

// neededAndFull returns a replica in a region whose disk is full, if the shard
// cannot release entries without such replicas.
func (r room) neededAndFull() topology.NodeID {
	full := r.noRoomForBets
	if full(r.cfg.Self) && !(r.followers.replaceable() && r.enoughHaveRoom(full)) {
		return r.cfg.Self
	}
	for _, p := range r.group.peers {
		if full(p.node) && p.node.Site().IsRegion() && r.group.members.IsVoter(p.node) && r.group.answering(p) && !r.enoughHaveRoom(full) {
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

// ration bounds the changes of status that an owner takes from when the disks fill until they have
// room again. A token can send any number, and they would spend the reserve that is kept for suspensions.
type ration struct {
	renewals map[string]int // By market: suspensions of one that was suspended already.
	others   int
}

const (
	// maxRenewals lets each market's suspension be renewed, which stops a reopen that is on its way.
	maxRenewals = 2
	// maxOtherChanges is for reopens, resumes, further renewals, and changes that will be rejected.
	maxOtherChanges = 1024
)

// take reports whether a change of status may be decided. One that stops a market always may:
// a market has only two of those, and one more for each reopen.
func (r *ration) take(req *ledger.Request, draft *ledger.Draft) bool {
	from, accepted := draft.Preview(req)
	switch {
	case accepted && req.Status > from:
	case accepted && req.Status == ledger.Suspended && r.renewals[req.Market] < maxRenewals:
		if r.renewals == nil {
			r.renewals = map[string]int{}
		}
		r.renewals[strings.Clone(req.Market)]++
	default:
		return r.takeOther()
	}
	return true
}

func (r *ration) takeOther() bool {
	if r.others == maxOtherChanges {
		return false
	}
	r.others++
	return true
}

// pace keeps a burst within what the disks can spare, since an owner hears of the room that is left only
// after fullnessDelay. It is slow only if a disk that the shard needs is small.
type pace struct {
	most  int64 // In each fullnessDelay. Zero is no limit.
	taken int64
	since lease.Instant
}

// share takes half of a shard's part, since a burst may span two periods. It rounds up.
func (p *pace) share(spare int64, shards int) {
	parts := 2 * int64(shards)
	p.most = (spare + parts - 1) / parts
}

func (p *pace) take(now lease.Instant) bool {
	if now.Since(p.since) >= fullnessDelay {
		p.taken = 0
		p.since = now
	}
	if p.most > 0 && p.taken >= p.most {
		return false
	}
	p.taken++
	return true
}
