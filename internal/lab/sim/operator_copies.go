package sim

import (
	"context"

	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/storage/copies"
)

// openCopies gives a salvage the volumes that rebuilding replicas have copied.
func (r *run) openCopies(found generation.Remains) (generation.Copies, error) {
	if r.logsOnly {
		found.Rebuilding = nil
	}
	all, err := copies.ForSalvage(context.Background(), found, nil, nil, r.call)
	return givingUp{all, r}, err
}

// givingUp is for an operator who names whatever a salvage says that it cannot keep.
type givingUp struct {
	generation.Copies
	run *run
}

func (g givingUp) Check(plan *generation.Plan) error {
	if err := g.Copies.Check(plan); err != nil {
		g.run.logf("an operator goes on, although %v", err)
	}
	return nil
}
