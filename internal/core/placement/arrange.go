package placement

import (
	"cmp"
	"maps"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// Step is a founder's leaving, or an active node's joining.
type Step struct {
	Node  topology.NodeID
	Joins bool
}

// Arrange returns the voters of each shard, best owner first, for a cluster that
// was founded as l and now has the active nodes. An emptied region keeps its
// copies, but ranks after the other.
//
// Moving a replica means copying its whole history, so Arrange starts from the founding layout
// and changes as little as it can: a new node takes its share, and nothing else moves. For that it needs
// the steps by which the cluster came to have those nodes, in order. Any that are not given came first.
//
// A node that joined and is not active has left no step. So if the new node is drained again, each
// replica returns to the node that still has most of its log.
func (l Layout) Arrange(shards []topology.ShardID, active []topology.NodeID, emptied topology.Site, steps ...Step) [][]topology.NodeID {
	table := make([][]topology.NodeID, len(shards))
	var slots []slot
	for i, id := range shards {
		table[i] = l.Replicas(id)
		for rank := range table[i] {
			slots = append(slots, slot{table[i], role{id.Home(), rank}})
		}
	}
	for _, step := range slices.Backward(steps) {
		active = Step{step.Node, !step.Joins}.from(active)
	}
	active = slices.Sorted(slices.Values(active))
	for _, n := range active {
		if !slices.Contains(l.Nodes, n) {
			rebalance(n, inSite(slots, n.Site()))
		}
	}
	refill(active, slots)
	for _, step := range steps {
		site := inSite(slots, step.Node.Site())
		if active = step.from(active); step.Joins {
			rebalance(step.Node, site)
		}
		refill(active, site)
	}
	for i, id := range shards {
		if id.Home() == emptied {
			table[i] = slices.Concat(table[i][l.Copies:2*l.Copies], table[i][:l.Copies], table[i][2*l.Copies:])
		}
	}
	return table
}

// from returns the nodes that are active after the step, in order.
func (s Step) from(active []topology.NodeID) []topology.NodeID {
	active = slices.DeleteFunc(slices.Clone(active), func(n topology.NodeID) bool { return n == s.Node })
	if s.Joins {
		active = append(active, s.Node)
	}
	slices.Sort(active)
	return active
}

// slot is one position in one shard's list of voters.
type slot struct {
	voters []topology.NodeID
	role
}

// role groups the slots that cost the same: for example, those that own North's shards. Owning
// is more work than following.
type role struct {
	home topology.Site
	rank int
}

func (s slot) holder() topology.NodeID { return s.voters[s.rank] }

func inSite(slots []slot, site topology.Site) []slot {
	return filter(slots, func(s slot) bool { return s.holder().Site() == site })
}

func withRole(slots []slot, r role) []slot {
	return filter(slots, func(s slot) bool { return s.role == r })
}

func filter(slots []slot, keep func(slot) bool) []slot {
	return slices.DeleteFunc(slices.Clone(slots), func(s slot) bool { return !keep(s) })
}

func loads(slots []slot) map[topology.NodeID]int {
	load := map[topology.NodeID]int{}
	for _, s := range slots {
		load[s.holder()]++
	}
	return load
}

// rebalance gives a new node its share of each role, and then evens out the totals.
func rebalance(newcomer topology.NodeID, slots []slot) {
	done := map[role]bool{}
	for _, s := range slots {
		if !done[s.role] {
			done[s.role] = true
			takeShare(newcomer, withRole(slots, s.role))
		}
	}
	takeShare(newcomer, slots)
}

// takeShare moves slots to a new node from whichever node has most, for as long as that makes
// the loads more even.
func takeShare(newcomer topology.NodeID, slots []slot) {
	load := loads(slots)
	holders := slices.Sorted(maps.Keys(load))
	offers := map[topology.NodeID][]int{} // Each holder's slots, in order.
	for i, s := range slots {
		offers[s.holder()] = append(offers[s.holder()], i)
	}
	for {
		var giver topology.NodeID
		for _, n := range holders {
			for len(offers[n]) > 0 && slices.Contains(slots[offers[n][0]].voters, newcomer) {
				offers[n] = offers[n][1:]
			}
			if len(offers[n]) == 0 || load[n] <= load[newcomer]+1 {
				continue
			}
			if giver == 0 || load[n] > load[giver] || load[n] == load[giver] && offers[n][0] < offers[giver][0] {
				giver = n
			}
		}
		if giver == 0 {
			return
		}
		s := slots[offers[giver][0]]
		s.voters[s.rank] = newcomer
		load[giver]--
		load[newcomer]++
	}
}

// refill moves each slot of an inactive node to the least loaded active one in the same site.
func refill(active []topology.NodeID, slots []slot) {
	inAll, inRoles := loads(slots), map[role]map[topology.NodeID]int{}
	for _, s := range slots {
		if slices.Contains(active, s.holder()) {
			continue
		}
		free := slices.DeleteFunc(slices.Clone(active), func(n topology.NodeID) bool {
			return n.Site() != s.holder().Site() || slices.Contains(s.voters, n)
		})
		if len(free) == 0 {
			continue // No node can take it. Keep the old one, since a site's voters never shrink.
		}
		if inRoles[s.role] == nil {
			inRoles[s.role] = loads(withRole(slots, s.role))
		}
		inRole := inRoles[s.role]
		heir := slices.MinFunc(free, func(a, b topology.NodeID) int {
			return cmp.Or(cmp.Compare(inRole[a], inRole[b]), cmp.Compare(inAll[a], inAll[b]))
		})
		s.voters[s.rank] = heir
		inRole[heir]++
		inAll[heir]++
	}
}
