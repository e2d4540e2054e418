package operate

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/storage/archive"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// roundOfArchive is a node's rest between two rounds, and some time for the round itself.
const roundOfArchive = archive.Interval + 5*time.Second

// ErrUnlisted is a Patch's error for evicted entries that may or may not be lost.
var ErrUnlisted = errors.New("a store cannot be listed, so nobody can tell whether it has lost volumes: see homeward status")

// Mend offers a backup's or a store's entries to every node that answers, and returns what became of each hole.
func (o Operator) Mend(ctx context.Context, from *generation.Lender) ([]generation.Patch, error) {
	s, err := o.Take(ctx)
	if err != nil {
		return nil, err
	}
	return newRun(ctx, o, nil, s.Answering()).mend(from, s.MissesVolumes())
}

func (r *run) mend(from *generation.Lender, missesVolumes bool) ([]generation.Patch, error) {
	patches, err := holesOf(r, from)
	// Volumes that have rotted in a store are still listed. A node makes holes of only a few in each round, and can check no copy of one whose neighbour is lost too.
	for lost := missesVolumes; lost && err == nil; {
		before := patches
		if err = pause.For(r.ctx, roundOfArchive); err == nil {
			patches, err = holesOf(r, from)
		}
		lost = !reflect.DeepEqual(patches, before)
	}
	if err != nil {
		return nil, err
	}
	for i := range patches {
		if p := &patches[i]; from.Locate != nil && p.Err == nil {
			var reply generation.Reply
			if reply, p.Err = r.call(p.Node, generation.Request{Step: generation.Flank, Shard: p.Shard, First: p.First, Last: p.Last}); p.Err == nil {
				from.Locate(p.Hole, reply.Flanks)
			}
		}
	}
	generation.Mend(patches, from.Read, r.call)
	return patches, nil
}

// DescribePatch says what became of a hole.
func DescribePatch(p generation.Patch) string {
	outcome := "mended"
	if errors.Is(p.Err, ErrUnlisted) {
		outcome = "not checked"
	} else if p.Err != nil {
		outcome = "not mended: " + p.Err.Error()
	}
	return fmt.Sprintf("%v, entries %d to %d of %v: %s", p.Node, p.First, p.Last, p.Shard, outcome)
}

// seek has every node of the regions look for its evicted volumes now. By itself a node may not miss one for minutes.
func (r *run) seek(makeHoles bool) ([]generation.Sighting, error) {
	sightings := make([]generation.Sighting, len(r.Nodes))
	var asking errgroup.Group
	for i, id := range r.Nodes {
		n := r.nodes[id]
		if id.Site().IsRegion() && n.Generation != "" && !slices.Contains(r.Without, id) {
			asking.Go(func() error {
				reply, err := r.call(id, generation.Request{Step: generation.Seek, MakeHoles: makeHoles})
				if sightings[i] = reply.Sighting; err != nil {
					return fmt.Errorf("%v: %w", id, err)
				}
				return nil
			})
		}
	}
	return sightings, asking.Wait()
}

// AwaitMended follows a Mend that filled every hole. It fails if a volume is still lost, of which no node had made one.
func (o Operator) AwaitMended(ctx context.Context) error {
	s, err := o.Await(ctx, 3*roundOfArchive, func(s *survey.Survey) bool { return s.ShardsWithLostVolumes() == 0 })
	if err == nil && s.ShardsWithLostVolumes() > 0 {
		return errors.New("some evicted volumes are still in no store: homeward status says why")
	}
	return err
}

// holesOf also returns, as failed, the entries of which no node can tell whether a store has them.
func holesOf(r *run, from *generation.Lender) (patches []generation.Patch, _ error) {
	holes := make([][]generation.Hole, len(r.Nodes))
	for i, id := range r.Nodes {
		reply, err := r.call(id, generation.Request{Step: generation.Peek})
		if err != nil {
			return nil, fmt.Errorf("%v: %w", id, err)
		}
		if reply.Current != nil && !descends(reply.Current, from) {
			return nil, fmt.Errorf("that is a copy of cluster %s, and this cluster is neither that one nor restored from it", from.Cluster)
		}
		holes[i] = reply.Holes
	}
	sightings, err := r.seek(true)
	if err != nil {
		return nil, err
	}
	var accountedFor []generation.Hole
	for i, seen := range sightings {
		if !seen.Unlisted {
			holes[i] = append(holes[i], seen.Unstored...)
		}
		accountedFor = slices.Concat(accountedFor, seen.Held, holes[i])
		patches = append(patches, generation.PatchesFor(r.Nodes[i], holes[i])...)
	}
	for i, seen := range sightings {
		for _, h := range generation.Subtract(seen.Unstored, accountedFor) {
			patches = append(patches, generation.Patch{Node: r.Nodes[i], Hole: h, Err: ErrUnlisted})
		}
	}
	return patches, nil
}

// descends is all that tells the entries of two clusters apart, if they are from before the hash chain.
func descends(plan *generation.Plan, from *generation.Lender) bool {
	if same := plan.IsFor(from.Cluster); same || len(from.Lineage) == 0 {
		return same
	}
	copied := from.Lineage[len(from.Lineage)-1].Generation
	return slices.ContainsFunc(plan.Lineage(), func(s generation.Summary) bool { return s.Generation == copied })
}
