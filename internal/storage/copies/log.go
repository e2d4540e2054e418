package copies

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Log is what is kept of one shard, beyond a base.
type Log struct {
	End shardlog.Place
	// Through is the time before which it has every record that was acknowledged. It is zero if no claim says.
	Through time.Time
	// Forked means that the generation has another history too, whose bets are not kept.
	Forked bool
	// furthest is the last entry that is known to have been committed, and newestEpoch the highest epoch of any history.
	furthest    uint64
	newestEpoch topology.Epoch

	*inventory
	set      *Set
	base     generation.Base
	legs     []leg   // Where the entries up to End came from. A route that is chosen later may go by other files.
	route    route   // It may be empty.
	others   []route // The branches that were not chosen.
	stranded []*link
	trust    trust
	reached  schema.Micros // The time of the newest record up to End. See trust.through.
	// atLeap means that the route goes on, into a later generation.
	atLeap bool
	doubts []Doubt
}

// leg is a link, and the last entry that was taken from it.
type leg struct {
	*link
	last uint64
}

// legAt is for an entry after the base, and no later than End.
func (l *Log) legAt(index uint64) leg {
	i, _ := slices.BinarySearchFunc(l.legs, index, func(g leg, index uint64) int { return cmp.Compare(g.last, index) })
	return l.legs[i]
}

// keeps reports whether a head is known to be on the base, or among the entries that have been visited.
func (l *Log) keeps(ctx context.Context, h Head) bool {
	if h.Index <= l.base.End.Index {
		return l.holds(ctx, nil, h)
	}
	return h.Index <= l.End.Index && l.passesThrough(ctx, l.legAt(h.Index).link, h)
}

var errLeap = errors.New("a later generation begins")

// follow visits the entries that the sources can add to a base. If a file fails, it looks for another way on.
func (s *Set) follow(ctx context.Context, id topology.ShardID, base generation.Base, visit func(shardlog.Entry) error) (*Log, error) {
	l := s.newLog(ctx, id, base)
	for done := false; !done; {
		l.choose(ctx)
		var err error
		if done, err = l.readRoute(ctx, visit); err != nil {
			return nil, err
		}
	}
	l.account(ctx)
	return l, ctx.Err()
}

func (s *Set) inventoryOf(id topology.ShardID) *inventory {
	if s.inventories[id] == nil {
		s.inventories[id] = newInventory(id)
	}
	return s.inventories[id]
}

func (s *Set) newLog(ctx context.Context, id topology.ShardID, base generation.Base) *Log {
	l := &Log{End: base.End, inventory: s.inventoryOf(id), set: s, base: base}
	for _, k := range l.links {
		k.visited = false
	}
	from := base.End.Index
	for _, c := range l.claims(s.isKept) {
		from = max(from, c.End.Index)
	}
	l.list(ctx, s.sources, from)
	return l
}

// claims returns some of the shard's.
func (l *Log) claims(wanted func(Claim) bool) (claims []Claim) {
	for _, source := range l.set.sources {
		for _, c := range source.Claims {
			if c.Shard == l.id && wanted(c) {
				claims = append(claims, c)
			}
		}
	}
	return claims
}

// choose finds the best branch through what has been read so far. It goes by the files' names, and reads only where
// one begins or ends inside another. That may show a file to be damaged, so it goes round until nothing changes.
func (l *Log) choose(ctx context.Context) {
	for settled := false; !settled && ctx.Err() == nil; {
		failures := l.failures
		var all []route
		all, l.stranded = l.branches(ctx, HeadOf(l.base.End))
		candidates := slices.DeleteFunc(slices.Clone(all), func(r route) bool { return l.isGivenUp(ctx, r) || !l.holds(ctx, r, HeadOf(l.End)) })
		if l.route = nil; len(candidates) > 0 {
			l.route = slices.MaxFunc(candidates, func(a, b route) int { return l.compare(ctx, a, b) })
		}
		l.others = slices.DeleteFunc(all, func(r route) bool { return l.route != nil && r.last() == l.route.last() })
		l.trust = l.trustRoute(ctx)

		unmet := func(c Claim) bool { return !l.holds(ctx, l.route, HeadOf(c.End)) }
		fallsShort := len(l.beyondGaps(ctx)) > 0 || slices.ContainsFunc(l.claims(l.set.isKept), unmet)
		listedMore := fallsShort && l.list(ctx, l.set.sources, l.End.Index)
		settled = !listedMore && l.failures == failures
	}
}

