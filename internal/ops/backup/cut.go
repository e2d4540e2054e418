package backup

import (
	"cmp"
	"context"
	"slices"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/server/feed"
)

// A cut is a prefix of every shard's log. It is closed if it holds all that its batches depend
// on: no bet without its debit, no credit without its payout, no refund without its rejection.
//
// A backup is seldom closed, because it reads each shard at a different moment. But a record depends
// only on what was released before it was decided, so all that was released before any one moment is
// closed. The largest closed cut therefore has all that was acknowledged before the backup began.
type cut map[topology.ShardID]place

// place is where a cut ends in one shard's log.
type place struct {
	batches uint64
	serial  uint64 // How many money records those hold.
	// epoch is that of whatever comes next. So the cut has all that the log will ever have of earlier
	// epochs, which is what meets a need for records that a recovery gave up.
	epoch topology.Epoch
}

func (c cut) meets(need ledger.Mark) bool {
	end := c[need.Shard]
	return need.Within(end.epoch, end.serial)
}

// closedCut returns the largest closed cut of a backup. One reading is enough unless that
// lies further back than a trail remembers. Each further reading starts from the last one's cut.
func (f Folder) closedCut(ctx context.Context, m *Manifest, end feed.Cursor) (cut, error) {
	var bound cut
	for {
		trails, err := f.readTrails(ctx, m, end, bound)
		if err != nil {
			return nil, err
		}
		bound = trimAll(trails)
		if !slices.ContainsFunc(trails, func(t *trail) bool { return !t.olderNeedsMet(bound) }) {
			return bound, nil
		}
	}
}

// readTrails follows each shard up to its first batch that needs more than bound has, or with no bound to its end.
func (f Folder) readTrails(ctx context.Context, m *Manifest, end feed.Cursor, bound cut) ([]*trail, error) {
	var trails []*trail
	for _, id := range topology.Shards(end.ShardsPerHome()) {
		trails = append(trails, &trail{shard: id, maxSteps: f.trailSteps, newest: marks{}, older: marks{}})
	}
	err := f.eachBatch(ctx, m, func(b *pb.LogBatch) error {
		if err := checkSlot(b, len(trails)); err != nil {
			return err
		}
		return trails[b.Shard].add(topology.Epoch(b.Epoch), b.Records, bound)
	})
	for slot, t := range trails {
		if !t.stopped {
			// The cursor also knows of epochs in which the shard has yet to decide anything.
			t.end.epoch = end.Points[slot].Epoch
		}
	}
	return trails, err
}

// trimAll goes round until nothing changes, since what one shard gives up another may have needed.
func trimAll(trails []*trail) cut {
	c := cut{}
	for _, t := range trails {
		c[t.shard] = t.end
	}
	for trimmed := true; trimmed; {
		trimmed = false
		for _, t := range trails {
			if t.trim(c) {
				c[t.shard] = t.end
				trimmed = true
			}
		}
	}
	return c
}

// trail is what one shard's batches need of the others, in bounded memory: the recent
// needs one by one, and of the older ones only the furthest in each shard.
type trail struct {
	shard    topology.ShardID
	end      place
	stopped  bool
	steps    []step
	maxSteps int
	newest   marks
	older    marks
}

// step is a batch that needs more of some shard than any batch before it did.
type step struct {
	before place
	need   ledger.Mark
}

// marks holds the furthest mark in each shard.
type marks map[topology.ShardID]ledger.Mark

// raise reports whether m is further than any before it.
func (ms marks) raise(m ledger.Mark) bool {
	old := ms[m.Shard]
	if cmp.Or(cmp.Compare(m.Epoch, old.Epoch), cmp.Compare(m.Serial, old.Serial)) <= 0 {
		return false
	}
	ms[m.Shard] = m
	return true
}

func (t *trail) add(epoch topology.Epoch, batch []byte, bound cut) error {
	if t.stopped {
		return nil
	}
	t.forget()
	t.end.epoch = epoch
	moneyRecords, err := ledger.ScanNeeds(epoch, batch, func(need ledger.Mark) {
		if t.newest.raise(need) {
			t.steps = append(t.steps, step{before: t.end, need: need})
			t.stopped = t.stopped || bound != nil && !bound.meets(need)
		}
	})
	if err != nil {
		return damaged("shard %v: %v", t.shard, err)
	}
	if !t.stopped {
		t.end.batches++
		t.end.serial += moneyRecords
	}
	return nil
}

// forget folds the older half of a full trail.
func (t *trail) forget() {
	if len(t.steps) < t.maxSteps {
		return
	}
	half := (len(t.steps) + 1) / 2
	for _, s := range t.steps[:half] {
		t.older.raise(s.need)
	}
	t.steps = slices.Delete(t.steps, 0, half)
}

// trim gives up the first batch whose need c does not meet, and all after it. It reports whether there was one.
func (t *trail) trim(c cut) bool {
	unmet := slices.IndexFunc(t.steps, func(s step) bool { return !c.meets(s.need) })
	if unmet < 0 {
		return false
	}
	t.end = t.steps[unmet].before
	t.steps = slices.DeleteFunc(t.steps, func(s step) bool { return s.before.batches >= t.end.batches })
	return true
}

func (t *trail) olderNeedsMet(c cut) bool {
	for _, need := range t.older {
		if !c.meets(need) {
			return false
		}
	}
	return true
}
