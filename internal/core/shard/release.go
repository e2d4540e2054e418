package shard

import (
	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// copies says how far each site has synced the owner's log.
type copies struct{ owner, otherRegion, witness uint64 }

// releasable is the release rule: an entry must be committed, synced by the owner, and synced
// in the other region or, during a stand-in, at the witness. Commitment alone is not enough. A
// majority may leave out the owner's disk, and an answer would then name a copy that does not
// exist. Or it may be North and the witness, and leave South with no copy although it is
// healthy.
func releasable(committed uint64, c copies, standIn bool) uint64 {
	second := c.otherRegion
	if standIn {
		second = max(second, c.witness)
	}
	return min(committed, c.owner, second)
}

// release applies the release rule at the owner, to advance released and inBoth.
func (s *Shard) release() {
	if s.ledger == nil {
		return // The witness leads only to pass its log on.
	}
	c, otherRegionHeard := copies{owner: s.self.match}, false
	for _, p := range s.peers {
		switch site := p.node.Site(); {
		case !s.members.IsVoter(p.node): // A learner never counts as a site.
		case site == topology.Witness:
			c.witness = max(c.witness, p.match)
		case site != s.cfg.Self.Site():
			c.otherRegion = max(c.otherRegion, p.match)
			// Bets do not wait for a detour, which takes twice as long as the witness.
			otherRegionHeard = otherRegionHeard || s.heardWithin(p, s.cfg.StandInAfter) && s.now.Mono >= p.detouredUntil
		}
	}
	lag, other := &s.leader.lag, s.cfg.Self.Site().Other()
	stoodIn := lag.standIn
	if lag.observe(c.otherRegion, otherRegionHeard, s.cfg.StandInAfter, s.now.Awake); lag.standIn && !stoodIn {
		s.event(EventStandIn, "for %v", other)
	} else if stoodIn && !lag.standIn {
		s.event(EventStandInOver, "%v is up to date", other)
	}
	s.released = max(s.released, releasable(s.committed, c, lag.standIn))
	// The witness skips only what both regions have synced, so durableIn must name those.
	s.inBoth = max(s.inBoth, releasable(s.committed, c, false), min(s.released, s.leader.skipped))
}

func (s *Shard) cursors(to *peer) Cursors {
	c := Cursors{Committed: s.committed, Released: s.released, InBoth: s.inBoth}
	s.nearFor(to, &c)
	return c
}

// notify tells the replicas that hold calls as soon as they can answer them.
// The others can wait for the next append or renewal.
func (s *Shard) notify() {
	for _, p := range s.peers {
		if p.told >= p.wants {
			continue
		}
		c := s.cursors(p)
		if told := max(c.Released, c.Near); p.told < told || p.toldPaired < min(c.Paired, p.wants) {
			p.told, p.toldPaired = max(p.told, told), max(p.toldPaired, c.Paired)
			s.send(p.node, &Notice{c})
		}
	}
}

// durableIn names the sites that hold an entry which this replica has applied.
func (s *Shard) durableIn(entry uint64) topology.Sites {
	if entry > s.released {
		return 0 // It was applied before a restart, and no owner has said since that it is released.
	}
	here := s.cfg.Self.Site()
	// An owner syncs what it releases, so under an owner in the other region, both have it.
	if owner := s.following.owner.Site(); entry <= s.inBoth || owner == here.Other() && s.following.serving {
		return topology.BothRegions
	}
	return topology.Sites(0).With(here).With(topology.Witness)
}

// apply moves released entries into the ledger, where they become visible, and
// answers the calls that wait for them. It reports whether more are ready.
func (s *Shard) apply() (more bool) {
	if s.ledger == nil || s.exhausted || !s.ledger.Ready() { // With no room on the disk, the index must not grow.
		return false
	}
	limit := min(s.released, s.committed, s.log.synced)
	for size := 0; s.applied() < limit && size < maxApplyBytes; {
		e, ok := s.entryAt(s.applied() + 1)
		if !ok {
			return false
		}
		invariant.Must(s.ledger.Apply(e.Index, e.Epoch, e.Batch(), s.calls.answerer(e.Index)))
		size += len(e.Data)
	}
	return s.applied() < limit
}

// entryAt returns a synced entry, unless it has yet to be read from the disk.
func (s *Shard) entryAt(index uint64) (Entry, bool) {
	if index >= s.log.tailStart() {
		return fromRaft(s.log.cached(index)), true
	}
	entries := s.history.get(ReadReplay, index, s.log.tailStart())
	if len(entries) == 0 {
		return Entry{}, false
	}
	if next := index + uint64(len(entries)); next < s.log.tailStart() {
		s.history.get(ReadReplay, next, next+1) // Reads ahead.
	}
	return entries[0], true
}

// horizon returns the last entry that the feed and backups may read straight from the disk.
// Entries up to it are synced and released, so no write will touch them, and they are the same
// on every replica. A replica that is not vouched for has no horizon: its disk may hold
// entries that a recovery has given up.
func (s *Shard) horizon() Point {
	if s.ledger == nil || s.trust != lease.Vouched {
		return Point{}
	}
	return s.log.point(min(s.applied(), s.released))
}
