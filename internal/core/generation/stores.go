package generation

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// A region's store may hold entries that no remaining disk does. To a salvage it is one more tail, as a witness's log
// is, and all of it is committed. A store that fails never stops a salvage: the operator is told, before agreeing.

// store is a region's archive, as some node can read it.
type store struct {
	id   topology.NodeID // See topology.StoreOf.
	via  topology.NodeID
	ends []shard.Place
}

// Unread says why a store, or the end of some log in it, is no part of a plan.
type Unread struct {
	Store topology.NodeID
	Why   string
}

// findStores asks one node of each region for each store, beginning with the store's own.
func (c *Command) findStores(g topology.Generation) {
	for _, region := range []topology.Site{topology.North, topology.South} {
		id, trouble := topology.StoreOf(region), error(nil)
		for _, from := range []topology.Site{region, region.Other()} {
			i := slices.IndexFunc(c.stopped, func(a answer) bool { return a.node.Site() == from })
			if i < 0 {
				continue
			}
			reply, err := c.call(c.stopped[i].node, Request{Step: Inspect, Store: region, Generation: g})
			if err != nil {
				trouble = cmp.Or(trouble, err)
				continue
			}
			if trouble = nil; len(reply.Stored) == len(c.stopped[i].Holdings) {
				c.stores = append(c.stores, store{id, c.stopped[i].node, reply.Stored})
			}
			break
		}
		c.noteUnread(id, trouble)
	}
}

// noteUnread keeps the first reason for each store.
func (c *Command) noteUnread(id topology.NodeID, why error) {
	if why != nil && !slices.ContainsFunc(c.unread, func(u Unread) bool { return u.Store == id }) {
		c.unread = append(c.unread, Unread{id, why.Error()})
	}
}

// storedTails returns what the stores have of a shard, beyond all that a full replica knows to be committed.
func (c *Command) storedTails(id topology.ShardID, slot int, disks []held) (tails []held) {
	full := slices.DeleteFunc(slices.Clone(disks), held.isTail)
	if len(full) == 0 {
		return nil
	}
	base := slices.MaxFunc(full, func(a, b held) int { return cmp.Compare(a.Committed.Index, b.Committed.Index) }).Committed
	for _, s := range c.stores {
		end := s.ends[slot]
		if end.Index <= base.Index || len(tails) > 0 && end.Index <= tails[0].End.Index {
			continue
		}
		h := held{node: s.id, Holding: shard.Holding{Epoch: end.Epoch, Base: base, End: base, Floor: end.Point, Epochs: []shard.Point{base.Point}}}
		c.noteUnread(s.id, c.read(s.id, id, base.Index+1, end.Index, h.extend))
		h.Committed = h.End
		tails = append(tails, h)
	}
	return tails
}

// extend takes entries for as long as they continue the log's chain.
func (h *held) extend(entries []shard.Entry) error {
	for _, e := range entries {
		if !e.Follows(h.End.Hash) {
			return fmt.Errorf("its entry %d is of another ledger than the disks hold", e.Index)
		}
		if e.Epoch != h.End.Epoch {
			h.Epochs = append(h.Epochs, e.Point)
		}
		h.End = e.Place()
	}
	return nil
}

// judgeWithStores leaves the stores out if they contradict a disk. The operator chooses between ledgers by naming nodes, and has named none for that.
func (c *Command) judgeWithStores(id topology.ShardID, rank []topology.NodeID, disks, tails []held) (verdict, error) {
	v, err := c.judgeReadable(id, rank, slices.Concat(disks, tails))
	if err == nil {
		err = c.checkClaims(v)
	}
	if _, conflict := errors.AsType[*ConflictError](err); !conflict || len(tails) == 0 {
		return v, err
	}
	for _, h := range tails {
		c.noteUnread(h.node, fmt.Errorf("the stores and the disks hold different ledgers of shard %v", id))
	}
	return c.judgeWithStores(id, rank, disks, nil)
}
