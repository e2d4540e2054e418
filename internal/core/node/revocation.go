package node

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// A node's tokens are a cache of the registry, and it holds them under a lease.
//
// A node takes a write only within tokenLease of a time at which it had missed no revocation. A
// revocation succeeds only once every node has it, or the leases of the others have run out. So no
// write that is sent afterwards is taken, however slow or cut off its node is.
//
// A read from the registry's owner renews the lease. But the other shards must not depend on that
// one, so heartbeats renew it too: those of a majority of any one shard's replicas, if its own registry
// covers theirs. A revocation first waits until every such majority includes a node that has it.
//
// A machine that is frozen stops both its clocks, and wakes with its lease. So each call names its token, and the shard's
// owner refuses one that it knows to be revoked. Every owner that can still commit does know: a revocation waits until each
// shard is served by a node that has it, and a later owner gets it with its votes (see Outbox.addVote).
//
// A local read, the feed and a retry involve no owner, and must outlast a short cut. A node that is out of touch answers them
// for tokenGrace. But no length of time bounds one that is frozen, so a revocation is confirmed only once every node has it.

// tokenClock says as of when a node had missed no revocation.
type tokenClock struct {
	// beats has the times of the node's latest beats, oldest first. Peers confirm a frame by its
	// Awake time, which leaves out the node's pauses. This tells when that really was.
	beats []shard.Time
	asOf  shard.Time // Zero until the lease is first renewed.
	// hearsayAt is when the registry became current, which may have been on the word of peers, and with no lease.
	hearsayAt shard.Time
}

func (c *tokenClock) beat(now shard.Time) {
	c.beats = slices.DeleteFunc(c.beats, func(t shard.Time) bool { return now.Mono.Since(t.Mono) > tokenLease })
	c.beats = append(c.beats, now)
}

func (c *tokenClock) lastBeat() (t shard.Time) {
	if len(c.beats) > 0 {
		t = c.beats[len(c.beats)-1]
	}
	return t
}

func (c *tokenClock) renew(asOf shard.Time) {
	if asOf.Mono >= c.asOf.Mono {
		c.asOf = asOf
	}
}

// inTouchAt returns the latest time as of which the node has known its tokens, in either way.
func (c *tokenClock) inTouchAt() shard.Time {
	if c.hearsayAt.Mono > c.asOf.Mono {
		return c.hearsayAt
	}
	return c.asOf
}

// Leased reports whether the view's tokens may be used for a write that has arrived by now.
func (v *RegistryView) Leased(now shard.Time) bool { return within(tokenLease, v.asOf, now) }

// Usable reports whether the view's tokens may be used for any call but those that bring a stopped cluster back.
func (v *RegistryView) Usable(now shard.Time) bool {
	return v.Current && within(tokenGrace, v.inTouchAt, now)
}

// within asks both clocks, since the monotonic one stands still while a machine is suspended.
func within(limit time.Duration, since, now shard.Time) bool {
	return since != shard.Time{} && now.Mono.Since(since.Mono) < limit &&
		now.Wall.SinceUnixEpoch()-since.Wall.SinceUnixEpoch() < limit
}

// NeedsConfirming reports whether heartbeats have failed to renew the lease, so that the host should
// call ConfirmRegistry. After a recovery, a shard can have an owner although most of its replicas are gone.
func (v *RegistryView) NeedsConfirming(now shard.Time) bool {
	now.Mono = now.Mono.Add(tokenLease / 2)
	return !v.Leased(now)
}

// refuses is a replica's verdict on the token of a call. If it refuses one that is only too new, the node that took
// the call sends its registry on the next beat.
func (g *registrar) refuses(bearer uint64) bool {
	return g.bearers.Revoked(bearer) || g.bearers.MayBeForgotten(bearer)
}

func (c *tokenClock) lapsed(now shard.Time) bool { return !within(tokenLease, c.asOf, now) }

// CutOff reports whether a node has replicas, and each is cut off.
func CutOff(n *Node) (cutOff bool) {
	for _, r := range n.replicas {
		if r.awake {
			if cutOff = r.Upkeep().CutOff(); !cutOff {
				break
			}
		}
	}
	return cutOff
}

// renewTokens is called on each beat.
func (n *Node) renewTokens() {
	g := &n.registrar
	g.tokens.beat(n.now)
	g.tokens.renew(n.lastAgreement())
	g.publish()
}

// lastAgreement returns the latest beat as of which a majority had no newer registry than this node. It is zero if there is none.
func (n *Node) lastAgreement() shard.Time {
	// A heartbeat may have waited out a cut or a pause. It is only known to be later than the frame that it confirms.
	var agreeing []topology.NodeID
	for id, theirs := range n.neighbors.beating() {
		knowsMore := theirs.registry.Newer(n.registrar.newest.Stamp) || n.lineage.empty() && n.neighbors.get(id).generation != 0
		if id != n.cfg.Self && !knowsMore {
			agreeing = append(agreeing, id)
		}
	}
	slices.SortFunc(agreeing, func(a, b topology.NodeID) int {
		return cmp.Compare(n.view.Peer(b).Confirmed(), n.view.Peer(a).Confirmed())
	})
	for i, slowest := range agreeing {
		agrees := func(id topology.NodeID) bool { return id == n.cfg.Self || slices.Contains(agreeing[:i+1], id) }
		if !n.roster.anyShardHasMajority(agrees) && !n.mostVotersOfAny(agrees) {
			continue
		}
		for _, t := range slices.Backward(n.registrar.tokens.beats) {
			if t.Awake <= n.view.Peer(slowest).Confirmed() {
				return t
			}
		}
		break
	}
	return shard.Time{}
}

