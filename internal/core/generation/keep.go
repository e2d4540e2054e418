package generation

import (
	"cmp"
	"fmt"
	"slices"
	"sort"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// This file decides what a salvage keeps of one shard. Of the logs that the disks can supply without a gap, it is the
// one with the highest epoch, and then index, that has every entry which some disk knows to be committed.
//
// The highest alone would not do. An owner may have won epoch 2 and written nothing but its grant, before the owner of
// epoch 3 committed an entry of epoch 1 at that index. If the logs of epoch 3 are lost, that entry is only in a lower log.

// held is one node's log of the shard.
type held struct {
	node topology.NodeID
	shard.Holding
	rotted []uint64 // The entries that it is known to be unable to read, in order.
}

// Hole is a range of one shard's entries that cannot be read.
type Hole struct {
	Shard       topology.ShardID
	First, Last uint64
}

func indexesIn(holes []Hole, id topology.ShardID) (indexes []uint64) {
	for _, h := range holes {
		for index := h.First; h.Shard == id && index <= h.Last; index++ {
			indexes = append(indexes, index)
		}
	}
	slices.Sort(indexes)
	return indexes
}

// isTail reports whether the log is a witness's, a store's, or that of a replica which has skipped and so is no more than a witness.
func (h held) isTail() bool { return !h.node.Site().IsRegion() || h.node.IsStore() || h.Base.Index > 0 }

// keptLog is a full replica's log, and after it any tails that only witnesses have. Each part replaces all from its first entry on.
type keptLog []part

type part struct {
	held
	first uint64
	last  shardlog.Place // It has no hash if the part stops short of a rotten entry.
}

// tailAfter returns what a witness can supply after an index, which is up to the first entry that it cannot read.
func (h held) tailAfter(shared uint64) part {
	p := part{h, shared + 1, h.End}
	if i := slices.IndexFunc(h.rotted, func(index uint64) bool { return index > shared && index <= h.End.Index }); i >= 0 {
		p.last = shardlog.Place{Point: h.Point(h.rotted[i] - 1)}
	}
	return p
}

func (l keptLog) holder() topology.NodeID { return l[0].node }
func (l keptLog) end() shardlog.Place     { return l[len(l)-1].last }

// partAt returns the part that has an index, which must not be beyond the end, and the last index that it supplies.
func (l keptLog) partAt(index uint64) (p part, last uint64) {
	i := len(l) - 1
	for last = l.end().Index; i > 0 && l[i].first > index; i-- {
		last = min(last, l[i].first-1)
	}
	return l[i], last
}

func (l keptLog) point(index uint64) shardlog.Point {
	p, _ := l.partAt(index)
	return p.Point(index)
}

func (l keptLog) holds(p shardlog.Point) bool {
	return p.Index <= l.end().Index && l.point(p.Index) == p
}

// sharedWith returns the last index up to which h is the same log. The two must share h's base.
func (l keptLog) sharedWith(h held) uint64 {
	after := sort.Search(int(h.End.Index-h.Base.Index), func(i int) bool { return !l.holds(h.Point(h.Base.Index + 1 + uint64(i))) })
	return h.Base.Index + uint64(after)
}

func inRaftOrder(a, b shardlog.Point) int {
	return cmp.Or(cmp.Compare(a.Epoch, b.Epoch), cmp.Compare(a.Index, b.Index))
}

// suppliable lists every log that a full replica has, or could be given from the witnesses' tails.
func suppliable(logs []held) (all []keptLog) {
	var witnesses []held
	for _, h := range logs {
		if h.isTail() {
			witnesses = append(witnesses, h)
		} else {
			all = append(all, keptLog{{h, 1, h.End}})
		}
	}
	slices.SortStableFunc(witnesses, func(a, b held) int { return cmp.Compare(a.Base.Index, b.Base.Index) }) // One's tail may reach the next one's base.
	for _, w := range witnesses {
		for _, l := range all {
			if !l.holds(w.Base.Point) {
				continue
			}
			if tail := w.tailAfter(l.sharedWith(w)); tail.first <= tail.last.Index {
				all = append(all, append(slices.Clone(l), tail))
			}
		}
	}
	return all
}

func anyHolds(logs []keptLog, p shardlog.Point) bool {
	return slices.ContainsFunc(logs, func(l keptLog) bool { return l.holds(p) })
}

// chooseLog takes, of logs that end alike, the one with the least to copy. If none has all that is
// known to be committed, there are two ledgers. It then returns the highest, and account finds the conflict.
func chooseLog(candidates []keptLog, logs []held) keptLog {
	sound := slices.DeleteFunc(slices.Clone(candidates), func(l keptLog) bool {
		dropped := func(committed shardlog.Point) bool { return !l.holds(committed) && anyHolds(candidates, committed) }
		return slices.ContainsFunc(logs, func(h held) bool { return dropped(h.Committed.Point) || dropped(h.Floor) })
	})
	if len(sound) == 0 {
		sound = candidates
	}
	return slices.MaxFunc(sound, func(a, b keptLog) int {
		return cmp.Or(inRaftOrder(a.end().Point, b.end().Point), cmp.Compare(a.inPlace(), b.inPlace()))
	})
}

// inPlace returns how many of the log's entries its holder already has.
func (l keptLog) inPlace() uint64 { return l.sharedWith(l[0].held) }

// CutOff is some entries of one node's log that a salvage does not keep.
type CutOff struct {
	Shard       topology.ShardID
	Node        topology.NodeID
	First, Last uint64
	// BeyondGap means that they follow entries which no remaining disk can read, and are likely to hold bets that were
	// answered. Otherwise the kept log has other entries in their place, and no disk knows these to have been committed.
	BeyondGap bool
}

// verdict is what becomes of one shard.
type verdict struct {
	ShardPlan
	log        keptLog
	cutOff     []CutOff
	unreadable []Hole
	// claims are the committed places whose points are on the kept log. Their hashes must be too.
	claims      []claim
	newestEpoch topology.Epoch // Of the copies.
}

type claim struct {
	node topology.NodeID
	shardlog.Place
}

// judge plans one shard. rank is where placement wants it.
func judge(id topology.ShardID, rank []topology.NodeID, logs []held) (verdict, error) {
	v, candidates := verdict{ShardPlan: ShardPlan{Shard: id}}, suppliable(logs)
	if !slices.ContainsFunc(logs, func(h held) bool { return h.node.Site().IsRegion() }) {
		return v, &NoMajorityError{id, slices.DeleteFunc(slices.Clone(rank), func(n topology.NodeID) bool { return !n.Site().IsRegion() })}
	} else if len(candidates) == 0 {
		return v, fmt.Errorf("no remaining node has the start of the log of shard %v: %w", id, ErrNoHistory)
	}
	v.log = chooseLog(candidates, logs)
	v.End = v.log.end()
	for _, h := range logs {
		if err := v.account(h, h.isTail() && !anyHolds(candidates, h.Committed.Point)); err != nil {
			return v, err
		}
	}
	v.findUnreadable(logs)
	v.Voters = chooseVoters(rank, logs, v.log.holder())
	missing := slices.DeleteFunc(slices.Clone(v.Voters), func(n topology.NodeID) bool {
		return slices.ContainsFunc(logs, func(h held) bool { return h.node == n })
	})
	if 2*len(missing) >= len(v.Voters) { // No site holds a majority, so any that remains spans two.
		return v, &NoMajorityError{id, missing}
	}
	// An empty witness would otherwise be sent the whole log before the shard could commit, if a region is empty too.
	for _, h := range logs {
		if h.isTail() && h.End.Index == 0 && slices.Contains(v.Voters, h.node) {
			v.Restarts = append(v.Restarts, h.node)
		}
	}
	return v, nil
}

// findUnreadable notes the holes in the holder's log that no other disk can fill.
func (v *verdict) findUnreadable(logs []held) {
	for _, index := range v.log[0].rotted {
		hasCopy := func(h held) bool {
			_, rotted := slices.BinarySearch(h.rotted, index)
			return !rotted && index > h.Base.Index && index <= h.End.Index && v.log.holds(h.Point(index))
		}
		switch n := len(v.unreadable); {
		case index > v.log.inPlace() || slices.ContainsFunc(logs, hasCopy):
		case n > 0 && v.unreadable[n-1].Last+1 == index:
			v.unreadable[n-1].Last++
		default:
			v.unreadable = append(v.unreadable, Hole{v.Shard, index, index})
		}
	}
}

// account notes what the kept log leaves of another.
func (v *verdict) account(h held, beyondGap bool) error {
	for _, committed := range []shardlog.Point{h.Committed.Point, h.Floor} {
		if !v.log.holds(committed) {
			v.Missing = max(v.Missing, 1, committed.Index-min(committed.Index, v.End.Index))
		}
	}
	cut := CutOff{Shard: v.Shard, Node: h.node, Last: h.End.Index}
	switch {
	case v.log.holds(h.Committed.Point):
		v.claims = append(v.claims, claim{h.node, h.Committed})
		v.InBoth.Index = max(v.InBoth.Index, h.InBoth)
		shared := v.log.sharedWith(h)
		if shared == h.End.Index && h.End != h.Committed {
			v.claims = append(v.claims, claim{h.node, h.End})
		}
		cut.First, cut.BeyondGap = shared+1, shared == v.End.Index // Only a rotten entry keeps a log from going on so.
	case beyondGap:
		v.Restarts = append(v.Restarts, h.node)
		if cut.First, cut.BeyondGap = h.Base.Index+1, true; v.log.holds(h.Base.Point) {
			cut.First = v.log.sharedWith(h) + 1
		}
	default:
		return &ConflictError{Shard: v.Shard, Index: h.Committed.Index, Kept: v.log.holder(), Other: h.node}
	}
	dropped := h.Dropped
	if cut.First <= cut.Last {
		v.cutOff, dropped = append(v.cutOff, cut), h.Point(cut.First)
	}
	if dropped.Index > 0 && !slices.Contains(v.Dropped, dropped) {
		v.Dropped = append(v.Dropped, dropped)
	}
	return nil
}

// chooseVoters fills as many seats in each site as placement does. The holder has one, since only its log can win. Then come the
// remaining nodes with the latest logs, which have the least to fetch, and last those that are given up. Ordinary swaps do the rest.
func chooseVoters(rank []topology.NodeID, logs []held, holder topology.NodeID) (voters []topology.NodeID) {
	preference := func(h held) int {
		if i := slices.Index(rank, h.node); i >= 0 {
			return i
		}
		return len(rank)
	}
	logs = slices.DeleteFunc(slices.Clone(logs), func(h held) bool { return h.node.IsStore() })
	slices.SortStableFunc(logs, func(a, b held) int {
		return cmp.Or(inRaftOrder(b.End.Point, a.End.Point), cmp.Compare(preference(a), preference(b)))
	})
	candidates := []topology.NodeID{holder}
	for _, h := range logs {
		candidates = append(candidates, h.node)
	}
	candidates = append(candidates, rank...)
	for _, seat := range rank {
		free := func(n topology.NodeID) bool { return n.Site() == seat.Site() && !slices.Contains(voters, n) }
		voters = append(voters, candidates[slices.IndexFunc(candidates, free)])
	}
	return voters
}
