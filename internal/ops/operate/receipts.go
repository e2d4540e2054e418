package operate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/storage/copies"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// ErrBehindStores is wrapped by the error for disks that are older than a store.
var ErrBehindStores = errors.New("the remaining disks are old, or are those of nodes that were replaced")

// storePatience is how long a node gives a store for each request of a recovery. Shards are stopped meanwhile, and a lost region's store is often lost too.
// The node does the timing, or a slow link to the operator would pass for a store that hangs.
const storePatience = 2 * time.Second

// CompareWithStores holds the stopped shards against the receipts in both stores, which are the only evidence left if every disk in reach is old.
//
// It also returns why any store was not compared. One such stops no recovery, since a lost region's store is often lost too.
// If none was compared, nothing has checked the disks, so it returns a copies.Refusal until givenUp names each.
// A node that refuses to look, or whose answer does not come, always stops it: the store may well be in reach.
func (o Operator) CompareWithStores(ctx context.Context, s *survey.Survey, givenUp ...string) (unread []error, _ error) {
	// An empty node reads no store, whatever the token.
	r := newRun(ctx, o, nil, slices.DeleteFunc(s.Answering(), func(n survey.Node) bool { return n.Generation == "" }))
	r.o.Report = func(string) {}
	var refusals sync.Map // By region.
	r.Call = func(id topology.NodeID, step generation.Request) (generation.Reply, error) {
		step.Patience = storePatience
		reply, err := o.obey(ctx, r.nodes[id], step)
		if connect.CodeOf(err) == connect.CodePermissionDenied {
			if node, err := o.obey(ctx, r.nodes[id], generation.Request{Step: generation.Peek}); err == nil && slices.Contains(node.Storeless, step.Store) {
				return generation.Reply{Store: generation.StoreNotConfigured}, nil
			}
			refusals.Store(step.Store, fmt.Errorf("%v refuses to read %v, which may show that these disks are old: %w", id, topology.StoreOf(step.Store), withoutCode(err)))
		} else if err != nil && !isFinal(err) {
			refusals.LoadOrStore(step.Store, fmt.Errorf("%v gave no answer about %v, so run this again: %w", id, topology.StoreOf(step.Store), withoutCode(err)))
		}
		return reply, withoutCode(err)
	}
	stores, troubles := make([][]*copies.Source, len(regions)), make([]error, len(regions))
	var reading sync.WaitGroup
	for i, region := range regions {
		reading.Go(func() { stores[i], troubles[i] = r.openStore(region) })
	}
	reading.Wait()
	var doubts []copies.Doubt
	compared := false
	for _, store := range slices.Concat(stores...) {
		for _, c := range store.Claims {
			if err := requireHeld(s, c); err != nil {
				return nil, fmt.Errorf("%s has %s for %w", store.Name, describeReceipt(c), err)
			}
		}
		if err := store.Unread[s.Generation.ID()]; err != nil {
			doubts = append(doubts, copies.Doubt{Name: store.Name, Why: fmt.Errorf("in %s: %w", store.Name, err)})
		} else {
			compared = true
		}
	}
	for i, region := range regions {
		if refusal, refused := refusals.Load(region); refused && troubles[i] != nil {
			return nil, refusal.(error)
		} else if troubles[i] != nil {
			doubts = append(doubts, copies.Doubt{Name: storeName(region), Why: troubles[i]})
		}
	}
	if ctx.Err() != nil || compared {
		return copies.Refusal(doubts).Unwrap(), ctx.Err()
	}
	return copies.Refusal(doubts).Unwrap(), copies.Refuse(doubts, givenUp)
}

func describeReceipt(c copies.Claim) string {
	if c.Through.IsZero() {
		return "a receipt"
	}
	return "a receipt of " + c.Through.UTC().Format(time.DateTime+" MST")
}

// requireHeld fails if a claim is of something that no node has, and names that.
func requireHeld(s *survey.Survey, c copies.Claim) error {
	isStopped := slices.ContainsFunc(s.Waiting(), func(shard survey.Shard) bool { return shard.Name == c.Shard.String() })
	since := generationsSince(s, c)
	switch index, epoch := s.FurthestLog(c.Shard.String()); {
	case since < 0 || !isStopped:
	case since > 0:
		return fmt.Errorf("the later generation %v: %w. To keep that generation, restore from the stores. "+
			"To abandon it, with every bet, payment and close that it answered, salvage with --give-up %[1]v", c.Lineage[len(c.Lineage)-1].Generation, ErrBehindStores)
	case c.End.Index > index || uint64(c.End.Epoch) > epoch:
		return fmt.Errorf("entry %d of %v, in epoch %d, which no remaining log has: %w", c.End.Index, c.Shard, c.End.Epoch, ErrBehindStores)
	}
	return nil
}

// generationsSince counts the generations from the nodes' own to a claim's. It is negative if that does not come down from theirs.
func generationsSince(s *survey.Survey, c copies.Claim) int {
	own := slices.IndexFunc(c.Lineage, func(g generation.Summary) bool { return g.Generation.String() == s.Generation.ID() })
	if own < 0 {
		return -1
	}
	return len(c.Lineage) - 1 - own
}

// isBehind reports whether a copy shows that the disks lack answered records. To go on from them then takes a salvage's halt and hold.
func isBehind(s *survey.Survey, sources []*copies.Source) bool {
	return slices.ContainsFunc(sources, func(source *copies.Source) bool {
		return slices.ContainsFunc(source.Claims, func(c copies.Claim) bool { return generationsSince(s, c) > 0 || requireHeld(s, c) != nil })
	})
}
