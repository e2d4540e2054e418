package operate

import (
	"context"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/storage/archive"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// roundOfArchive is a node's rest between two rounds, and some time for the round itself.
const roundOfArchive = archive.Interval + 5*time.Second

// Mend offers a backup's or a store's entries to every node that answers, and returns what became of each hole.
func (o Operator) Mend(ctx context.Context, from *generation.Lender) (patches []generation.Patch, _ error) {
	s, err := o.awaitListings(ctx)
	if err != nil {
		return nil, err
	}
	r := newRun(ctx, o, nil, s.Answering())
	patches, err = holesOf(r, from)
	// A node makes holes of only a few lost volumes in each round, and can check no copy of one whose neighbour is lost too.
	for lost := s.MissesVolumes(); lost && err == nil; {
		before := patches
		if err = pause.For(ctx, roundOfArchive); err == nil {
			patches, err = holesOf(r, from)
		}
		lost = !reflect.DeepEqual(patches, before)
	}
	if err != nil {
		return nil, err
	}
	for i := range patches {
		if p := &patches[i]; from.Locate != nil {
			var reply generation.Reply
			if reply, p.Err = r.call(p.Node, generation.Request{Step: generation.Flank, Shard: p.Shard, First: p.First, Last: p.Last}); p.Err == nil {
				from.Locate(p.Hole, reply.Flanks)
			}
		}
	}
	generation.Mend(patches, from.Read, r.call)
	return patches, nil
}

// awaitListings waits until each node has looked for its evicted volumes. Until then, one that has just been lost is no hole.
func (o Operator) awaitListings(ctx context.Context) (*survey.Survey, error) {
	began, waited := time.Now(), time.Duration(0)
	return o.await(ctx, func(s *survey.Survey) string {
		name := s.Unlisted(waited) // That was measured before the survey began, so no earlier listing passes for a later one.
		if waited = time.Since(began); name == "" {
			return ""
		}
		return "waiting for " + name + " to list its store"
	})
}

// AwaitMended follows a Mend that filled every hole. It fails if a volume is still lost, of which no node had made one.
func (o Operator) AwaitMended(ctx context.Context) error {
	s, err := o.Await(ctx, 3*roundOfArchive, func(s *survey.Survey) bool { return s.ShardsWithLostVolumes() == 0 })
	if err == nil && s.ShardsWithLostVolumes() > 0 {
		return errors.New("some evicted volumes are still in no store: homeward status says why")
	}
	return err
}

func holesOf(r *run, from *generation.Lender) (patches []generation.Patch, _ error) {
	for _, id := range r.Nodes {
		reply, err := r.call(id, generation.Request{Step: generation.Peek})
		if err != nil {
			return nil, fmt.Errorf("%v: %w", id, err)
		}
		if reply.Current != nil && !descends(reply.Current, from) {
			return nil, fmt.Errorf("that is a copy of cluster %s, and this cluster is neither that one nor restored from it", from.Cluster)
		}
		patches = append(patches, generation.PatchesFor(id, reply.Holes)...)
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