// anyShardHasMajority reports whether most of the nodes count that should keep some shard.
func (r *roster) anyShardHasMajority(counts func(topology.NodeID) bool) bool {
	return slices.ContainsFunc(r.ranks, func(replicas []topology.NodeID) bool {
		return quorum.Members{Voters: replicas}.Majority(counts)
	})
}

// mostVotersOfAny reports whether most of the voters count, of some shard in which this node votes. In the
// middle of a move they may be all that is alive, and bets and recoveries must go on with them.
func (n *Node) mostVotersOfAny(counts func(topology.NodeID) bool) bool {
	return slices.ContainsFunc(n.replicas, func(r *replica) bool {
		members := r.Members()
		return members.IsVoter(n.cfg.Self) && members.Majority(counts)
	})
}

// Unconfirmed is the outcome of a revocation that some nodes have yet to save. No node takes
// a new write from the token, but these may answer its reads.
type Unconfirmed []topology.NodeID

func (u Unconfirmed) Error() string {
	return fmt.Sprintf("%v have not confirmed it. No node takes a bet or a change from the token, but these may answer its reads", []topology.NodeID(u))
}

// AwaitRevocations calls done with nil once every node refuses each token that this one knows to be revoked. If
// that is so only of new writes, the error is an Unconfirmed. Any other means that the nodes that are out of reach may go on writing.
func (n *Node) AwaitRevocations(done func(error)) {
	stamp := n.registrar.newest.Stamp
	lacks := func(id topology.NodeID) bool { return stamp.Newer(n.neighbors.lastRegistry(id)) }
	unheard := func() []topology.NodeID {
		all := append(slices.Clone(n.roster.contacts), n.cfg.Self)
		return slices.DeleteFunc(all, func(id topology.NodeID) bool { return !lacks(id) })
	}
	noneLacks := func() bool { return len(unheard()) == 0 }

	n.asker.await(revocationTimeout, func() bool { return n.whyNoLeaseEnds(unheard()) == "" }, func(ok bool) {
		if !ok {
			done(fmt.Errorf("%v may take bets from it: they have not heard of it, and %s", unheard(), n.whyNoLeaseEnds(unheard())))
			return
		}
		n.asker.await(tokenLease+tokenLeaseMargin, noneLacks, func(bool) {
			n.asker.await(revocationTimeout, func() bool { return noneLacks() || n.shardThatMayLack(lacks) == nil }, func(ok bool) {
				switch {
				case noneLacks():
					done(nil)
				case ok:
					done(Unconfirmed(unheard()))
				default:
					done(fmt.Errorf("%v may take bets from it: they have not heard of it, and shard %v has no owner that has", unheard(), n.shardThatMayLack(lacks).Shard))
				}
			})
		})
	})
}

// shardThatMayLack returns the route of a shard whose latest owner is not known to have a revocation, or nil.
// That owner may be frozen, and would wake to find that nobody has taken its place.
func (n *Node) shardThatMayLack(lacks func(topology.NodeID) bool) *route {
	for slot := range n.router.routes {
		r := &n.router.routes[slot]
		if r.Owner == 0 || lacks(r.Owner) {
			return r
		}
		for id, theirs := range n.neighbors.beating() {
			if !lacks(id) && theirs.state(slot).epoch > r.Epoch { // It may have voted for another before it had the revocation.
				return r
			}
		}
	}
	return nil
}

// RenewTokens calls done with nil once the lease on the tokens dates from after now. It is
// for what no owner judges again, since the lease that a node has may have been frozen with it.
func (n *Node) RenewTokens(done func(error)) {
	g, asked, confirmed := &n.registrar, n.now.Mono, false
	g.confirm(func(err error) { confirmed = err == nil })
	n.asker.await(tokenLease, func() bool { return confirmed || g.tokens.asOf.Mono > asked }, func(ok bool) {
		if !ok {
			done(errors.New("this node is out of touch"))
			return
		}
		n.asker.after(tickEvery, func() { done(nil) }) // By then the host has published the view.
	})
}

// whyNoLeaseEnds says why some nodes that lack a revocation may go on taking writes. It returns "" if none can renew its lease.
//
// They may have missed a drain too, so it is not enough that they are no majority of those who should keep each shard now.
func (n *Node) whyNoLeaseEnds(unheard []topology.NodeID) string {
	lacks := func(id topology.NodeID) bool { return slices.Contains(unheard, id) }
	switch {
	case len(unheard) == 0:
		return ""
	case len(unheard) <= len(n.roster.ranks[0])/2:
		return "" // They are too few for a majority, wherever the shards are.
	case n.roster.anyShardHasMajority(lacks):
		return "are enough to run a shard"
	}
	for _, r := range n.router.routes {
		// The voters of a shard that is not in place are unknown here, but its owner hears a majority of them.
		if !r.Placed && (r.Owner == 0 || lacks(r.Owner) || slices.ContainsFunc(n.view.Of(r.Owner).Hears, lacks)) {
			return fmt.Sprintf("may be enough to run shard %v", r.Shard)
		}
	}
	return ""
}

// lastRegistry returns the newest registry that a node had saved when it was last heard, however long ago.
func (ns *neighbors) lastRegistry(id topology.NodeID) (s registry.Stamp) {
	for _, nb := range ns.all {
		if nb.id == id && nb.heartbeat != nil {
			s = nb.heartbeat.registry
		}
	}
	return s
}
