package node

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// slowFactor is how many times longer than its peers' a node's syncs must take for it to be slow.
const slowFactor = 4

// slowness decides whether this node's disk is so much slower than its peers' that bettors
// are better off without it. A slow node hands its shards over, and routes send calls to its
// neighbours. It still follows and votes, which is also how it finds out that it is well again.
//
// Its times are those of shard.Time.Awake.
type slowness struct {
	syncTime time.Duration // A moving average of the time from a write to its sync.
	slow     bool
	// wellAt and unwellAt are when it last looked well, and when it last did not.
	wellAt, unwellAt lease.Instant
}

// sample runs on every tick, with how long a write takes just now: the longer of the last
// that was synced, and the oldest that is not.
func (s *slowness) sample(took time.Duration) { s.syncTime += (took - s.syncTime) / 16 }

// judge takes the sync times of the other nodes in the regions. It goes by their median, so
// when every disk is slow, none is.
func (s *slowness) judge(others []time.Duration, now lease.Instant) {
	slices.Sort(others)
	if len(others) > 0 && s.syncTime > max(slowSync, slowFactor*others[len(others)/2]) {
		s.unwellAt = now
	} else {
		s.wellAt = now
	}
	// It writes as much as a follower as it did as an owner, so giving shards up does not make it look well.
	s.slow = now.Since(s.wellAt) > slowAfter || s.slow && now.Since(s.unwellAt) < wellAfter
}

// watchSlowness runs on every tick.
func (n *Node) watchSlowness() {
	now := n.now.Awake
	var took time.Duration
	if now.Since(n.syncedAt) < idleAfter { // An idle disk has nothing against it.
		took = n.syncTook
	}
	if n.writes.Len() > 0 {
		took = max(took, now.Since(n.writes.At(0).at))
	}
	n.slowness.sample(took)
	if !n.cfg.Self.Site().IsRegion() {
		return
	}
	var others []time.Duration
	for id, h := range n.neighbors.beating() {
		if id != n.cfg.Self && id.Site().IsRegion() && h.underLease() {
			others = append(others, h.syncTime)
		}
	}
	was := n.slowness.slow
	if n.slowness.judge(others, now); n.slowness.slow == was {
		return
	}
	for _, r := range n.replicas {
		r.SetSlow(n.slowness.slow)
	}
	if was {
		n.out.log(Info, "the disk has stayed well, and this node will get its shards back")
	} else {
		n.out.log(Warn, "the disk is much slower than its peers', so this node gives up its shards and its calls", "sync_time", n.slowness.syncTime)
	}
}
