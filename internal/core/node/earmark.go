package node

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// A full disk must have room to stop every market and account, so its reserve grows with them. A full replica
// counts its own. A witness has no ledger, so owners tell it. They do so in health too,
// or a witness that is too small would show that only when a region died.

// fewMarkets in each shard fit into any reserve, and are not worth telling of.
const fewMarkets = 32

// marketCount is a shard's Books.Stoppable.
type marketCount struct {
	shard   topology.ShardID
	markets int
}

// toldCount is what a witness last heard of a shard's markets.
type toldCount struct {
	markets int
	until   lease.Instant
}

// liveMarkets counts the markets that this node's disk may have to record the stopping of.
func (n *Node) liveMarkets() (total int) {
	for _, r := range n.replicas {
		switch {
		case n.now.Mono < r.told.until:
			total += r.told.markets
		case r.awake:
			total += r.Books().Stoppable()
		}
	}
	return total
}

func (n *Node) tellWitnessesOfMarkets() {
	for _, r := range n.replicas {
		st := r.status
		if st == nil || st.Role != shard.Owning || r.Books().Stoppable() <= fewMarkets {
			continue
		}
		for _, voter := range st.Members.Voters {
			if voter.Site() == topology.Witness && n.roster.talksTo(voter) {
				n.out.Outbox.addMarketCount(voter, marketCount{r.ID(), r.Books().Stoppable()})
			}
		}
	}
}

func (n *Node) hearOfMarkets(counts []marketCount) {
	for _, c := range counts {
		if slot, ok := n.cfg.slot(c.shard); ok {
			n.replicas[slot].told = toldCount{c.markets, n.now.Mono.Add(marketCountLasts)}
		}
	}
}
