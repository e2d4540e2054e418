package node

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/storage/index"
	"github.com/kestrel-odds/homeward/internal/storage/store"
)

// A node fills the holes in its log with copies from its peers. It asks until it has
// them, and a peer answers from its disk, whatever its role. Neither keeps any state
// about the exchange, and neither needs to trust the other's log: a copy is used
// only if its index and epoch are those of the hole.
const (
	healEvery = 100 * time.Millisecond
	// maxAskedHoles and maxCopyBytes bound one round of asking, and each answer.
	maxAskedHoles = 16
	maxCopyBytes  = 256 << 10
)

// healLog gives the disk what it cannot get by itself: copies of damaged entries,
// and leave to delete what a repair set aside.
func (n *Node) healLog() {
	var warnedAt time.Time
	for round := 0; n.pause(n.ctx, healEvery) == nil; round++ {
		n.askForCopies(round)
		if !n.othersHoldEveryShard() {
			continue
		}
		if _, err := n.disk.Reclaim(); err != nil && due(&warnedAt, time.Minute) {
			n.Log.Warn("cannot delete what a repair set aside", "error", err)
		}
	}
}

// scrubIndex is the thin loop around the index's steps. A restart costs the node its
// vote until it is vouched for, so it is a last resort, and never taken during an outage.
func (n *Node) scrubIndex() {
	for n.indexes != nil && n.pause(n.ctx, n.indexes.Scrub()) == nil {
		if n.indexes.NeedsRoom() && n.everyNodeIsSound() {
			n.stop(fmt.Errorf("the disk has no room to mend it while the node runs: %w", index.ErrDamaged))
		}
	}
}

func (n *Node) everyNodeIsSound() bool {
	return !slices.ContainsFunc(n.roster.Load().members, func(m Member) bool {
		p := n.neighbors.all()[m.ID].lastPulse()
		return p == nil || !p.verified
	})
}

// askForCopies asks one peer for each hole, and takes the peers and the holes in turn.
// Any node that is heard may have a copy, since a shard may have moved.
func (n *Node) askForCopies(round int) {
	holes := n.disk.Holes()
	if len(holes) == 0 {
		return
	}
	var peers []topology.NodeID
	for _, m := range n.roster.Load().members {
		if m.ID != n.Self && n.neighbors.all()[m.ID].lastPulse() != nil {
			peers = append(peers, m.ID)
		}
	}
	for i := 0; len(peers) > 0 && i < min(len(holes), maxAskedHoles); i++ {
		h := holes[(round/len(peers)*maxAskedHoles+i)%len(holes)]
		n.fetches.send(peers[round%len(peers)], itemHole, wire.Uint(wire.Uint(wire.Uint(nil, h.Shard), h.First), h.Last))
	}
}

func readHole(r *wire.Reader) store.Hole {
	return store.Hole{Shard: topology.ShardID(r.UintUpTo(1<<16 - 1)), First: r.Uint(), Last: r.Uint()}
}

// sendCopies answers in the background, if this node has the first of the entries.
func (n *Node) sendCopies(to topology.NodeID, h store.Hole) {
	n.fetches.inBackground(func() {
		stored, log := n.disk.Replica(h.Shard)
		if entries, err := log.Entries(h.First, min(h.Last, stored.Last)+1, maxCopyBytes); err == nil {
			n.fetches.send(to, itemCopies, appendCopies(nil, h.Shard, entries))
		}
	})
}

func appendCopies(b []byte, id topology.ShardID, entries []shard.Entry) []byte {
	b = wire.Uint(wire.Uint(b, id), len(entries))
	for _, e := range entries {
		b = wire.Bytes(wire.Uint(wire.Uint(b, e.Index), e.Epoch), e.Data)
	}
	return b
}

func readCopies(r *wire.Reader) (id topology.ShardID, entries []shard.Entry) {
	id = topology.ShardID(r.UintUpTo(1<<16 - 1))
	for range r.Count() {
		entries = append(entries, shard.Entry{Point: shard.Point{Index: r.Uint(), Epoch: topology.Epoch(r.Uint())}, Data: bytes.Clone(r.Bytes())})
	}
	return id, entries
}

// othersHoldEveryShard reports whether nothing that a repair set aside can be a last
// copy: each of this node's shards has an owner in a region, whose disk is verified.
func (n *Node) othersHoldEveryShard() bool {
	return !slices.ContainsFunc(n.replicaStatuses(), func(r shard.Status) bool {
		p := n.neighbors.all()[r.Owner].lastPulse()
		return !r.Owner.Site().IsRegion() || p == nil || !p.verified
	})
}
