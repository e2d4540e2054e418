package node

import (
	"sync/atomic"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// replica is this node's part in a shard. Only the loop may call the Shard, or
// the helper to which it has lent the replica.
type replica struct {
	*shard.Shard
	effects shard.Effects
	dirty   bool
	awake   bool // A dormant replica is not ticked.
	backlog

	urgent, queue callQueue // The inbox's.

	// What other goroutines may know of it.
	post   atomic.Uint64
	room   atomic.Int64
	status atomic.Pointer[shard.Status]
}

// publishPost and publishStatus show a dormant replica as none at all.
func (r *replica) publishPost() {
	var p post
	if r.awake {
		p.role, p.epoch = r.Role()
	}
	r.post.Store(p.pack())
}

func (r *replica) publishStatus() {
	if r.awake {
		r.status.Store(new(r.Status()))
	} else {
		r.status.Store(nil)
	}
}

// openReplicas starts a replica of every shard. Those that the node does not keep
// lie dormant, and cost next to nothing. So moving a shard is wholly its owner's
// affair: wherever it sends a message, a replica is there to take it.
func (n *Node) openReplicas() error {
	for slot, id := range n.shards {
		r, err := n.openReplica(id, n.founding().Replicas(id))
		if err != nil {
			return err
		}
		r.Steer(n.roster.Load().ranks[slot])
		r.awake = r.Needed(n.now(), false)
		r.publishStatus()
		n.replicas = append(n.replicas, r)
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
	return r, nil
}

// slot returns the place in n.shards of one of the cluster's shards.
func (n *Node) slot(id topology.ShardID) int {
	return int(id.Home()-topology.North)*n.Config.Shards + id.Number()
}

// replicaOf returns nil unless the cluster has the shard.
func (n *Node) replicaOf(id topology.ShardID) *replica {
	if !id.Home().IsRegion() || id.Number() >= n.Config.Shards {
		return nil
	}
	return n.replicas[n.slot(id)]
}
