package operate

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/copies"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// rewritePause spaces the looks at a node that is writing a mended file again.
const rewritePause = 250 * time.Millisecond

// Salvage is what only the operator can give a salvage.
type Salvage struct {
	Without []string         // Sites and nodes.
	From    []*copies.Source // Backups, and stores that this machine reads itself.
	GiveUp  []string         // Names of copies.Doubt.
	// Agree is shown a new plan, and the survey from before the nodes were stopped. An error refuses it.
	Agree func(*generation.Plan, generation.Survey, *survey.Survey) error
	// Keep saves entries that the plan cuts off.
	Keep func(*generation.Plan, generation.CutOff, []shardlog.Entry) error
}

// Salvage starts a generation from what the remaining nodes hold, or finishes doing so, and returns it. Its shards may yet need a recovery.
func (o Operator) Salvage(ctx context.Context, keys Keyring, salvage Salvage) (string, error) {
	o.Held = keys.Held()
	s, err := o.Await(ctx, lostSettle, func(s *survey.Survey) bool {
		_, _, err := s.PlanSalvage(salvage.Without)
		return err == nil
	})
	if err != nil {
		return "", err
	}
	without, taking, err := s.PlanSalvage(salvage.Without)
	if err = errors.Join(err, s.RequireRoom(), requireOwnRelease(taking, without)); err != nil && o.Held[s.Generation.ID()] == "" {
		return "", fmt.Errorf("refusing to salvage, and nothing was changed:\n%w", err)
	}
	run := newRun(ctx, o, keys, taking)
	recovery, _ := s.PlanRecovery(salvage.Without)
	run.beyondRecovery = len(recovery.Risks) > 0
	for _, name := range without {
		run.Without = append(run.Without, idOf(name))
	}
	// A mend changes no history, so its failure must not keep an interrupted salvage from being finished. What it leaves is refused below.
	if err := o.mendBeforeSalvage(ctx, s, taking, salvage.From); err != nil {
		o.Report(fmt.Sprintf("Damaged entries could not be mended: %v.", err))
	}
	hold, planned := run.Agree, false
	run.Agree = func(plan *generation.Plan, found generation.Survey) error {
		planned = true
		sightings, err := run.seek(false)
		if err != nil {
			return err
		}
		found.Unstored, found.Unchecked = generation.Unstored(sightings)
		// A node makes a hole of a volume that it misses, whoever else may have it.
		found.Unreadable = generation.Subtract(found.Unreadable, slices.Concat(found.Unstored, found.Unchecked))
		if err := copies.Refuse(salvage.doubtsOf(found), salvage.GiveUp); err != nil {
			return err
		}
		found.Behind = isBehind(s, run.sources)
		if err := salvage.Agree(plan, found, s); err != nil {
			return err
		}
		run.Keep = func(cut generation.CutOff, entries []shardlog.Entry) error { return salvage.Keep(plan, cut, entries) }
		return hold(plan, found)
	}
	run.OpenCopies = func(found generation.Remains) (generation.Copies, error) { return run.openCopies(found, salvage) }
	id, err := run.finish(run.Salvage)
	if err == nil && !planned && len(salvage.From) > 0 {
		o.Report("An earlier run had already begun this generation, so nothing was taken from --from. If that run was not given the same copies, keep them: they may hold bets that it gave up.")
	}
	return id, err
}

// doubtsOf returns the entries inside the kept logs that no remaining node can read. The nodes that a salvage gives up
// may have their last copies, and can never lend them afterwards. So the operator must name each, whatever --yes says.
func (s Salvage) doubtsOf(found generation.Survey) (doubts []copies.Doubt) {
	add := func(holes []generation.Hole, why string) {
		for _, h := range holes {
			doubts = append(doubts, copies.DoubtOfHole(h, errors.New(why)))
		}
	}
	add(found.Unreadable, "these entries have rotted on every remaining disk, and no store or backup has mended them")
	add(found.Unstored, "these entries are evicted, no store lists them, and no backup has mended them")
	// To give up both stores is to give up all that is evicted, unless the operator counts on a backup. To give up one is to count on the other.
	countsOnAStore := slices.ContainsFunc(regions, func(region topology.Site) bool { return !slices.Contains(s.GiveUp, storeName(region)) })
	if countsOnAStore || len(s.From) > 0 {
		add(found.Unchecked, "these entries are evicted, and no node found them. A store that could not be listed in time, or that showed no volume of the shard, may have them.\n"+
			"A node takes them from a backup only while it can list its own store: if that is lost for good, put an empty one in its place")
	}
	return doubts
}

