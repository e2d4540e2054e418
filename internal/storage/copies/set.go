package copies

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Set is some sources, taken together. It is for one goroutine.
type Set struct {
	Cluster       string
	ShardsPerHome int
	// Lineage is the generation that is kept, after those that it comes down from. It is empty if no claim can be read.
	Lineage []generation.Summary
	// Logs is what EachEntry has kept, in the order of topology.Shards.
	Logs []*Log

	sources []*Source
	givenUp []string
	epoch   topology.Epoch // Some epoch of that generation.
	// pinned means that a log ends where any later generation begins. Otherwise it goes on into one that has lost its claims.
	pinned      bool
	inherited   map[topology.ShardID]shardlog.Place // Where the generation began, if its plan or a claim says.
	doubts      []Doubt                             // Those that are of no one shard.
	inventories map[topology.ShardID]*inventory
}

// Join takes the newest generation of the sources, by descent and not by any clock. givenUp has names of doubts.
func Join(sources []*Source, givenUp []string) (*Set, error) {
	s := newSet(sources, givenUp)
	var claims []Claim
	for _, source := range sources {
		claims = append(claims, source.Claims...)
	}
	newest := latest(slices.DeleteFunc(slices.Clone(claims), func(c Claim) bool { return s.gaveUp(c.generation()) }))
	if len(newest) > 0 {
		s.Lineage = newest[0].Lineage
	}
	for _, source := range sources {
		if s.ShardsPerHome == 0 || slices.ContainsFunc(source.Claims, s.isKept) {
			s.Cluster, s.ShardsPerHome = source.Cluster, source.ShardsPerHome
		}
	}
	if s.ShardsPerHome == 0 {
		return nil, errors.New("no file that can be read says whose ledger this is: add the other region's store, or a backup")
	}
	for _, c := range claims {
		if s.isKept(c) && c.Inherited != (shardlog.Place{}) {
			s.inherited[c.Shard] = c.Inherited
		}
	}
	s.pinned = slices.ContainsFunc(claims, s.isLater)
	if err := s.admit(); err != nil || len(newest) < 2 {
		return s, err
	}
	var rivals Refusal
	for _, c := range newest {
		made := c.Lineage[len(c.Lineage)-1]
		why := fmt.Errorf("this generation was %s at %s, and none comes down from all the others", made.Kind, clock(time.UnixMicro(int64(made.At))))
		rivals = append(rivals, Doubt{Name: c.generation(), Why: why, Rival: true})
	}
	return nil, rivals
}

// JoinTo takes the generation of a cluster's disks, whatever the sources hold.
func JoinTo(current *generation.Plan, shardsPerHome int, sources []*Source, givenUp []string) (*Set, error) {
	s := newSet(sources, givenUp)
	s.Cluster, s.ShardsPerHome, s.Lineage, s.epoch, s.pinned = current.Registry.Cluster, shardsPerHome, current.Lineage(), current.Epoch, true
	for _, p := range current.Shards {
		s.inherited[p.Shard] = p.End
	}
	return s, s.admit()
}

func newSet(sources []*Source, givenUp []string) *Set {
	return &Set{sources: sources, givenUp: givenUp, inherited: map[topology.ShardID]shardlog.Place{}, inventories: map[topology.ShardID]*inventory{}}
}

// admit sets each source against the generation that is kept.
func (s *Set) admit() error {
	for _, source := range s.sources {
		related := slices.ContainsFunc(source.Claims, func(c Claim) bool {
			return slices.ContainsFunc(c.Lineage, func(g generation.Summary) bool { return includes(s.Lineage, g.Generation.String()) })
		})
		if source.Cluster != "" && source.Cluster != s.Cluster && !related {
			return fmt.Errorf("%s is of cluster %s, which has nothing to do with cluster %s: leave one of them out", source.Name, source.Cluster, s.Cluster)
		}
		for _, g := range slices.Sorted(maps.Keys(source.Unread)) {
			if !includes(s.Lineage, g) {
				s.doubts = append(s.doubts, Doubt{Name: g, Why: fmt.Errorf("%s has this generation, which may be the newest: %w", source.Name, source.Unread[g])})
			}
		}
		for _, c := range source.Claims {
			if s.isKept(c) {
				s.epoch = max(s.epoch, c.End.Epoch)
			} else if !includes(s.Lineage, c.generation()) {
				why := fmt.Errorf("%s holds this generation, which came after the one that would be kept, or beside it: to keep this one, restore from there", source.Name)
				s.doubts = append(s.doubts, Doubt{Name: c.generation(), Why: why})
			}
		}
	}
	return nil
}

