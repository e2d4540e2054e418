package copies

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// inventory is every source's files of one shard, and what has been learned by reading them.
type inventory struct {
	id    topology.ShardID
	links []*link // By where they begin, and then the longest first.
	from  uint64  // See Source.List.
	// thorough means that it has Source.LooseEnds too. That costs a listing for each volume, which a salvage, with every shard stopped, cannot afford.
	// Nor need it: the disks have chosen its history.
	thorough bool
	unlisted []Doubt
	failures int // How many files have failed.
}

// link is a range of the chain, and all the files that hold just that range.
type link struct {
	prev, end Head
	files     []*listedFile
	places    map[uint64]shardlog.Place // Those that have been read.
	visited   bool                      // The present log has its entries, so no later failure can take them away.
}

type listedFile struct {
	File
	source *Source
	err    error // Its first failure.
}

func (k *link) usable() bool {
	return k.visited || slices.ContainsFunc(k.files, func(f *listedFile) bool { return f.err == nil })
}

func (k *link) covers(index uint64) bool { return k.prev.Index < index && index <= k.end.Index }

func newInventory(id topology.ShardID) *inventory { return &inventory{id: id, from: math.MaxUint64} }

// list adds the files that an earlier listing may have left out. It reports whether there could be any.
func (v *inventory) list(ctx context.Context, sources []*Source, from uint64) bool {
	if from >= v.from {
		return false
	}
	v.from, v.unlisted = from, nil
	byRange := map[[2]Head]*link{}
	for _, k := range v.links {
		byRange[[2]Head{k.prev, k.end}] = k
	}
	for _, source := range sources {
		files, err := source.List(ctx, v.id, from)
		if err == nil && v.thorough && source.LooseEnds != nil {
			var ends []File
			ends, err = source.LooseEnds(ctx, v.id, from)
			files = append(files, ends...)
		}
		if err != nil {
			v.unlisted = append(v.unlisted, Doubt{Name: source.Name, Why: fmt.Errorf("it cannot be read in full: %w", err)})
		}
		for _, f := range files {
			k := byRange[[2]Head{f.Prev, f.End}]
			if k == nil {
				k = &link{prev: f.Prev, end: f.End}
				byRange[[2]Head{f.Prev, f.End}], v.links = k, append(v.links, k)
			}
			if !slices.ContainsFunc(k.files, func(known *listedFile) bool { return known.source == source && known.Name == f.Name }) {
				k.files = append(k.files, &listedFile{File: f, source: source})
			}
		}
	}
	slices.SortStableFunc(v.links, func(a, b *link) int {
		return cmp.Or(cmp.Compare(a.prev.Index, b.prev.Index), cmp.Compare(b.end.Index, a.end.Index))
	})
	return true
}

func (v *inventory) fail(f *listedFile, err error) {
	if f.err == nil {
		f.err, v.failures = fmt.Errorf("in %s: %w", f.source.Name, err), v.failures+1
	}
}

// place reads that of one of a link's entries. A file that has failed elsewhere may still give it.
func (v *inventory) place(ctx context.Context, k *link, index uint64) (_ shardlog.Place, known bool) {
	if p, tried := k.places[index]; tried {
		return p, p.Hash.Known()
	}
	if k.places == nil {
		k.places = map[uint64]shardlog.Place{}
	}
	for _, f := range k.files {
		entries, err := f.Entries(ctx, index, index)
		if err == nil {
			k.places[index] = entries[0].Place()
			return k.places[index], true
		}
		v.fail(f, err)
	}
	k.places[index] = shardlog.Place{}
	return shardlog.Place{}, false
}

// passesThrough reports whether a head is known to be on a link, or at either of its ends.
func (v *inventory) passesThrough(ctx context.Context, k *link, h Head) bool {
	if h.Index <= k.prev.Index || h.Index >= k.end.Index {
		return h == k.prev || h == k.end
	}
	p, known := v.place(ctx, k, h.Index)
	return known && HeadOf(p) == h
}

// entries reads from the first file of some links that can supply any of a range.
func (v *inventory) entries(ctx context.Context, links []*link, first, last uint64) ([]shardlog.Entry, error) {
	failure := fmt.Errorf("the copy lacks entry %d", first)
	for _, d := range v.unlisted {
		failure = fmt.Errorf("%s: %w", d.Name, d.Why)
	}
	for _, k := range links {
		if !k.covers(first) {
			continue
		}
		for _, f := range k.files {
			entries, err := f.Entries(ctx, first, min(last, k.end.Index))
			if err == nil {
				return entries, nil
			}
			v.fail(f, err)
			failure = f.err
		}
	}
	return nil, failure
}

// route is some links, each of which begins on the one before. Beyond that place, the one before may be of another history.
type route []*link

func (r route) last() *link { return r[len(r)-1] }

// at returns the link from which a route takes an entry, or nil, and the last entry that it takes from there.
func (r route) at(index uint64) (_ *link, last uint64) {
	next, _ := slices.BinarySearchFunc(r, index, func(k *link, index uint64) int { return cmp.Compare(k.prev.Index, index) })
	switch {
	case next == 0 || !r[next-1].covers(index):
		return nil, 0
	case next < len(r):
		return r[next-1], r[next].prev.Index
	}
	return r.last(), r.last().end.Index
}

// branches returns a route from a base to each place beyond which no usable file leads. It also returns the links that no route can take.
func (v *inventory) branches(ctx context.Context, base Head) (all []route, stranded []*link) {
	before := map[*link]*link{} // Nil for a link that passes through the base.
	endingAt := map[Head]*link{}
	var reached, open []*link // The second are those that end beyond the start of the present link.
	for _, k := range v.links {
		open = slices.DeleteFunc(open, func(o *link) bool { return o.end.Index <= k.prev.Index })
		joins := false
		switch {
		case !k.usable() || k.end.Index <= base.Index:
		case k.prev.Index <= base.Index:
			joins = v.passesThrough(ctx, k, base)
		case endingAt[k.prev] != nil:
			before[k], joins = endingAt[k.prev], true
		default:
			if i := slices.IndexFunc(open, func(o *link) bool { return v.passesThrough(ctx, o, k.prev) }); i >= 0 {
				before[k], joins = open[i], true
			}
		}
		if !joins {
			stranded = append(stranded, k)
			continue
		}
		reached, open, endingAt[k.end] = append(reached, k), append(open, k), cmp.Or(endingAt[k.end], k)
	}
	for _, tip := range v.tips(ctx, reached, reached) {
		var r route
		for k := tip; k != nil; k = before[k] {
			r = append(r, k)
		}
		slices.Reverse(r)
		all = append(all, r)
	}
	return all, stranded
}

// tips returns a link for each end of some from which none of the others goes on.
func (v *inventory) tips(ctx context.Context, some, others []*link) (tips []*link) {
	passed := map[Head]bool{}
	for _, k := range others {
		passed[k.prev] = true
	}
	for _, k := range some {
		goesOn := func(o *link) bool { return o.end.Index > k.end.Index && v.passesThrough(ctx, o, k.end) }
		if !passed[k.end] && !slices.ContainsFunc(others, goesOn) {
			tips = append(tips, k)
		}
		passed[k.end] = true
	}
	return tips
}

// whyNot explains why an entry could not be had, if any file that should hold it has failed.
func (v *inventory) whyNot(index uint64) error {
	const maxNamed = 4
	var failures []error
	for _, k := range v.links {
		for _, f := range k.files {
			if k.covers(index) && f.err != nil && len(failures) < maxNamed {
				failures = append(failures, f.err)
			}
		}
	}
	return errors.Join(failures...)
}