// mendBeforeSalvage fills the remaining nodes' holes from the stores, and from the copies that the operator has named.
// The plan is made from what the nodes can read, so it would otherwise call entries gone that are at hand.
func (o Operator) mendBeforeSalvage(ctx context.Context, s *survey.Survey, taking []survey.Node, from []*copies.Source) error {
	r := newRun(ctx, o, nil, slices.DeleteFunc(slices.Clone(taking), func(n survey.Node) bool { return n.Generation == "" || n.Generation != s.Generation.ID() }))
	var current *generation.Plan
	damaged := false
	for _, id := range r.Nodes {
		reply, err := r.call(id, generation.Request{Step: generation.Peek})
		if err != nil {
			return fmt.Errorf("%v: %w", id, err)
		}
		current, damaged = reply.Current, damaged || len(reply.Holes) > 0
	}
	// A node may have yet to miss a volume that the stores have lost. Only another copy can mend that.
	if worthTrying := damaged || len(from) > 0; current == nil || !worthTrying {
		return nil
	}
	lender := r.lenderOf(current, len(s.Shards)/len(regions), from)
	// A node has room for only so many copies at once, so one pass may make way for another.
	for missesVolumes := s.MissesVolumes() && len(from) > 0; ; missesVolumes = false {
		patches, err := r.mend(lender, missesVolumes)
		if err != nil {
			return err
		}
		mended := slices.DeleteFunc(slices.Clone(patches), func(p generation.Patch) bool { return p.Err != nil })
		for _, p := range patches {
			if p.Err == nil || len(mended) == 0 {
				o.Report(DescribePatch(p))
			}
		}
		if err := r.awaitRewritten(lender, mended); err != nil || len(mended) == 0 || len(mended) == len(patches) {
			return err
		}
	}
}

// lenderOf opens the regions' stores only once some hole needs them, since one that hangs takes long to give up.
func (r *run) lenderOf(current *generation.Plan, shardsPerHome int, from []*copies.Source) *generation.Lender {
	join := sync.OnceValues(func() (*copies.Set, error) {
		sources := slices.Clone(from)
		for _, region := range regions {
			stores, _ := r.openStore(region) // The salvage itself refuses to pass over a store that it cannot read.
			sources = append(sources, stores...)
		}
		return copies.JoinTo(current, shardsPerHome, sources, nil)
	})
	read := func(holes []generation.Hole, visit func(topology.ShardID, shardlog.Entry)) error {
		set, err := join()
		if err != nil {
			return err
		}
		return set.Lend(r.ctx)(holes, visit)
	}
	return &generation.Lender{Cluster: current.Registry.Cluster, Lineage: current.Lineage(), Read: read}
}

// awaitRewritten waits until the nodes have put some copies on their disks. Until then they hold them only in memory, and a salvage restarts them.
func (r *run) awaitRewritten(from *generation.Lender, mended []generation.Patch) error {
	for began := time.Now(); len(mended) > 0; {
		left, err := holesOf(r, from)
		if err != nil {
			return err
		}
		mended = slices.DeleteFunc(slices.Clone(mended), func(p generation.Patch) bool { return !slices.ContainsFunc(left, overlaps(p)) })
		if len(mended) > 0 && time.Since(began) > stepPatience {
			return fmt.Errorf("%v has taken entries %d to %d of %v, and has yet to write them", mended[0].Node, mended[0].First, mended[0].Last, mended[0].Shard)
		}
		if err := pause.For(r.ctx, rewritePause); err != nil {
			return err
		}
	}
	return nil
}

func overlaps(a generation.Patch) func(generation.Patch) bool {
	return func(b generation.Patch) bool {
		return a.Node == b.Node && a.Shard == b.Shard && a.First <= b.Last && b.First <= a.Last
	}
}