// latest returns a claim of each generation from which no other comes down.
func latest(claims []Claim) (childless []Claim) {
	each := map[string]Claim{}
	for _, c := range claims {
		each[c.generation()] = c
	}
	for _, c := range maps.Clone(each) {
		for _, ancestor := range c.Lineage[:len(c.Lineage)-1] {
			delete(each, ancestor.Generation.String())
		}
	}
	for _, name := range slices.Sorted(maps.Keys(each)) {
		childless = append(childless, each[name])
	}
	return childless
}

func includes(lineage []generation.Summary, name string) bool {
	return slices.ContainsFunc(lineage, func(g generation.Summary) bool { return g.Generation.String() == name })
}

func (s *Set) gaveUp(name string) bool { return slices.Contains(s.givenUp, name) }

// generation names the one that is kept, if that is known.
func (s *Set) generation() string {
	if len(s.Lineage) == 0 {
		return ""
	}
	return s.Lineage[len(s.Lineage)-1].Generation.String()
}

func (s *Set) isKept(c Claim) bool { return c.generation() == s.generation() }

func (s *Set) isLater(c Claim) bool { return !s.isKept(c) && includes(c.Lineage, s.generation()) }

// EachEntry visits all that is kept of every shard, with one file in memory, of which visit must keep nothing.
// It then returns a Refusal if any doubt is not given up. A later call visits the same entries, or fails.
func (s *Set) EachEntry(ctx context.Context, visit func(slot int, e shardlog.Entry) error) error {
	var logs []*Log
	for slot, id := range topology.Shards(s.ShardsPerHome) {
		s.inventoryOf(id).thorough = true
		l, err := s.follow(ctx, id, generation.Base{End: shardlog.Root}, func(e shardlog.Entry) error { return visit(slot, e) })
		if err != nil {
			return err
		}
		logs = append(logs, l)
	}
	if err := s.refusal(logs); err != nil {
		return err
	}
	if s.Logs != nil && !slices.EqualFunc(s.Logs, logs, func(a, b *Log) bool { return a.End == b.End }) {
		return errors.New("the copies gave other entries when they were read again: run the command again")
	}
	s.Logs = logs
	return nil
}

// refusal is for the doubts about the sources, and about what some logs leave of them.
func (s *Set) refusal(logs []*Log) error {
	all := slices.Clone(s.doubts)
	for _, l := range logs {
		all = append(all, l.doubts...)
	}
	return Refuse(all, s.givenUp)
}

// Lend reads only the entries of some holes, even if they lie beyond a gap. One that cannot be read does not keep it from the others.
// It has no doubts, since a node takes only what fits its own chain.
func (s *Set) Lend(ctx context.Context) generation.Copy {
	return func(holes []generation.Hole, visit func(topology.ShardID, shardlog.Entry)) (failure error) {
		for _, h := range holes {
			if err := s.lend(ctx, h, visit); failure == nil {
				failure = err
			}
		}
		return failure
	}
}

func (s *Set) lend(ctx context.Context, h generation.Hole, visit func(topology.ShardID, shardlog.Entry)) error {
	l := s.newLog(ctx, h.Shard, generation.Base{End: shardlog.Root})
	for next := h.First; next <= h.Last; {
		failures := l.failures
		l.choose(ctx)
		last := h.Last
		if k, end := l.route.at(next); k != nil {
			last = min(last, end)
		}
		entries, err := l.entries(ctx, l.lenders(ctx, next), next, last)
		if err != nil && l.failures == failures {
			return err
		}
		for _, e := range entries {
			visit(h.Shard, e)
		}
		next += uint64(len(entries))
	}
	return nil
}

// lenders returns the links that have an entry at some index, with those that are likeliest to be of the kept history first.
func (l *Log) lenders(ctx context.Context, index uint64) []*link {
	var own, others []*link
	onRoute, _ := l.route.at(index)
	for _, k := range append([]*link{onRoute}, l.links...) {
		switch {
		case k == nil || !k.covers(index):
		case l.isOfOtherGeneration(ctx, k):
			others = append(others, k)
		default:
			own = append(own, k)
		}
	}
	return append(own, others...)
}

func clock(t time.Time) string { return t.UTC().Format("2006-01-02 15:04:05.000 MST") }
