package backup

import (
	"context"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Cut is a prefix of every shard's log that is closed: it holds all that its entries depend on. So it
// has no bet without its debit, no credit without its payout, and no settled debit without its bet.
//
// A copy is seldom closed, because it reads each shard at a different moment. But a record depends
// only on what was released before it was decided, so all that was released before any one moment is
// closed. The largest closed cut therefore has all that was acknowledged before a backup began.
type Cut struct {
	*ledgerCopy
	// LeftOut counts the entries of the logs that the copy has beyond it.
	LeftOut uint64
}

// CutOf checks a backup or a store as a restore would, and returns its largest closed cut.
func CutOf(ctx context.Context, from Source) (*Cut, error) {
	c, err := from.open(ctx)
	if err != nil {
		return nil, err
	}
	t, err := c.verify(ctx, nil, nil)
	if err != nil {
		return nil, err
	}
	return c.largestCut(ctx, t)
}

// ShardsPerHome returns the number that the cluster was made with.
func (c *Cut) ShardsPerHome() int { return c.shardsPerHome }

// EachBatch visits each shard's batches in order, and different shards' side by side.
func (c *Cut) EachBatch(ctx context.Context, visit func(topology.ShardID, topology.Epoch, []byte) error) error {
	ids := topology.Shards(c.shardsPerHome)
	return c.eachEntry(ctx, func(slot int, e shardlog.Entry) error {
		if len(e.Batch()) == 0 {
			return nil
		}
		return visit(ids[slot], e.Epoch, e.Batch())
	})
}

// restorable returns as much of a verified copy as a restore takes, and the tally of that.
//
// A store is taken whole. Its shards are copied by different nodes, and one that lags would pull every
// other back with it. The restored cluster reconciles the transfers that it has one half of.
func (c *ledgerCopy) restorable(ctx context.Context, whole *tally) (*ledgerCopy, *tally, error) {
	if c.joined != nil {
		return c, whole, nil
	}
	cut, err := c.largestCut(ctx, whole)
	if err != nil || cut.LeftOut == 0 {
		return c, whole, err
	}
	t, err := cut.verify(ctx, nil, nil)
	return cut.ledgerCopy, t, err
}

// largestCut needs no reading but the tally's, unless the cut lies further back than a trail remembers.
// Each further reading stops where the last one's cut did.
func (c *ledgerCopy) largestCut(ctx context.Context, whole *tally) (*Cut, error) {
	trails := whole.trails
	ends := trimAll(trails)
	for slices.ContainsFunc(trails, func(t *trail) bool { return !t.olderNeedsMet(ends) }) {
		trails = newTrails(c.shardsPerHome, c.trailSteps)
		if err := c.eachEntry(ctx, func(slot int, e shardlog.Entry) error { return trails[slot].add(e, ends) }); err != nil {
			return nil, err
		}
		ends = trimAll(trails)
	}
	cut := &Cut{ledgerCopy: new(*c)}
	for slot, t := range trails {
		cut.LeftOut += whole.shards[slot].end.Index - t.end.index
	}
	cut.ends, cut.leftOut = nil, cut.LeftOut
	cut.eachEntry = func(ctx context.Context, visit visitor) error {
		return c.eachEntry(ctx, func(slot int, e shardlog.Entry) error {
			if e.Index > trails[slot].end.index {
				return nil
			}
			return visit(slot, e)
		})
	}
	return cut, nil
}