// compare prefers a branch that ends in the generation that is kept, then in a later one, and then the longest.
func (l *Log) compare(ctx context.Context, a, b route) int {
	rank := func(r route) int {
		switch end, _ := l.place(ctx, r.last(), r.last().end.Index); {
		case generation.Leaps(end.Epoch, l.set.epoch):
			return 0
		case generation.Leaps(l.set.epoch, end.Epoch):
			return 1
		}
		return 2
	}
	endA, endB := a.last().end, b.last().end
	return cmp.Or(cmp.Compare(rank(a), rank(b)), cmp.Compare(endA.Index, endB.Index), bytes.Compare(endA.Hash[:], endB.Hash[:]))
}

// holds reports whether a head is known to be on the base, or on a route from there.
func (l *Log) holds(ctx context.Context, r route, h Head) bool {
	switch {
	case h.Index == 0:
		return true
	case h.Index == l.base.End.Index:
		return h == HeadOf(l.base.End)
	case h.Index < l.base.End.Index:
		return l.base.Has(h.Index, h.Hash[:])
	}
	k, _ := r.at(h.Index)
	return k != nil && l.passesThrough(ctx, k, h)
}

func (l *Log) nameOf(r route) string { return fmt.Sprintf("%v@%x", l.id, r.last().end.Hash[:4]) }

// isGivenUp reports whether the operator has named a branch, or the generation beside the kept one that it is of,
// or whether it had been given up before the kept one began.
func (l *Log) isGivenUp(ctx context.Context, r route) bool {
	s := l.set
	rivals := l.claims(func(c Claim) bool {
		return s.gaveUp(c.generation()) && !s.isLater(c) && !includes(s.Lineage, c.generation())
	})
	inherited := HeadOf(s.inherited[l.id])
	missesInherited := l.base.End.Index < inherited.Index && inherited.Index <= r.last().end.Index && !l.holds(ctx, r, inherited)
	return s.gaveUp(l.nameOf(r)) || l.holdsAny(ctx, r, rivals) || missesInherited && l.isOfOtherGeneration(ctx, r.last())
}

func (l *Log) holdsAny(ctx context.Context, r route, claims []Claim) bool {
	return slices.ContainsFunc(claims, func(c Claim) bool { return c.End.Index > 0 && l.holds(ctx, r, HeadOf(c.End)) })
}

// isOfOtherGeneration reports whether a link ends in a history that a salvage gave up, or in a later generation
// that has claims, and so is a doubt by its own name. One whose epoch is not known may be of any.
func (l *Log) isOfOtherGeneration(ctx context.Context, k *link) bool {
	end, known := l.endOf(ctx, k)
	l.newestEpoch = max(l.newestEpoch, end.Epoch)
	if generation.Leaps(l.set.epoch, end.Epoch) {
		return slices.ContainsFunc(l.set.sources, func(s *Source) bool { return slices.ContainsFunc(s.Claims, l.set.isLater) })
	}
	return known && generation.Leaps(end.Epoch, l.set.epoch)
}

// endOf returns the place at which a link ends. If no file can give it, a claim of the very same head still does.
func (l *Log) endOf(ctx context.Context, k *link) (_ shardlog.Place, known bool) {
	if end, known := l.place(ctx, k, k.end.Index); known {
		return end, true
	} else if claims := l.claims(func(c Claim) bool { return HeadOf(c.End) == k.end }); len(claims) > 0 {
		return claims[0].End, true
	}
	return shardlog.Place{}, false
}

