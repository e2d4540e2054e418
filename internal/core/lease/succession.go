package lease

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// LogEnd is the last entry of a replica's log.
type LogEnd struct {
	Index uint64
	Epoch topology.Epoch
}

// Covers reports whether a log that ends at e may replace one that ends at other.
func (e LogEnd) Covers(other LogEnd) bool {
	return e.Epoch > other.Epoch || e.Epoch == other.Epoch && e.Index >= other.Index
}

// Standing is what a replica tells the others about its prospects.
type Standing struct {
	Voter
	End     LogEnd
	Promise Promise           // On the clock of whoever holds this value.
	Hears   []topology.NodeID // The replicas that it has heard lately.
	Stalled bool              // Its disk has stopped finishing writes.
	Behind  bool              // Its ledger is far behind the log.
	Resting bool              // See Setbacks.
}

// CanServe reports whether the replica could take bets soon after winning.
func (s Standing) CanServe() bool { return s.Node.Site().IsRegion() && !s.Stalled && !s.Behind }

// Poll is one replica's picture of those that it hears, itself included.
//
// Replicas compare notes while they wait for their promises to run out. By then
// each knows who can win, so normally one stands, once, and an epoch is never
// spent on a hopeless bid. A wrong picture costs time, never safety: votes decide.
type Poll struct {
	Electorate
	Now       Instant
	Standings []Standing
	Rank      []topology.NodeID // The owners that placement prefers, best first.
}

// Prospect returns the mandate that c would get if it stood now.
func (p Poll) Prospect(c Standing) Mandate {
	mandate := p.tally(c, func(v Standing) bool {
		return inTouch(c, v) && c.End.Covers(v.End) && !v.Promise.Binds(p.Now, c.Node)
	})
	// The witness leads only to pass its log on, or to vouch for everyone. Until it
	// has, the others may not even know of each other as members.
	if !c.Node.Site().IsRegion() && mandate != Unanimous && !p.hasSuccessor() {
		return NoMandate
	}
	return mandate
}

// hasSuccessor reports whether a regional replica could win, given the longest log.
func (p Poll) hasSuccessor() bool {
	return slices.ContainsFunc(p.Standings, func(c Standing) bool {
		return c.Node.Site().IsRegion() && p.tally(c, func(v Standing) bool { return inTouch(c, v) }) != NoMandate
	})
}

// Ahead counts the replicas that should get their chance before c. It judges
// them by their logs alone, because news of their links and promises may be a
// round old, and two candidates at once would split the vote.
func (p Poll) Ahead(c Standing) int {
	ahead := 0
	for _, rival := range p.Standings {
		if rival.Node == c.Node {
			continue
		}
		mandate := p.tally(rival, func(v Standing) bool { return rival.End.Covers(v.End) })
		if mandate != NoMandate && p.Prefers(rival, c) {
			ahead++
		}
	}
	return ahead
}

// Prefers reports whether a would make a better owner than b.
func (p Poll) Prefers(a, b Standing) bool {
	if a.Resting != b.Resting {
		return b.Resting
	}
	if a.CanServe() != b.CanServe() {
		return a.CanServe()
	}
	if ra, rb := p.rank(a.Node), p.rank(b.Node); ra != rb {
		return ra < rb
	}
	return a.Node < b.Node
}

func (p Poll) rank(n topology.NodeID) int {
	if i := slices.Index(p.Rank, n); i >= 0 {
		return i
	}
	return len(p.Rank)
}

func (p Poll) tally(c Standing, wouldVote func(Standing) bool) Mandate {
	var votes []Voter
	for _, v := range p.Standings {
		if !v.Stalled && wouldVote(v) {
			votes = append(votes, v.Voter)
		}
	}
	return p.Tally(c.Node, votes)
}

// inTouch needs both directions, or a node behind a one-way cut would stand for ever.
func inTouch(a, b Standing) bool {
	return a.Node == b.Node || slices.Contains(a.Hears, b.Node) && slices.Contains(b.Hears, a.Node)
}
