// Package lease holds the rules by which a shard has one owner at a time, and
// finds the next: promises, their expiry, and succession.
//
// A voter that accepts a renewal promises to help nobody else to ownership for
// one lease length from when it received the renewal. The owner counts the same
// length, less a margin, from when it sent the newest renewal that a majority
// accepted. Any later majority includes one of those voters, so the old lease
// has run out before a new epoch begins. That assumes clocks that run within
// about 10% of each other. No answer to a client rests on it: a clock that
// freezes or jumps can only cost time.
//
// The package is pure, and nothing in it survives a crash. So for one lease after it boots, a
// voter votes for nobody: see AtBoot.
package lease

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/quorum"
)

// Instant is a reading of one node's monotonic clock. It is never negative.
type Instant int64

// Add returns the instant d after t.
func (t Instant) Add(d time.Duration) Instant { return t + Instant(d) }

// Since returns how long after earlier t is.
func (t Instant) Since(earlier Instant) time.Duration { return time.Duration(t - earlier) }

// Renewal is one round of asking the voters for a promise. They echo it back.
type Renewal struct {
	// Round orders renewals without a clock, so that a read can wait for one
	// that began after it arrived even on a machine whose clock has frozen.
	Round  uint64
	SentAt Instant
}

// Lease tracks, for the owner of one epoch, which renewals the voters have accepted.
type Lease struct {
	owner     topology.NodeID
	length    time.Duration
	newest    Renewal
	accepted  map[topology.NodeID]Renewal
	confirmed Renewal // The newest that a majority accepted.
}

// Begin starts the lease of an election's winner. Each vote was a promise, so
// the lease runs from when the votes were asked for.
func Begin(owner topology.NodeID, length time.Duration, asked Instant) *Lease {
	first := Renewal{SentAt: asked}
	return &Lease{owner: owner, length: length, newest: first, confirmed: first, accepted: map[topology.NodeID]Renewal{}}
}

// Renew begins a round.
func (l *Lease) Renew(now Instant) Renewal {
	l.newest = Renewal{Round: l.newest.Round + 1, SentAt: now}
	l.accepted[l.owner] = l.newest
	return l.newest
}

// Accept notes that a voter accepted a renewal of this epoch.
func (l *Lease) Accept(members quorum.Members, voter topology.NodeID, r Renewal) {
	if r.Round <= l.accepted[voter].Round {
		return
	}
	l.accepted[voter] = r
	round := quorum.Agreed(members, func(n topology.NodeID) uint64 { return l.accepted[n].Round })
	if round > l.confirmed.Round {
		sentAt := quorum.Agreed(members, func(n topology.NodeID) Instant { return l.accepted[n].SentAt })
		l.confirmed = Renewal{Round: round, SentAt: sentAt}
	}
}

// Newest returns the last round that was begun.
func (l *Lease) Newest() Renewal { return l.newest }

// Confirmed reports whether a majority accepted the given round or a later one.
// If so, no newer epoch had begun when that round did.
func (l *Lease) Confirmed(round uint64) bool { return l.confirmed.Round >= round }

// Left returns how much longer the lease holds. It ends a tenth early.
// Otherwise an owner with a slow clock could still be deciding when the voters
// grant the next epoch.
func (l *Lease) Left(now Instant) time.Duration {
	return max(0, l.length-l.length/10-now.Since(l.confirmed.SentAt))
}
