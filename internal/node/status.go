package node

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/shard"
	"github.com/kestrel-odds/homeward/internal/topology"
)

// Status is one node's view of itself and of the cluster.
type Status struct {
	Node topology.NodeID
	// Ready means that the node's replicas are vouched for and that it knows
	// an owner for every shard.
	Ready    bool
	Routes   []Route        // One for every shard of the cluster.
	Replicas []shard.Status // This node's own. At the witness, this is the table of grants.
	Peers    []Peer
	Disk     Disk
}

// Route says where a shard is.
type Route struct {
	Shard topology.ShardID
	Epoch topology.Epoch
	Owner topology.NodeID // Zero if this node hears none.
	// Entrances holds, for each region that has one, the node to which a
	// client in that region had best send the shard's requests.
	Entrances []topology.NodeID
}

// Peer is another node, as heard from here.
type Peer struct {
	Node   topology.NodeID
	Heard  bool          // It is being heard now.
	Silent time.Duration // Since it was last heard, or since this node started.
}

// Disk describes a node's storage.
type Disk struct {
	Incarnation topology.Incarnation
	Mark        topology.Mark
	Found       string // How it was found at boot: intact, empty, damaged or old.
	LogBytes    int64  // The entries that it keeps.
	BudgetBytes int64  // The most that a witness may keep. Zero in a region.
}
