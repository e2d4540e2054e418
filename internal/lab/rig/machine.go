package rig

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// Nodes get cores of their own only if each can have leastOwnCores, with leastRest
// left over. On a smaller computer a busy process must borrow what the others leave.
const leastOwnCores, leastRest = 4, 8

// machine shares this computer out, to make the nodes behave as separate ones would.
//
// A node that took all of it for its own would collect garbage on every core at
// once. And a kernel likes to run a woken thread where its waker ran, so the relay
// would keep interrupting the very nodes whose frames it carries.
type machine struct {
	cores   []int // Empty where processes cannot be tied to cores.
	threads int   // For each node.

	own  map[topology.NodeID][]int // The full nodes', if there is room for that.
	rest []int                     // For the relay and every other node.
}

// divide shares out cores, of which no more than budget may be busy at once.
func divide(cores []int, budget int, founders []topology.NodeID) machine {
	m := machine{cores: cores, threads: max(2, budget/len(founders)), own: map[topology.NodeID][]int{}, rest: cores}
	full := slices.DeleteFunc(slices.Clone(founders), func(n topology.NodeID) bool { return !n.Site().IsRegion() })
	if m.threads < leastOwnCores || len(full)*m.threads+leastRest > len(cores) {
		return m
	}
	for _, n := range full {
		m.own[n], m.rest = m.rest[:m.threads], m.rest[m.threads:]
	}
	return m
}

func (m machine) coresOf(n topology.NodeID) []int {
	if cores, ok := m.own[n]; ok {
		return cores
	}
	return m.rest
}

func (m machine) divided() bool { return len(m.own) > 0 }
