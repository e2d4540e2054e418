package placement

import (
	"cmp"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// Arrange returns the voters of each shard, best owner first, for a cluster that
// was founded as l and now has the active nodes. An emptied region keeps its
// copies, but ranks after the other.
//
// Moving a replica means copying its whole history, so the founding deal is
// adjusted rather than dealt again: a newcomer takes its share and nothing else
// moves. The result depends only on who is active. So when the newcomer goes,
// each replica returns to the node that still has most of its log.
func (l Layout) Arrange(shards []topology.ShardID, active []topology.NodeID, emptied topology.Site) [][]topology.NodeID {
	table := make([][]topology.NodeID, len(shards))
	var places []place
	for i, id := range shards {
		table[i] = l.Replicas(id)
		for rank := range table[i] {
			places = append(places, place{table[i], job{id.Home(), rank}})
		}
	}
	active = slices.Sorted(slices.Values(active))
	for _, n := range active {
		if !slices.Contains(l.Nodes, n) {
			welcome(n, inSite(places, n.Site()))
		}
	}
	for _, p := range places {
		if !slices.Contains(active, p.holder()) {
			p.refill(active, places)
		}
	}
	for i, id := range shards {
		if id.Home() == emptied {
			table[i] = slices.Concat(table[i][l.Copies:2*l.Copies], table[i][:l.Copies], table[i][2*l.Copies:])
		}
	}
	return table
}

// place is one voter of one shard.
type place struct {
	voters []topology.NodeID
	job
}

// job tells places apart by what they cost: owning is more work than following.
type job struct {
	home topology.Site
	rank int
}

func (p place) holder() topology.NodeID { return p.voters[p.rank] }

func inSite(places []place, site topology.Site) []place {
	return those(places, func(p place) bool { return p.holder().Site() == site })
}

func doing(places []place, j job) []place {
	return those(places, func(p place) bool { return p.job == j })
}

func those(places []place, keep func(place) bool) []place {
	return slices.DeleteFunc(slices.Clone(places), func(p place) bool { return !keep(p) })
}

func loads(places []place) map[topology.NodeID]int {
	load := map[topology.NodeID]int{}
	for _, p := range places {
		load[p.holder()]++
	}
	return load
}

// welcome gives a newcomer its share of each job, and then of what that leaves uneven.
func welcome(newcomer topology.NodeID, places []place) {
	done := map[job]bool{}
	for _, p := range places {
		if !done[p.job] {
			done[p.job] = true
			takeShare(newcomer, doing(places, p.job))
		}
	}
	takeShare(newcomer, places)
}

// takeShare takes places from whoever has most, for as long as that makes things more even.
func takeShare(newcomer topology.NodeID, places []place) {
	for load := loads(places); ; load[newcomer]++ {
		open := those(places, func(p place) bool {
			return load[p.holder()] > load[newcomer]+1 && !slices.Contains(p.voters, newcomer)
		})
		if len(open) == 0 {
			return
		}
		p := slices.MaxFunc(open, func(a, b place) int { return cmp.Compare(load[a.holder()], load[b.holder()]) })
		load[p.holder()]--
		p.voters[p.rank] = newcomer
	}
}

// refill gives a place to the neighbour of its holder that has least to do.
func (p place) refill(active []topology.NodeID, places []place) {
	free := slices.DeleteFunc(slices.Clone(active), func(n topology.NodeID) bool {
		return n.Site() != p.holder().Site() || slices.Contains(p.voters, n)
	})
	if len(free) == 0 {
		return // Voters never shrink.
	}
	ofJob, inAll := loads(doing(places, p.job)), loads(places)
	p.voters[p.rank] = slices.MinFunc(free, func(a, b topology.NodeID) int {
		return cmp.Or(cmp.Compare(ofJob[a], ofJob[b]), cmp.Compare(inAll[a], inAll[b]))
	})
}