// beyondGaps returns the last link of each run of files that no branch reaches.
func (l *Log) beyondGaps(ctx context.Context) []*link {
	return slices.DeleteFunc(l.tips(ctx, l.stranded, l.links), func(k *link) bool {
		return l.isOnAnyBranch(ctx, k.end) || l.isOfOtherGeneration(ctx, k)
	})
}

func (l *Log) isOnAnyBranch(ctx context.Context, h Head) bool {
	return l.keeps(ctx, h) || l.holds(ctx, l.route, h) || slices.ContainsFunc(l.others, func(r route) bool { return l.holds(ctx, r, h) })
}

// readRoute reads on from End. It is not done if some link had no sound file.
func (l *Log) readRoute(ctx context.Context, visit func(shardlog.Entry) error) (done bool, _ error) {
	for k, last := l.route.at(l.End.Index + 1); k != nil; k, last = l.route.at(last + 1) {
		switch err := l.readLink(ctx, k, last, visit); {
		case errors.Is(err, errLeap):
			l.atLeap = true
			return true, nil
		case err != nil || !k.usable():
			return false, err
		}
	}
	return true, nil
}

func (l *Log) readLink(ctx context.Context, k *link, last uint64, visit func(shardlog.Entry) error) error {
	for _, f := range k.files {
		if f.err != nil {
			continue
		}
		var stop error
		before := l.End
		err := f.Each(ctx, func(e shardlog.Entry) error {
			switch {
			case e.Index <= l.End.Index || e.Index > last:
			case l.isBeyondGeneration(e):
				stop = errLeap
			default:
				l.noteTime(e)
				l.End, stop = e.Place(), visit(e)
			}
			return stop
		})
		if stop = cmp.Or(stop, ctx.Err()); stop != nil || err == nil {
			k.visited, l.legs = true, append(l.legs, leg{k, l.End.Index})
			return stop
		}
		if l.fail(f, err); l.End != before { // Its checksums held, so this is not rot.
			return f.err
		}
	}
	return nil
}

// isBeyondGeneration reports whether an entry is of a later one, or is one that a salvage may have given up.
func (l *Log) isBeyondGeneration(e shardlog.Entry) bool {
	inherited, inherits := l.set.inherited[l.id]
	wasGivenUp := !l.trust.covers(e, l.reached) || inherits && e.Index > inherited.Index && generation.Leaps(e.Epoch, l.set.epoch)
	return wasGivenUp || l.set.pinned && generation.Leaps(l.set.epoch, e.Epoch)
}

// account dates the log, and notes a doubt for all that it leaves.
func (l *Log) account(ctx context.Context) {
	l.doubts, l.furthest = slices.Clone(l.unlisted), l.End.Index
	if l.atLeap && l.trust.sure <= l.End.Index && l.End.Index < l.trust.most {
		l.doubtCut()
	}
	l.accountForBranches(ctx)
	dated := l.accountForClaims(ctx)
	if tips := l.beyondGaps(ctx); len(tips) > 0 {
		furthest := slices.MaxFunc(tips, func(a, b *link) int { return cmp.Compare(a.end.Index, b.end.Index) })
		l.fallShortOf(furthest.files[0].source, furthest.end.Index)
	}
	if l.atLeap && !l.isOfOtherGeneration(ctx, l.route.last()) {
		l.doubt(l.End.Index, errors.New("a later generation begins there: to keep that one, restore from the stores"))
	}
	if needsDate := l.base.Has == nil; needsDate && !dated {
		why := fmt.Errorf("there is no receipt for shard %v in the newest generation, so nothing says how far it went", l.id)
		for _, s := range l.set.sources {
			why = errors.Join(why, s.Unread[l.set.generation()])
		}
		l.doubt(l.End.Index, why)
	}
}

// doubt notes that the entries after some index cannot be kept.
func (l *Log) doubt(after uint64, why error) {
	l.doubts = append(l.doubts, Doubt{Name: fmt.Sprintf("%v:%d-", l.id, after+1), Why: why})
}

