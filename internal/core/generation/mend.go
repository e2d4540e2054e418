package generation

import (
	"cmp"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// An entry that has rotted on every disk may still be in a store or a backup. Either could be of a history
// that was given up, with other entries at the same points. So a node takes nothing for a hole until a
// first reading has shown that the copy's chain runs through all of it, into the node's own next entry.
//
// Entries from before the chain have only the copy's own checksums, which may come last. So the first reading must also have
// ended well, and the second sends nothing that differs from it.

// Copy reads a store or a backup. It visits each shard's entries in order, and may leave out any that are in no hole.
// If it fails, any entry that it has visited may be damaged.
type Copy func(holes []Hole, visit func(topology.ShardID, shardlog.Entry)) error

// Lender is a Copy, and what it says that it is of.
type Lender struct {
	Cluster string
	Lineage []Summary
	Read    Copy
	// Locate must be told of each hole before Read, unless it is nil.
	Locate func(Hole, Flanks)
}

// Patch is one node's hole.
type Patch struct {
	Node topology.NodeID
	Hole
	Err error // Why Mend has not filled it.

	next      uint64              // The entry that the present reading must give it next.
	end       shardlog.Place      // Of the last entry that the first reading found for it.
	unchained bool                // One of those is from before the chain.
	sums      [][sha256.Size]byte // Of each lot that the first reading found, and the second has yet to send.
	lot       []shardlog.Entry    // What one request is to carry.
	bytes     int                 // Of lot.
}

// ErrOtherHistory is a node's answer to copies that its own next entry does not follow.
var ErrOtherHistory = errors.New("the copy is of another history than this node's")

// PatchesFor joins the holes that touch, so that a sound entry follows each.
func PatchesFor(node topology.NodeID, holes []Hole) (patches []Patch) {
	for _, h := range joined(holes) {
		patches = append(patches, Patch{Node: node, Hole: h})
	}
	return patches
}

func joined(holes []Hole) (list []Hole) {
	byStart := func(a, b Hole) int { return cmp.Or(cmp.Compare(a.Shard, b.Shard), cmp.Compare(a.First, b.First)) }
	for _, h := range slices.SortedFunc(slices.Values(holes), byStart) {
		if n := len(list) - 1; n >= 0 && list[n].Shard == h.Shard && h.First <= list[n].Last+1 {
			list[n].Last = max(list[n].Last, h.Last)
		} else {
			list = append(list, h)
		}
	}
	return list
}

// Mend fills each hole that a copy can, and sets Err for the others.
func Mend(patches []Patch, from Copy, call func(topology.NodeID, Request) (Reply, error)) {
	err := offer(patches, from, (*Patch).trace)
	for i := range patches {
		if p := &patches[i]; p.unchained {
			p.Err = cmp.Or(p.Err, err)
		}
	}
	_ = offer(patches, from, func(p *Patch, e shardlog.Entry) error { return p.send(e, call) }) // Each patch that it cost has the error.
}

// offer reads the copy once, and gives each entry to the patches that want it. It returns the reading's error.
func offer(patches []Patch, from Copy, take func(*Patch, shardlog.Entry) error) error {
	var holes []Hole
	open := map[topology.ShardID][]*Patch{}
	for i := range patches {
		if p := &patches[i]; p.Err == nil {
			p.next = p.First
			holes, open[p.Shard] = append(holes, p.Hole), append(open[p.Shard], p)
		}
	}
	if len(holes) == 0 {
		return nil
	}
	err := from(joined(holes), func(id topology.ShardID, e shardlog.Entry) {
		for _, p := range open[id] {
			if p.Err == nil && e.Index == p.next && e.Index <= p.Last {
				p.Err, p.next = take(p, e), p.next+1
			}
		}
	})
	for i := range patches {
		if p := &patches[i]; p.Err == nil && p.next <= p.Last {
			p.Err = cmp.Or(err, fmt.Errorf("the copy lacks entry %d", p.next))
		}
	}
	return err
}

func (p *Patch) trace(e shardlog.Entry) error {
	if e.Index > p.First && !e.Follows(p.end.Hash) {
		return fmt.Errorf("the copy's chain is broken at entry %d", e.Index)
	}
	p.end, p.unchained = e.Place(), p.unchained || !e.Chained()
	if lot := p.gather(e); lot != nil {
		p.sums = append(p.sums, sumOf(lot))
	}
	return nil
}

// gather adds an entry to the lot, and returns that once it is full or the hole ends.
func (p *Patch) gather(e shardlog.Entry) (full []shardlog.Entry) {
	p.lot, p.bytes = append(p.lot, shardlog.Entry{Point: e.Point, Data: slices.Clone(e.Data)}), p.bytes+len(e.Data)
	if p.bytes >= MaxReadBytes/2 || e.Index == p.Last {
		full, p.lot, p.bytes = p.lot, nil, 0
	}
	return full
}

func sumOf(lot []shardlog.Entry) [sha256.Size]byte { return sha256.Sum256(mustMarshal(lot)) }

func (p *Patch) send(e shardlog.Entry, call func(topology.NodeID, Request) (Reply, error)) error {
	lot := p.gather(e)
	if lot == nil {
		return nil
	}
	if len(p.sums) == 0 || sumOf(lot) != p.sums[0] {
		return fmt.Errorf("the copy gave other bytes at its second reading, before entry %d: check its disk", e.Index+1)
	}
	p.sums = p.sums[1:]
	_, err := call(p.Node, Request{Step: Fill, Shard: p.Shard, Entries: lot, End: p.end})
	return err
}

// CheckFill is a node's check of the step Fill. before is its place before the entries, and after its entry after the hole.
func CheckFill(req Request, before shardlog.Place, after shardlog.Entry) error {
	for _, e := range req.Entries {
		if e.Index != before.Index+1 || !continues(e, before) {
			return ErrOtherHistory
		}
		before = e.Place()
	}
	if !continues(after, req.End) || before.Index > req.End.Index || before.Index == req.End.Index && before != req.End {
		return ErrOtherHistory
	}
	return nil
}

// continues is stricter than Follows, for an entry from before the chain: that comes only after another such.
func continues(e shardlog.Entry, parent shardlog.Place) bool {
	return e.Follows(parent.Hash) && (e.Chained() || parent.Hash == shardlog.UnchainedHash(parent.Point))
}
