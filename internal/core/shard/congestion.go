package shard

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
)

const (
	// congestedAfter is longer than any wait that a live owner should cause, a stand-in included.
	congestedAfter = 250 * time.Millisecond
	// minWindow is how many calls a congested replica may always hold.
	minWindow = 64
)

// congestion turns bets away where they enter, when the shard is not keeping up.
//
// The bottleneck may be the owner's core, a disk or a link, and a replica need
// not know which. If calls are growing old although the owner is alive, it holds
// only as many as were lately answered in congestedAfter. That keeps the
// bottleneck busy and the wait short. A silent owner does not bring
// the limit on, so calls wait out a failover rather than bounce.
type congestion struct {
	servedSince lease.Instant // When the present owner began to take requests.

	answered  int // Since countedAt.
	countedAt lease.Instant
	window    int // The calls that were answered in the period before.
	congested bool
	needed    bool // A call has been late, or the limit all but reached, since countedAt.
}

// room returns how many calls the replica may hold.
func (c *congestion) room() int {
	if c.congested {
		return min(max(c.window, c.answered, minWindow), maxWaiting)
	}
	return maxWaiting
}

// hold notes how many calls the replica holds, once new ones have come in.
func (c *congestion) hold(calls int) {
	c.needed = c.needed || c.congested && calls >= c.room()*7/8
}

// crawling reports whether the owner is slow, but working through this replica's calls.
func (s *Shard) crawling() bool {
	return s.congestion.congested && s.congestion.window > 0 && !s.waiting.overtaken()
}

// Room returns how many more bets the replica would take. With it a driver can
// refuse the rest early, when that costs least.
func (s *Shard) Room() int { return s.congestion.room() - s.waiting.calls.Len() }

func (s *Shard) judgeCongestion() {
	c, calls, now := &s.congestion, &s.waiting.calls, s.now.Mono
	alive := s.deciding() || s.following.serving && now.Since(s.following.renewedAt) < s.cfg.silence()
	late := alive && calls.Len() > 0 && !s.waiting.overtaken() && now.Since(max(s.waiting.oldest().since, c.servedSince)) > congestedAfter
	if now.Since(c.countedAt) >= congestedAfter {
		// The limit lifts only after a whole period in which it was not needed, or the
		// queue would swing from empty to huge.
		c.congested, c.needed = c.congested && c.needed, false
		c.window, c.answered, c.countedAt = c.answered, 0, now
	}
	c.congested = c.congested || late
	c.needed = c.needed || late
}
