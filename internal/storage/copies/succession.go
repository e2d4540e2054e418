package copies

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/shard"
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

// lastInherited says how far to trust a route that ends in an earlier generation, which a salvage may have cut.
func (l *Log) lastInherited(ctx context.Context) uint64 {
	if l.route == nil {
		return math.MaxUint64
	}
	end, known := l.place(ctx, l.route.last(), l.route.last().end.Index)
	inherited, inherits := l.set.inherited[l.id]
	if !known || !generation.Leaps(end.Epoch, l.set.epoch) || inherits && !generation.Leaps(end.Epoch, inherited.Epoch) {
		return math.MaxUint64
	}
	last := l.lastShared(ctx, end)
	for _, c := range l.claims(func(c Claim) bool { return includes(l.set.Lineage, c.generation()) }) {
		if c.Inherited != (shard.Place{}) && generation.Leaps(end.Epoch, c.End.Epoch) {
			last = min(last, c.Inherited.Index)
		}
	}
	return last
}

// lastShared finds where the kept history was last on the route, which even the name of a damaged file shows. If nothing does, it sets no limit.
func (l *Log) lastShared(ctx context.Context, end shard.Place) uint64 {
	heads, links := l.keptByName(ctx)
	last, meets := uint64(0), false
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
	if !meets {
		return math.MaxUint64
	}
	return last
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
		if end, known := l.place(ctx, k, k.end.Index); known && !generation.Leaps(end.Epoch, l.set.epoch) && !generation.Leaps(l.set.epoch, end.Epoch) {
			keep(k.end)
		}
	}
	for _, k := range slices.Backward(l.links) {
		if isKept[k.end] {
			keep(k.prev)
			links = append(links, k)
		}
	}
	slices.Reverse(links)
	return heads, links
}
