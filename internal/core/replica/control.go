package replica

import (
	"time"

	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

// This file is the part of Replica through which its node steers and watches it.

// Role returns what the replica can do for clients, and in which epoch.
func (r *Replica) Role() (Role, topology.Epoch) { return r.outlook.role() }

// InHandover reports whether the owner has only just handed over. Too few bets gather meanwhile to make a crowd. If they
// were rationed as one, over a path that was narrow a minute ago, most would be dropped, and wait to be forwarded again.
func (r *Replica) InHandover() bool { return r.now.Mono < r.election.handoverUntil }

// HoldsLease reports whether a majority has just promised this replica the shard, even if it cannot yet take bets.
func (r *Replica) HoldsLease() bool { return r.tenure != nil && !r.tenure.lapsed() }

// Members returns the voters that the replica knows of, without the cost of Status.
func (r *Replica) Members() quorum.Members { return r.group.members }

// Status describes the replica as of its last event. It leaves out what only the service knows.
func (r *Replica) Status() Status { return r.outlook.status() }

// Needed reports whether the replica should be ticked. If not it is dormant, but must still
// get its messages.
//
// A replica that was moved out of the shard may never be told, and would seek an owner for
// ever, so it goes dormant. It wakes while its node knows of no owner (ownerless), because the
// move may be unfinished and the election may need its vote. Only a tick expires calls and frees
// chunks of old entries, so it stays awake while it holds any.
func (r *Replica) Needed(now Time, ownerless bool) bool {
	if slices.Contains(r.group.rank, r.cfg.Self) || r.tenure != nil {
		return true
	}
	holdsWork := !r.listener.Idle() || len(r.history.chunks) > 0
	follows := r.following.owner != 0 || now.Mono < r.following.renewedUntil
	mayBeAVoter := r.log.last > 0 || now.Mono < r.election.askedUntil
	return holdsWork || follows || ownerless && mayBeAVoter
}

// TickBy returns, just after a Tick, when the next is due. That is earlier than usual if a promise
// to a silent owner runs out, since every bet of the shard is waiting for that.
func (r *Replica) TickBy(usual lease.Instant) lease.Instant {
	if f := r.following; f.owner != 0 && !f.hearsOwner() {
		return min(usual, f.promise.Until)
	}
	return usual
}

// Steer says where placement now wants the shard, best owner first. It must ask
// for as many voters in each site as there are: voters never shrink. Whoever
// owns the shard moves it there, one replica at a time.
func (r *Replica) Steer(rank []topology.NodeID) { r.group.steer(rank) }

// Recall says that an operator wants placement's first choice to own the shard, even if that lost it in a failover.
func (r *Replica) Recall() { r.group.homecoming.recall(r.group.rank[0]) }

// SetEmptied says whether an operator wants this replica's region to own nothing.
func (r *Replica) SetEmptied(emptied bool) { r.group.setEmptied(emptied) }

// HearOfOwner says whether the node knows of an owner, which this replica need not have heard from.
func (r *Replica) HearOfOwner(heard bool) { r.group.hearOfOwner(heard) }

// Heir returns the replica to which this owner would like to hand the shard, or zero. The node
// chooses when to hand over, so that few shards move at once.
func (r *Replica) Heir() topology.NodeID {
	if r.tenure == nil {
		return 0
	}
	return r.tenure.betterOwner()
}

// HandOverTo starts to hand the shard to its Heir. The service must have sealed its batch, and decides no more.
func (r *Replica) HandOverTo(heir topology.NodeID) { r.tenure.handOver(heir) }

// Leave says that the replica is about to be stopped. From then on it prefers any
// other owner to itself, and stands only if nobody else can win.
func (r *Replica) Leave() { r.group.leave() }

// Pacing is what the node asks of a replica, to decide what can wait for the beat.
type Pacing struct{ r *Replica }

// Pacing returns that view of the replica.
func (r *Replica) Pacing() Pacing { return Pacing{r} }

// Steady reports whether the shard has an owner that serves, and as far as this replica knows is not about to change it.
func (p Pacing) Steady() bool {
	if t := p.r.tenure; t != nil {
		return t.serving && t.heir == 0
	}
	return p.r.following.serving
}

// HeldUp returns how long an owner's oldest bet has at least waited for a copy in a second site.
func (p Pacing) HeldUp() time.Duration {
	if t := p.r.tenure; t != nil && t.serving {
		return t.followers.lag.ageAfter(t.release.released, t.now.Awake)
	}
	return 0
}

// Follows returns the owner that the replica follows, or zero.
func (p Pacing) Follows() topology.NodeID { return p.r.following.owner }

// Members returns the shard's members, as the replica knows them. The caller must not change them.
func (p Pacing) Members() quorum.Members { return p.r.group.members }

// Watch says that a feed is waiting for the replica's next records. For a while it then asks to hear of each release promptly.
func (p Pacing) Watch() { p.r.following.watch() }
