package sim

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// Class is what some lasting faults leave of a cluster, and so which limits apply.
type Class string

// The classes, best first.
const (
	SafeMajority Class = "majority" // One is left even if every slow part is taken as dead.
	SlowMajority Class = "slow"     // Only slow parts complete one.
	NoMajority   Class = "none"
)

// Classes lists them all.
var Classes = []Class{SafeMajority, SlowMajority, NoMajority}

// classify works from the faults alone. It asks no node, and shares no logic with the core.
func classify(layout Layout, faults []lastingFault) Class {
	switch {
	case remainsAfter(layout, faults, true).hasMajority():
		return SafeMajority
	case remainsAfter(layout, faults, false).hasMajority():
		return SlowMajority
	}
	return NoMajority
}

// needsLaggard reports whether the first of two faults kept some full replica from taking in the whole
// load, and the second leaves no majority without it. Its log has no gaps, so no bet is decided until it
// has fetched what it missed, through the same bottleneck. A witness may skip that.
func needsLaggard(layout Layout, faults []lastingFault) bool {
	if len(faults) < 2 || !faults[0].kind.narrows() {
		return false
	}
	before := remainsAfter(layout, faults[:1], true)
	laggards := slices.DeleteFunc(layout.voters(), func(id topology.NodeID) bool {
		return !id.Site().IsRegion() || before.talksToAny(id, before.possibleOwners())
	})
	after := remainsAfter(layout, faults, false)
	after.rebooted = append(after.rebooted, laggards...)
	return !after.hasMajority()
}

// remains is the part of a cluster that works.
type remains struct {
	voters []topology.NodeID
	losses []lastingFault // The nodes and links that these befall are gone.
	// rebooted nodes can pass frames on, but their votes and copies do not count yet.
	rebooted []topology.NodeID
}

func remainsAfter(layout Layout, faults []lastingFault, slowIsDead bool) *remains {
	r := &remains{voters: layout.voters()}
	for _, f := range faults {
		r.catchUp()
		switch {
		case f.kind.reboots():
			r.rebooted = append(r.rebooted, f.node)
		case slowIsDead || !f.kind.slow():
			r.losses = append(r.losses, f)
		}
	}
	return r
}

// catchUp lets a rebooted node count again, if it can talk to an owner that did without it.
func (r *remains) catchUp() {
	owners := r.possibleOwners()
	r.rebooted = slices.DeleteFunc(r.rebooted, func(id topology.NodeID) bool {
		return r.talksToAny(id, owners)
	})
}

func (r *remains) talksToAny(id topology.NodeID, others []topology.NodeID) bool {
	return slices.ContainsFunc(others, func(other topology.NodeID) bool { return r.talk(id, other) })
}

func (r *remains) hasMajority() bool { return len(r.possibleOwners()) > 0 }

// possibleOwners returns the nodes in the regions that can talk to a majority.
// No site has one by itself, so that also puts each record in two sites.
func (r *remains) possibleOwners() []topology.NodeID {
	var owners []topology.NodeID
	for _, candidate := range r.voters {
		votes := 0
		for _, voter := range r.voters {
			if r.counts(voter) && r.talk(candidate, voter) {
				votes++
			}
		}
		if candidate.Site().IsRegion() && r.counts(candidate) && votes > len(r.voters)/2 {
			owners = append(owners, candidate)
		}
	}
	return owners
}

func (r *remains) counts(id topology.NodeID) bool {
	return r.runs(id) && !slices.Contains(r.rebooted, id)
}

func (r *remains) runs(id topology.NodeID) bool {
	return !slices.ContainsFunc(r.losses, func(f lastingFault) bool { return f.hitsNode(id) })
}

func (r *remains) talk(a, b topology.NodeID) bool { return r.path(a, b) && r.path(b, a) }

// path allows one node between the two. That may be either of them, which is the direct link.
func (r *remains) path(from, to topology.NodeID) bool {
	return slices.ContainsFunc(r.voters, func(via topology.NodeID) bool { return r.link(from, via) && r.link(via, to) })
}

func (r *remains) link(from, to topology.NodeID) bool {
	return r.runs(from) && r.runs(to) && !slices.ContainsFunc(r.losses, func(f lastingFault) bool { return f.hitsLink(from, to) })
}
