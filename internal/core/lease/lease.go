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
// The length follows what is measured: each renewal asks for twice the longest that the owner
// has lately had to wait from one confirmed renewal to the next. So slow links and starved
// machines cost a longer failover, and not an election each time that a round is late.
//
// Nodes need not agree on a length, since each renewal says what it asks for. So the setting can
// be changed one node at a time.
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
	Length time.Duration // Of the promise that it asks for.
}

// Longest bounds how far a lease grows. It is also how long a failover may then take to begin.
const Longest = 2 * time.Second

// memory is about how long one late round goes on lengthening the lease.
const memory = 8 * time.Second

// ends returns when the owner must stop relying on a renewal. That is a tenth early.
// Otherwise an owner with a slow clock could still be deciding when the voters grant the next epoch.
//
// It never relies on more than Longest, even if its setting asks for more. So a voter that has
// restarted knows how long its forgotten promises can matter, whatever any node's setting is or was.
func (r Renewal) ends() Instant {
	length := min(r.Length, Longest)
	return r.SentAt.Add(length - length/10)
}

// Lease tracks, for the owner of one epoch, which renewals the voters have accepted.
type Lease struct {
	owner     topology.NodeID
	shortest  time.Duration
	newest    Renewal
	accepted  map[topology.NodeID]Renewal
	confirmed Renewal // The round and time of the newest that a majority accepted.
	ends      Instant
	needed    time.Duration // A decaying maximum of how long a confirmed renewal has had to last.
}

// Begin starts the lease of an election's winner. Each vote was a promise, so the request for
// votes counts as the first renewal. Later ones ask for at least shortest.
func Begin(owner topology.NodeID, shortest time.Duration, asked Renewal, now Instant) *Lease {
	return &Lease{
		owner: owner, shortest: shortest, newest: asked, confirmed: asked, accepted: map[topology.NodeID]Renewal{},
		ends: asked.ends(), needed: now.Since(asked.SentAt),
	}
}

// Renew begins a round. Its promise never ends before that of the round before. So a voter
// that has restarted, and forgotten a long promise, is bound as long by the next that it makes.
func (l *Lease) Renew(now Instant) Renewal {
	elapsed := now.Since(l.newest.SentAt)
	l.needed = min(l.needed, Longest)
	l.needed -= l.needed * (min(elapsed, memory) / time.Millisecond) / (memory / time.Millisecond)
	length := max(l.shortest, min(2*l.needed, Longest), l.newest.Length-elapsed)
	l.newest = Renewal{Round: l.newest.Round + 1, SentAt: now, Length: length}
	l.accepted[l.owner] = l.newest
	return l.newest
}

// Shorten forgets the late rounds so far, so that the next renewals ask for no more than the shortest promise.
func (l *Lease) Shorten() { l.needed = 0 }

// Accept notes that a voter accepted a renewal of this epoch. That may revive a lease that had
// run out: a voter that had helped to begin a newer epoch would not have accepted.
func (l *Lease) Accept(members quorum.Members, voter topology.NodeID, r Renewal, now Instant) {
	if r.Round <= l.accepted[voter].Round {
		return
	}
	l.accepted[voter] = r
	round := quorum.Agreed(members, func(n topology.NodeID) uint64 { return l.accepted[n].Round })
	if round > l.confirmed.Round {
		l.needed = max(l.needed, now.Since(l.confirmed.SentAt))
		l.confirmed = Renewal{Round: round, SentAt: quorum.Agreed(members, func(n topology.NodeID) Instant { return l.accepted[n].SentAt })}
		l.ends = max(l.ends, l.promisedBy(members))
	}
}

// Recount shortens the lease to what a majority of the members has promised, after they have
// changed. Say that only the voter that is leaving has accepted the latest renewals. Without a
// recount, the newcomer and a third voter could elect another owner while this lease held.
func (l *Lease) Recount(members quorum.Members) { l.ends = min(l.ends, l.promisedBy(members)) }

// promisedBy returns until when a majority of the members is known to be bound.
func (l *Lease) promisedBy(members quorum.Members) Instant {
	return quorum.Agreed(members, func(n topology.NodeID) Instant { return l.accepted[n].ends() })
}

// Newest returns the last round that was begun.
func (l *Lease) Newest() Renewal { return l.newest }

// Confirmed reports whether a majority accepted the given round or a later one.
// If so, no newer epoch had begun when that round did.
func (l *Lease) Confirmed(round uint64) bool { return l.confirmed.Round >= round }

// Left returns how much longer the lease holds.
func (l *Lease) Left(now Instant) time.Duration { return max(0, l.ends.Since(now)) }
