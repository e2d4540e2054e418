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
	// Even steps keep each site's owners even. Others are from before protocol 14. They could give a newcomer several times its share,
	// and are kept only so that an upgrade moves nothing.
	Even bool
}

// Changes is what has been done to a cluster since its founding.
type Changes struct {
	Active []topology.NodeID
	// Steps are those by which the cluster came to have those nodes, in order. Any that are not given came first.
	Steps []Step
	// Even has the sites whose owners are to be even, although their last change may have left no step.
	Even    []topology.Site
	Pins    []Pin
	Emptied topology.Site // It keeps its copies, but ranks after the other region.
}

// Pin is an operator's choice of a shard's owner, among the nodes of its home. It has no effect while that node is not active.
type Pin struct {
	Shard topology.ShardID
	Node  topology.NodeID
}

// Arrange returns the voters of each shard, best owner first, for a cluster that was founded as l.
//
// Moving a replica means copying its whole history, so Arrange starts from the founding layout
// and changes as little as it can: a new node takes its share, and nothing else moves.
//
// A node that joined and is not active has left no step. So if the new node is drained again, each
// replica returns to the node that still has most of its log.
func (l Layout) Arrange(shards []topology.ShardID, c Changes) [][]topology.NodeID {
	active, steps := c.Active, c.Steps
	table := make([][]topology.NodeID, len(shards))
	var slots []slot
	for i, id := range shards {
		table[i] = l.Replicas(id)
		for rank := range table[i] {
			slots = append(slots, slot{table[i], role{id.Home(), rank}})
		}
	}
	for _, step := range slices.Backward(steps) {
		active = Step{Node: step.Node, Joins: !step.Joins}.from(active)
	}
	active = slices.Sorted(slices.Values(active))
	for _, n := range active {
		if !slices.Contains(l.Nodes, n) {
			l.rebalance(Step{Node: n}, inSite(slots, n.Site()))
		}
	}
	refill(active, slots)
	for _, step := range steps {
		site := inSite(slots, step.Node.Site())
		if active = step.from(active); step.Joins {
			l.rebalance(step, site)
		}
		if refill(active, site); step.Even {
			l.level(active, site)
		}
	}
	for _, site := range c.Even {
		l.level(active, inSite(slots, site))
	}
	for _, pin := range c.Pins {
		if i := slices.Index(shards, pin.Shard); i >= 0 && slices.Contains(active, pin.Node) {
			slot{table[i], role{pin.Shard.Home(), 0}}.give(pin.Node)
		}
	}
	for i, id := range shards {
		if id.Home() == c.Emptied {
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

// give has a node of the same site hold the slot. If that is a voter already, the two change places, and nothing need be copied.
func (s slot) give(to topology.NodeID) {
	if i := slices.Index(s.voters, to); i >= 0 {
		s.voters[i] = s.holder()
	}
	s.voters[s.rank] = to
}

// leads reports whether a role's holders own its shards: at home, or in the other region when home is lost.
func (l Layout) leads(r role) bool { return r.rank == 0 || r.rank == l.Copies }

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
func (l Layout) rebalance(step Step, slots []slot) {
	newcomer, always := step.Node, func(slot) bool { return true }
	inRoles := map[role]map[topology.NodeID]int{}
	for _, s := range slots {
		if inRoles[s.role] == nil {
			alike := withRole(slots, s.role)
			takeShare(newcomer, alike, always)
			inRoles[s.role] = loads(alike)
		}
	}
	if !step.Even {
		takeShare(newcomer, slots, always)
		return
	}
	// Followers' slots come first. A leading one is only worth moving to a node that has none of its kind, and so will be no busier.
	slots = slices.Concat(filter(slots, func(s slot) bool { return !l.leads(s.role) }), filter(slots, func(s slot) bool { return l.leads(s.role) }))
	takeShare(newcomer, slots, func(s slot) bool {
		held := func(other slot) bool { return other.role == s.role && other.holder() == newcomer }
		return !l.leads(s.role) || inRoles[s.role][newcomer] == 0 && !slices.ContainsFunc(slots, held)
	})
}

// level moves the leading slots of one site until no active node has two more of a kind than another has.
func (l Layout) level(active []topology.NodeID, slots []slot) {
	done := map[role]bool{}
	for _, s := range slots {
		if l.leads(s.role) && !done[s.role] {
			done[s.role] = true
			nodes := slices.DeleteFunc(slices.Clone(active), func(n topology.NodeID) bool { return n.Site() != s.holder().Site() })
			levelRole(nodes, withRole(slots, s.role))
		}
	}
}

func levelRole(nodes []topology.NodeID, slots []slot) {
	load := loads(slots)
	byLoad := func(a, b topology.NodeID) int { return cmp.Compare(load[a], load[b]) }
	for len(nodes) > 0 {
		giver, taker := slices.MaxFunc(nodes, byLoad), slices.MinFunc(nodes, byLoad)
		if load[giver] <= load[taker]+1 {
			return
		}
		i := slices.IndexFunc(slots, func(s slot) bool { return s.holder() == giver && slices.Contains(s.voters, taker) })
		if i < 0 { // It has a copy of none of them.
			i = slices.IndexFunc(slots, func(s slot) bool { return s.holder() == giver })
		}
		slots[i].give(taker)
		load[giver]--
		load[taker]++
	}
}

// takeShare moves slots to a new node from whichever node has most, for as long as that makes
// the loads more even. It passes over those for which mayTake is false, which must then stay so.
func takeShare(newcomer topology.NodeID, slots []slot, mayTake func(slot) bool) {
	load := loads(slots)
	holders := slices.Sorted(maps.Keys(load))
	offers := map[topology.NodeID][]int{} // Each holder's slots, in order.
	for i, s := range slots {
		offers[s.holder()] = append(offers[s.holder()], i)
	}
	barred := func(s slot) bool { return slices.Contains(s.voters, newcomer) || !mayTake(s) }
	for {
		var giver topology.NodeID
		for _, n := range holders {
			for len(offers[n]) > 0 && barred(slots[offers[n][0]]) {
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
