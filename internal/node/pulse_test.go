package node

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/transport/peer"
)

var north1 = topology.Node(topology.North, 1)

// lonelyNode has no disk, no mesh and no goroutines.
func lonelyNode(started time.Time) *Node {
	n := &Node{Options: Options{Self: north1}, started: started}
	n.loop.Node = n
	n.neighbors.init(n)
	return n
}

func TestLateFrameDoesNotMakeADiskLookOld(t *testing.T) {
	ns := &lonelyNode(time.Now()).neighbors
	ns.heard(peer.Sender{Node: north1, Boot: 1, Mark: 10})
	ns.heard(peer.Sender{Node: north1, Boot: 3, Mark: 15})
	ns.heard(peer.Sender{Node: north1, Boot: 1, Mark: 10})
	ns.heard(peer.Sender{Node: north1, Boot: 3, Mark: 16})
	if mark := ns.all()[north1].earlier.mark; mark != 10 {
		t.Errorf("the first boot is said to have reached mark %d", mark)
	}
}

func TestStuckLoopGivesNoPulse(t *testing.T) {
	w := watcher{Node: lonelyNode(time.Now().Add(-2 * stuckAfter))}
	w.pulse()
	if w.neighbors.all()[north1].pulse != nil {
		t.Error("a loop that has never ticked still draws calls")
	}
}

func TestCallsAvoidANodeThatDoesNotHearThisOne(t *testing.T) {
	n, south1 := lonelyNode(time.Now()), topology.Node(topology.South, 1)
	n.shards = []topology.ShardID{topology.Shard(topology.South, 0)}
	n.roster.Store(&roster{Registry: new(registry.Registry), ranks: [][]topology.NodeID{{south1}}})
	n.router.init(n)
	n.neighbors.meet(south1)
	for deaf, want := range map[bool]topology.NodeID{false: south1, true: 0} {
		n.neighbors.all()[south1].pulse = &pulse{posts: []post{{role: shard.Owning, epoch: 1}}, deaf: deaf}
		if n.replan(); n.router.plan.Load().routes[0].writes != want {
			t.Errorf("deaf %v: writes go to %v", deaf, n.router.plan.Load().routes[0].writes)
		}
	}
}

func TestARevocationDoesNotWaitForTheDisk(t *testing.T) {
	n := lonelyNode(time.Now())
	n.Config = &config.Config{Cluster: "c"}
	n.roster.Store(&roster{Registry: &registry.Registry{Cluster: "c"}})
	for _, position := range []uint64{7, 5} {
		n.receiveRegistry((&registry.Registry{Cluster: "c", Stamp: registry.Stamp{Position: position}}).Encode())
		if r, _ := n.Registry(); r.Position != 7 {
			t.Errorf("after hearing of position %d, tokens are as of %d", position, r.Position)
		}
	}
}
