package sim

import (
	"context"
	"maps"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/storage/copies"
)

// openCopies gives a salvage the volumes that rebuilding replicas have copied.
func (r *run) openCopies(found generation.Remains) (_ generation.Copies, err error) {
	if r.logsOnly {
		found.Rebuilding = nil
	}
	j := &judgedCopies{run: r, rebuilding: found.Rebuilding, unreadable: map[topology.NodeID]bool{}}
	j.Copies, err = copies.ForSalvage(context.Background(), found, nil, nil, j.call)
	return j, err
}

// judgedCopies is the referee of what a salvage makes of those volumes.
type judgedCopies struct {
	generation.Copies
	run        *run
	rebuilding map[topology.NodeID][]topology.ShardID
	unreadable map[topology.NodeID]bool // Its disk had rotted, or a call to it failed.
}

func (j *judgedCopies) call(id topology.NodeID, req generation.Request) (generation.Reply, error) {
	wasRotten := j.run.node(id).disk.rotten
	reply, err := j.run.call(id, req)
	j.unreadable[id] = j.unreadable[id] || err != nil || wasRotten || j.run.node(id).disk.rotten
	return reply, err
}

// Check requires that every sound run of volumes from a log's start is kept, and that nothing is refused unless some
// cannot be read, or follow stubs. The operator then gives up whatever is named.
func (j *judgedCopies) Check(plan *generation.Plan) error {
	r, mayRefuse := j.run, false
	for _, id := range slices.Sorted(maps.Keys(j.rebuilding)) {
		for _, shard := range j.rebuilding[id] {
			log, end := r.stopped[id].logs[r.slot(shard)], plan.Shards[r.slot(shard)].End
			if j.unreadable[id] || log.hasStubs {
				mayRefuse = true
			} else if end.Index < log.copied {
				r.fail(salvageKeeps, "the plan ends %v at %v, and %v has copied its volumes up to entry %d", shard, end.Point, id, log.copied)
			}
		}
	}
	if r.refusal = j.Copies.Check(plan); r.refusal != nil && mayRefuse {
		r.logf("an operator goes on, although %v", r.refusal)
	} else if r.refusal != nil {
		r.fail(salvageKeeps, "every copied volume is sound, and yet %v", r.refusal)
	}
	return nil
}
