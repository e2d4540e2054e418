package backup

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// defaultTrailSteps is shared evenly by the shards. It takes 100 MB, and covers some seconds of the peak.
const defaultTrailSteps = 1 << 21

// frontier says where a prefix of each shard's log ends.
type frontier map[topology.ShardID]place

type place struct {
	index  uint64
	serial uint64 // How many money records there are up to there.
	// epoch is that of whatever is known to come next. The prefix has all that the log will ever have of earlier ones.
	epoch topology.Epoch
}

// meets reports whether a longer prefix would have no more of what an entry needs. That is not to say that this one has it:
// a salvage may have given it up, and then reconciled the transfer. To wait for it would trim every backup back to the salvage.
func (f frontier) meets(need schema.Stamp) bool {
	end := f[need.Shard]
	return need.Serial <= end.serial || need.Epoch < end.epoch
}

func newTrails(shardsPerHome, steps int) (trails []*trail) {
	for _, id := range topology.Shards(shardsPerHome) {
		trails = append(trails, &trail{shard: id, maxSteps: steps / (2 * shardsPerHome), newest: stamps{}, older: stamps{}})
	}
	return trails
}

// trimAll goes round until nothing changes, since what one shard gives up another may have needed.
func trimAll(trails []*trail) frontier {
	c := frontier{}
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
	newest   stamps
	older    stamps
}

// step is a batch that needs more of some shard than any batch before it did.
type step struct {
	before place
	need   schema.Stamp
}

// stamps holds the furthest stamp in each shard.
type stamps map[topology.ShardID]schema.Stamp

// raise reports whether m is further than any before it.
func (ms stamps) raise(m schema.Stamp) bool {
	if !ms[m.Shard].Before(m) {
		return false
	}
	ms[m.Shard] = m
	return true
}

// add takes the next entry. The trail stops short of the first that needs more than bound has, unless that is nil.
func (t *trail) add(e shardlog.Entry, bound frontier) error {
	if t.stopped {
		return nil
	}
	t.forget()
	t.end.epoch = e.Epoch
	if len(e.Batch()) == 0 {
		t.end.index++
		return nil
	}
	moneyRecords, err := ledger.ScanNeeds(e.Epoch, e.Batch(), func(need schema.Stamp) {
		if t.newest.raise(need) {
			t.steps = append(t.steps, step{before: t.end, need: need})
			t.stopped = t.stopped || bound != nil && !bound.meets(need)
		}
	})
	if err != nil {
		return damaged("shard %v: %v", t.shard, err)
	}
	if !t.stopped {
		t.end.index++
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
func (t *trail) trim(c frontier) bool {
	unmet := slices.IndexFunc(t.steps, func(s step) bool { return !c.meets(s.need) })
	if unmet < 0 {
		return false
	}
	t.end = t.steps[unmet].before
	t.steps = slices.DeleteFunc(t.steps, func(s step) bool { return s.before.index >= t.end.index })
	return true
}

func (t *trail) olderNeedsMet(c frontier) bool {
	for _, need := range t.older {
		if !c.meets(need) {
			return false
		}
	}
	return true
}
