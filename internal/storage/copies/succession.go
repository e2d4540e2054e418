package copies

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// outlasts reports whether a claim is newer than all that its source has of the generations which come down from its own.
// The cluster then went back to the disks from before a salvage, and nobody has agreed to lose what it did on them.
func outlasts(c Claim, source *Source) bool {
	name := c.generation()
	return !slices.ContainsFunc(source.Claims, func(heir Claim) bool {
		return !heir.Through.Before(c.Through) && heir.generation() != name && includes(heir.Lineage, name)
	})
}

// doubtSuccession has the operator choose, since clocks are no proof. A salvage can keep only the generation of its disks.
func (l *Log) doubtSuccession(source *Source, c Claim) {
	if l.set.gaveUp(c.generation()) {
		return
	}
	canChoose := l.base.Has == nil
	why := fmt.Errorf("this generation seems to have been in use last: %s has it through %s, with entries of shard %v that generation %s lacks",
		source.Name, clock(c.Through), l.id, l.set.generation())
	if l.doubts = append(l.doubts, Doubt{Name: c.generation(), Why: why, Rival: canChoose}); canChoose {
		why := fmt.Errorf("this generation seems to have been abandoned for the earlier %s", c.generation())
		l.doubts = append(l.doubts, Doubt{Name: l.set.generation(), Why: why, Rival: true})
	}
}

// trust is how much of a route is known to be of the kept history. One that ends in an earlier generation may go beyond where a salvage cut that.
type trust struct {
	sure, most uint64 // The cut is between these entries.
	// through is a time that the kept log has reached, or zero. So the first entry with a record that is as late is before the cut.
	through schema.Micros
}

// covers is also given the time of the newest record before the entry.
func (t trust) covers(e shardlog.Entry, reached schema.Micros) bool {
	return e.Index <= t.most && (e.Index <= t.sure || reached < t.through)
}

// trustRoute takes what claims, the names of files, times and the operator say of the cut. Where none speaks, it trusts nothing.
func (l *Log) trustRoute(ctx context.Context) trust {
	t := trust{sure: math.MaxUint64, most: math.MaxUint64}
	if l.route == nil {
		return t
	}
	end, known := l.place(ctx, l.route.last(), l.route.last().end.Index)
	inherited, isExact := l.set.inherited[l.id]
	if isExact = isExact && !generation.Leaps(end.Epoch, inherited.Epoch); isExact || !known || !generation.Leaps(end.Epoch, l.set.epoch) {
		return t
	}
	for _, c := range l.claims(func(c Claim) bool { return includes(l.set.Lineage, c.generation()) }) {
		if c.Inherited != (shardlog.Place{}) && generation.Leaps(end.Epoch, c.End.Epoch) {
			t.most, isExact = min(t.most, c.Inherited.Index), isExact || !generation.Leaps(end.Epoch, c.Inherited.Epoch)
		}
	}
	shared, meets := l.lastShared(ctx, end)
	if isExact && !meets {
		return t
	}
	t.sure = max(shared, l.lastByOperator())
	if l.base.End.Index == 0 {
		t.through = l.keptThrough(end)
	}
	return t
}

// lastByOperator is where the operator says that the log was cut, or zero.
// The name of a tail does not say that: a refusal may have offered it for an entry of a later generation.
func (l *Log) lastByOperator() uint64 {
	var lasts []uint64
	for _, name := range l.set.givenUp {
		if id, last, isCut := cutIn(name); isCut && id == l.id.String() {
			lasts = append(lasts, last)
		}
	}
	if len(lasts) == 0 {
		return 0
	}
	return slices.Min(lasts)
}

