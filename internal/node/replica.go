package node

import (
	"slices"
	"sync/atomic"

	"github.com/kestrel-odds/homeward/internal/ledger"
	"github.com/kestrel-odds/homeward/internal/shard"
	"github.com/kestrel-odds/homeward/internal/topology"
)

// replica is a shard that this node keeps. Only the loop may call the Shard, or
// the helper to which it has lent the replica.
type replica struct {
	*shard.Shard
	effects shard.Effects
	dirty   bool
	backlog

	urgent, queue callQueue // The inbox's.

	// What other goroutines may know of it.
	post   atomic.Uint64
	room   atomic.Int64
	status atomic.Pointer[shard.Status]
}

func (r *replica) publishPost() {
	role, epoch := r.Role()
	r.post.Store(post{role, epoch}.pack())
}

// openReplicas starts the replicas that placement gives this node.
func (n *Node) openReplicas() error {
	n.replicas = make([]*replica, len(n.shards))
	for slot, id := range n.shards {
		founders := n.layout.Replicas(id)
		if !slices.Contains(founders, n.Self) {
			continue
		}
		r, err := n.openReplica(id, founders)
		if err != nil {
			return err
		}
		n.replicas[slot], n.loop.kept = r, append(n.loop.kept, r)
	}
	return nil
}

func (n *Node) openReplica(id topology.ShardID, founders []topology.NodeID) (_ *replica, err error) {
	stored, log := n.disk.Replica(id)
	var keys ledger.Index
	if n.indexes != nil {
		if keys, err = n.indexes.Shard(id, stored, log); err != nil {
			return nil, err
		}
	}
	r := new(replica)
	r.Shard, err = shard.New(shard.Config{
		Shard: id, Self: n.Self, Boot: n.boot, Incarnation: n.disk.Incarnation(), Founders: founders,
		Lease: n.Config.Lease, StandInAfter: n.Config.StandInAfter, Settle: settle, CatchUp: &n.loop.catchUp,
	}, stored, log, keys, n.now(), &r.effects)
	if err != nil {
		return nil, err
	}
	r.status.Store(new(r.Status()))
	return r, nil
}

// slot returns the place in n.shards of one of the cluster's shards.
func (n *Node) slot(id topology.ShardID) int {
	return int(id.Home()-topology.North)*n.Config.Shards + id.Number()
}

// replicaOf returns nil unless the node keeps the shard.
func (n *Node) replicaOf(id topology.ShardID) *replica {
	if !id.Home().IsRegion() || id.Number() >= n.Config.Shards {
		return nil
	}
	return n.replicas[n.slot(id)]
}