// fallShortOf notes that a source has or claims an entry which is on no branch.
func (l *Log) fallShortOf(source *Source, index uint64) {
	next := min(index, l.End.Index+1)
	why := l.whyNot(next)
	if why == nil && slices.ContainsFunc(l.links, func(k *link) bool { return k.covers(next) }) {
		why = errors.New("a copy has another history than the one that would be kept")
	} else if why == nil {
		why = fmt.Errorf("the copy is damaged: the file with entry %d of shard %v is missing", next, l.id)
		for _, s := range l.set.sources {
			if len(s.Unplaced) > 0 {
				why = errors.Join(why, fmt.Errorf("in %s: %w", s.Name, s.Unplaced[0]))
			}
		}
	}
	l.furthest = max(l.furthest, index)
	l.doubt(l.End.Index, fmt.Errorf("%w\nThe log goes to entry %d in %s", why, index, source.Name))
}

// accountForBranches finds two histories of one generation, as after every disk was put back to a snapshot.
func (l *Log) accountForBranches(ctx context.Context) {
	rivals := slices.DeleteFunc(slices.Clone(l.others), func(r route) bool { return l.isOfOtherGeneration(ctx, r.last()) })
	l.Forked = slices.ContainsFunc(rivals, func(r route) bool { return l.set.gaveUp(l.nameOf(r)) })
	if l.Forked && l.route == nil {
		l.doubt(l.End.Index, errors.New("every history that goes on from there has been given up, with all that they share: keep one"))
	}
	if rivals = slices.DeleteFunc(rivals, func(r route) bool { return l.isGivenUp(ctx, r) }); len(rivals) > 0 && l.route != nil {
		rivals = append(rivals, l.route)
	}
	for _, r := range rivals {
		var through time.Time
		for _, c := range l.claims(func(c Claim) bool { return l.holds(ctx, r, HeadOf(c.End)) }) {
			through = later(through, c.Through)
		}
		tip, receipt := r.last().files[0], "no receipt"
		if !through.IsZero() {
			receipt = "a receipt of " + clock(through)
		}
		why := fmt.Errorf("one of the shard's histories has %s, and ends at entry %d, in %s of %s", receipt, tip.End.Index, tip.Name, tip.source.Name)
		l.doubts = append(l.doubts, Doubt{Name: l.nameOf(r), Why: why, Rival: true})
	}
}

// accountForClaims reports whether the generation has any claim of the shard.
func (l *Log) accountForClaims(ctx context.Context) (claimed bool) {
	for _, source := range l.set.sources {
		newest := latest(source.Claims)
		for _, c := range source.Claims {
			if c.Shard != l.id {
				continue
			}
			l.newestEpoch = max(l.newestEpoch, c.End.Epoch)
			// A source that has no later generation was left behind by the salvage, which may never have read it.
			leftBehind := slices.ContainsFunc(newest, func(n Claim) bool { return n.generation() == c.generation() })
			switch kept := l.set.isKept(c); {
			case kept && l.keeps(ctx, HeadOf(c.End)):
				l.Through = later(l.Through, c.Through)
			case kept && !l.isOnAnyBranch(ctx, HeadOf(c.End)):
				l.fallShortOf(source, c.End.Index)
			case !kept && !leftBehind && outlasts(c, source) && !l.keeps(ctx, HeadOf(c.End)):
				l.doubtSuccession(source, c)
			case !kept && leftBehind && !l.keeps(ctx, HeadOf(c.End)):
				why := fmt.Errorf("%s has this generation through %s, with entries of shard %v that generation %s lacks", source.Name, clock(c.Through), l.id, l.set.generation())
				l.doubts = append(l.doubts, Doubt{Name: c.generation(), Why: why})
			}
			claimed = claimed || l.set.isKept(c)
		}
	}
	return claimed
}

func later(a, b time.Time) time.Time {
	if b.After(a) {
		return b
	}
	return a
}