// keptThrough returns a time that each salvage since some place kept every shard's records up to, or zero.
// A restore's time, which a salvage may inherit, is that of no record. And a salvage's says nothing of a shard that kept none.
func (l *Log) keptThrough(end shardlog.Place) schema.Micros {
	isItsGeneration := func(g generation.Summary) bool {
		return len(l.claims(func(c Claim) bool {
			return c.generation() == g.Generation.String() && isSameGeneration(c.End.Epoch, end.Epoch)
		})) > 0
	}
	var times []schema.Micros
	own := max(0, slices.IndexFunc(l.set.Lineage, isItsGeneration))
	for _, g := range l.set.Lineage[min(own+1, len(l.set.Lineage)):] {
		tookItFrom := func(r generation.Summary) bool { return r.Kind == generation.KindRestored && r.Through == g.Through }
		if g.Bare > 0 || slices.ContainsFunc(l.set.Lineage, tookItFrom) {
			return 0
		}
		times = append(times, g.Through)
	}
	if len(times) == 0 {
		return 0
	}
	return slices.Min(times)
}

// noteTime keeps Log.reached, for as long as it could matter.
func (l *Log) noteTime(e shardlog.Entry) {
	if !slices.ContainsFunc(l.set.Lineage, func(g generation.Summary) bool { return g.Kind == generation.KindSalvaged && l.reached < g.Through }) {
		return
	}
	at, err := generation.TimeOf(e)
	if l.reached = max(l.reached, at); err != nil {
		l.reached = math.MaxInt64
	}
}

// doubtCut is for a log that ends only because nothing shows that the rest of its route was kept.
func (l *Log) doubtCut() {
	last := min(l.route.last().end.Index, l.trust.most)
	why := fmt.Errorf("entries %d to %d are of an earlier generation, and no copy shows whether a salvage or a restore gave them up, since the next file is missing or damaged.\n"+
		"If you know that it kept them up to entry N, as a salvage's plan says under ENTRIES, name '%v%sN' instead", l.End.Index+1, last, l.id, cutAfter)
	l.doubt(l.End.Index, errors.Join(why, cmp.Or(l.whyNot(l.End.Index+1), l.whyNot(last+1))))
}

func isSameGeneration(a, b topology.Epoch) bool {
	return !generation.Leaps(a, b) && !generation.Leaps(b, a)
}

// lastShared finds where the kept history was last on the route, which even the name of a damaged file shows.
func (l *Log) lastShared(ctx context.Context, end shardlog.Place) (last uint64, meets bool) {
	heads, links := l.keptByName(ctx)
	for _, h := range heads {
		if l.holds(ctx, l.route, h) {
			last, meets = max(last, h.Index), true
		}
	}
	for _, k := range links { // Beyond the damage, that history may still be in the route's generation.
		if last >= end.Index || k.end.Index <= last {
			continue
		}
		hasLeft := func(i int) bool {
			p, known := l.place(ctx, k, k.prev.Index+1+uint64(i))
			return !known || generation.Leaps(end.Epoch, p.Epoch)
		}
		if !hasLeft(0) {
			last, meets = max(last, k.prev.Index+uint64(sort.Search(int(k.end.Index-k.prev.Index), hasLeft))), true
		}
	}
	return last, meets
}

// keptByName goes back from the kept generation's claims and files, through sound and damaged links alike.
func (l *Log) keptByName(ctx context.Context) (heads []Head, links []*link) {
	isKept := map[Head]bool{}
	keep := func(h Head) { isKept[h], heads = true, append(heads, h) }
	for _, c := range l.claims(l.set.isKept) {
		if c.End.Index > 0 {
			keep(HeadOf(c.End))
		}
	}
	for _, k := range l.tips(ctx, l.stranded, l.links) {
		if end, known := l.place(ctx, k, k.end.Index); known && isSameGeneration(end.Epoch, l.set.epoch) {
			keep(k.end)
		}
	}
	hasNoOther := func(f *listedFile) bool {
		return f.source.OneHistory && (len(f.source.Claims) == 0 || slices.ContainsFunc(f.source.Claims, l.set.isKept))
	}
	for _, k := range slices.Backward(l.links) {
		if slices.ContainsFunc(k.files, hasNoOther) {
			keep(k.end)
		}
		if isKept[k.end] {
			keep(k.prev)
			links = append(links, k)
		}
	}
	slices.Reverse(links)
	return heads, links
}
