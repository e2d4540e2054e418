package shard

import (
	"github.com/kestrel-odds/homeward/internal/base/invariant"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// standIn decides whether the witness's copy may count in place of the other region's.
type standIn struct {
	active  bool
	recent  fifo[stamp] // Entries younger than StandInAfter.
	overdue uint64      // The newest entry that is older.
}

type stamp struct {
	index uint64
	at    lease.Instant
}

func (r *reign) stamp(index uint64, now lease.Instant) { r.standIn.recent.push(stamp{index, now}) }

// copies says how far each site has synced the owner's log.
type copies struct{ owner, otherRegion, witness uint64 }

// releasable is the release rule. Commitment alone is not enough: a majority
// may leave out the owner's own disk, or the other region.
func releasable(committed uint64, c copies, standIn bool) uint64 {
	second := c.otherRegion
	if standIn {
		second = max(second, c.witness)
	}
	return min(committed, c.owner, second)
}

// release advances the owner's cursors.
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
			otherRegionHeard = otherRegionHeard || s.heardWithin(p, s.cfg.StandInAfter)
		}
	}
	s.judgeStandIn(c.otherRegion, otherRegionHeard)
	s.released = max(s.released, releasable(s.committed, c, s.reign.standIn.active))
	// The witness skips only what both regions have synced, so durableIn must name those.
	s.inBoth = max(s.inBoth, releasable(s.committed, c, false), min(s.released, s.reign.skipped))
}

// judgeStandIn lets the witness stand in only while the other region is silent or late.
func (s *Shard) judgeStandIn(otherRegion uint64, heard bool) {
	in := &s.reign.standIn
	for in.recent.len() > 0 && s.now.Mono.Since(in.recent.at(0).at) >= s.cfg.StandInAfter {
		in.overdue = in.recent.pop().index
	}
	active := s.cfg.StandInAfter > 0 && (!heard || otherRegion < in.overdue)
	if active && !in.active {
		s.event(EventStandIn, "for %v", s.cfg.Self.Site().Other())
	} else if in.active && !active {
		s.event(EventStandInOver, "%v is up to date", s.cfg.Self.Site().Other())
	}
	in.active = active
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
	if s.ledger == nil || !s.ledger.Ready() || s.exhausted { // Applying makes the index grow.
		return false
	}
	limit := min(s.released, s.committed, s.log.synced)
	if next := s.applied() + 1; next <= limit && next < s.log.tailStart() {
		entries, err := s.log.fromDisk(next, limit+1, maxReadBytes)
		if mending(err) {
			return false
		}
		for _, e := range entries {
			s.applyEntry(e)
		}
		return s.applied() < limit
	}
	for size := 0; s.applied() < limit && size < maxReadBytes; {
		e := fromRaft(s.log.cached(s.applied() + 1))
		s.applyEntry(e)
		size += len(e.Data)
	}
	return s.applied() < limit
}

func (s *Shard) applyEntry(e Entry) {
	invariant.Must(s.ledger.Apply(e.Index, e.Epoch, batchOf(e.Data), s.answerer(e.Index)))
}
