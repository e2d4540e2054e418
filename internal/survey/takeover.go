package survey

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

const (
	// usualTakeover is well over the lease and the election, which are all that a takeover needs in health.
	usualTakeover = 2 * time.Second
	// usualCatchUp is more than a region that keeps up has to fetch. Without more, a long takeover only means a long lease.
	usualCatchUp = time.Second
	// PromisedTakeover is how soon bets must be taken again after a region fails.
	PromisedTakeover = 10 * time.Second
)

// Takeover is an estimate of how long the other region would need, if one failed now.
type Takeover struct {
	From    topology.Site
	Needs   time.Duration // Until its last shard took bets.
	CatchUp time.Duration // The part of that for fetching what it lacks.
}

// longTakeovers returns those that would need longer than usual. It leaves out a takeover
// by a region in which no node answers, since that would not happen at all.
func (s *Survey) longTakeovers() (long []Takeover) {
	for _, region := range []topology.Site{topology.North, topology.South} {
		t := s.takeover(region)
		behind := t.Needs > usualTakeover && t.CatchUp > usualCatchUp
		if (behind || t.Needs > PromisedTakeover) && slices.ContainsFunc(s.Nodes, func(n Node) bool { return n.Site == region.Other().String() && n.Answered() }) {
			long = append(long, t)
		}
	}
	return long
}

// takeover counts the elections once, since they run side by side. But the shards all fetch
// their logs from the witness, so those times add up.
func (s *Survey) takeover(from topology.Site) Takeover {
	var election, catchUp int64
	for _, shard := range s.Shards {
		if owner := s.Node(shard.Owner); owner != nil && owner.Site == from.String() {
			election, catchUp = max(election, shard.TakeoverMillis-shard.CatchUpMillis), catchUp+shard.CatchUpMillis
		}
	}
	return Takeover{From: from, Needs: time.Duration(election+catchUp) * time.Millisecond, CatchUp: time.Duration(catchUp) * time.Millisecond}
}
