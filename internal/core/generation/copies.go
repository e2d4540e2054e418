package generation

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Stores, backups and the volumes that a rebuilding replica has copied may hold entries that no remaining log does.
// Package copies joins them. To a salvage the result is one more tail, as a witness's log is, and all of it is committed.

// Copies is all of those.
type Copies interface {
	// Follow visits the entries that they can add to a log. visit must keep none of their memory.
	Follow(id topology.ShardID, base Base, visit func(shardlog.Entry) error) (Tail, error)
	// Check refuses a plan if they may hold bets that it lacks, and that the operator has not given up.
	Check(*Plan) error
}

// Remains is what a salvage has found on the disks.
type Remains struct {
	Current *Plan
	Cluster Cluster
	// Rebuilding has the shards of which each node may have copied some volumes, and has yet to join them to its log.
	Rebuilding map[topology.NodeID][]topology.ShardID
}

// Base is a log from which to go on.
type Base struct {
	End shardlog.Place
	// Has reports whether the hash of an earlier entry begins with some bytes. It is nil if there are no disks.
	Has func(index uint64, hash []byte) bool
}

// Tail is what Copies.Follow has found.
type Tail struct {
	Furthest uint64         // The last entry that is known to have been committed, even if it cannot be had.
	Epoch    topology.Epoch // The highest of any history that the copies have.
	// Entries reads again at least the first of a range that was visited.
	Entries func(first, last uint64) ([]shardlog.Entry, error)
}

// outside stands for the copies, among the nodes that hold a log.
var outside = topology.StoreOf(topology.North)

// keptTail is one that is part of a plan.
type keptTail struct {
	Tail
	after uint64
}

func (c *Command) openCopies(current *Plan) (err error) {
	if c.OpenCopies == nil {
		return nil
	}
	found := Remains{current, c.stopped[0].Cluster, map[topology.NodeID][]topology.ShardID{}}
	for _, a := range c.stopped {
		for slot, id := range topology.Shards(len(a.Holdings) / 2) {
			if a.node.Site().IsRegion() && a.Holdings[slot].Base.Index > 0 {
				found.Rebuilding[a.node] = append(found.Rebuilding[a.node], id)
			}
		}
	}
	c.tails = map[topology.ShardID][]keptTail{}
	c.copies, err = c.OpenCopies(found)
	return err
}

// judgeWithCopies follows the copies from all that a full replica knows to be committed. A disk's tail may then
// bridge a gap in them, so it follows them again from the end of the verdict, until neither adds to the other.
func (c *Command) judgeWithCopies(id topology.ShardID, rank []topology.NodeID, logs []held) (v verdict, err error) {
	full := slices.DeleteFunc(slices.Clone(logs), held.isTail)
	if c.copies == nil || len(full) == 0 {
		return c.judgeChecked(id, rank, logs)
	}
	best := slices.MaxFunc(full, func(a, b held) int { return cmp.Compare(a.Committed.Index, b.Committed.Index) })
	v = verdict{ShardPlan: ShardPlan{Shard: id, End: best.Committed}, log: keptLog{{best, 1, best.Committed}}}
	for {
		base := v.End
		h := held{node: outside, Holding: shard.Holding{Base: base, Committed: base, End: base, Epochs: []shardlog.Point{base.Point}}}
		tail, err := c.follow(v, h.extend)
		if err != nil {
			return v, err
		}
		takes := h.End != base
		if takes {
			c.tails[id] = append(c.tails[id], keptTail{tail, base.Index})
			v, err = c.judgeChecked(id, rank, append(slices.Clone(logs), h))
			// The operator chooses between ledgers by naming nodes, and has named none for this. Copies.Check speaks of what is left out.
			if _, conflict := errors.AsType[*ConflictError](err); conflict {
				takes, c.tails[id] = false, c.tails[id][:len(c.tails[id])-1]
			}
		}
		if takes {
			logs = append(slices.Clone(logs), h)
		} else {
			v, err = c.judgeChecked(id, rank, logs)
		}
		if err != nil || v.End == h.End || v.End == base {
			v.Missing, v.newestEpoch = max(v.Missing, tail.Furthest-min(tail.Furthest, v.End.Index)), max(tail.Epoch, h.End.Epoch)
			return v, err
		}
	}
}

func (c *Command) judgeChecked(id topology.ShardID, rank []topology.NodeID, logs []held) (verdict, error) {
	v, err := c.judgeReadable(id, rank, logs)
	if err == nil {
		err = c.checkClaims(v)
	}
	return v, err
}

// follow visits what the copies add to a verdict's log. It takes an entry that has rotted to agree with them, as checkClaims does.
//
// Any other failure to read that log ends the run. The copies would otherwise seem to be of another
// history, and the operator would be told to give up bets that only a slow or restarted node had hidden.
func (c *Command) follow(v verdict, visit func(shardlog.Entry) error) (Tail, error) {
	var unread error
	has := func(index uint64, hash []byte) bool {
		place, err := c.placeAt(v, index)
		if _, rotted := errors.AsType[*rotError](err); rotted {
			return true
		}
		unread = cmp.Or(unread, err)
		return err == nil && bytes.HasPrefix(place.Hash[:], hash)
	}
	tail, err := c.copies.Follow(v.Shard, Base{v.End, has}, visit)
	return tail, cmp.Or(unread, err)
}

// extend takes a committed entry, if it continues the log's chain.
func (h *held) extend(e shardlog.Entry) error {
	if e.Index != h.End.Index+1 || !e.Follows(h.End.Hash) {
		return fmt.Errorf("a copy's entry %d does not follow the one before it", e.Index)
	}
	if e.Epoch != h.End.Epoch {
		h.Epochs = append(h.Epochs, e.Point)
	}
	h.End, h.Committed = e.Place(), e.Place()
	return nil
}

// readCopies takes the step Read for them.
func (c *Command) readCopies(req Request) (reply Reply, err error) {
	for _, tail := range slices.Backward(c.tails[req.Shard]) {
		if tail.after < req.First {
			reply.Entries, err = tail.Entries(req.First, req.Last)
			break
		}
	}
	return reply, err
}
