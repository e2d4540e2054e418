package sim

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/registry"
)

// history is what the referee knows of one generation.
type history struct {
	world    *cluster
	referees []*referee         // One for each shard.
	registry *registry.Registry // The newest that any node has.
	registryKnowledge
}

func newHistory(c *cluster) *history {
	h := &history{world: c}
	for _, id := range c.shards {
		h.referees = append(h.referees, newReferee(h, id))
	}
	h.sawRegistry(registry.Founding(clusterName, c.founding.Nodes))
	return h
}

// refereeOf returns the referee of a market's shard.
func (h *history) refereeOf(market string) *referee {
	id, _ := topology.ShardOf(market, h.world.shardsPerRegion)
	return h.referees[h.world.slot(id)]
}

// join has a history's referees watch the machine.
func (n *machine) join(h *history) {
	n.history, n.replicas = h, nil
	for _, ref := range h.referees {
		r := newReplica(n, ref)
		n.replicas, ref.replicas = append(n.replicas, r), append(ref.replicas, r)
	}
}
