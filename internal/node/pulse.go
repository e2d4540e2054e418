package node

import (
	"math"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

const (
	pulseEvery = 50 * time.Millisecond
	// silentAfter is how long a node may go without a pulse before calls avoid it.
	silentAfter = 200 * time.Millisecond
)

// pulse is what each node tells each other one, on a beat and on any change.
type pulse struct {
	posts    []post // By slot. Zero where the sender's replica is dormant.
	registry registry.Stamp
	leaving  bool
	// verified means that the sender has checked its whole log since it booted.
	verified bool
	// earlier is the highest mark that the sender saw from the receiver's disk
	// before the receiver's present boot.
	earlier diskMark
	// deaf means that the sender does not hear the receiver. Calls sent to it would pile
	// up on the way, and arrive all at once, stale, when the link healed.
	deaf bool
}

// post is what other nodes need to know of a replica.
type post struct {
	role  shard.Role
	epoch topology.Epoch
	// placed is an owner's word that the shard's voters are those that the
	// pulse's registry asks for.
	placed bool
}

func (p post) pack() uint64 {
	packed := uint64(p.epoch)<<5 | uint64(p.role)
	if p.placed {
		packed |= 1 << 4
	}
	return packed
}

func unpackPost(v uint64) post {
	return post{role: min(shard.Role(v&7), shard.Owning), epoch: topology.Epoch(v >> 5), placed: v&(1<<4) != 0}
}

type diskMark struct {
	incarnation topology.Incarnation
	mark        topology.Mark
}

func (p *pulse) post(slot int) post {
	if slot >= len(p.posts) {
		return post{}
	}
	return p.posts[slot]
}

// inTouch reports whether the sender is under some shard's lease, and so is not cut off.
func (p *pulse) inTouch() bool {
	return slices.ContainsFunc(p.posts, func(p post) bool { return p.role >= shard.Following })
}

// routesAlike reports whether two pulses of one node lead to the same routes.
func (p *pulse) routesAlike(q *pulse) bool {
	return p != nil && q != nil && slices.Equal(p.posts, q.posts) && p.registry == q.registry && p.leaving == q.leaving && p.deaf == q.deaf
}

func (p *pulse) append(b []byte) []byte {
	b = wire.Uint(wire.Uint(wire.Word(b, p.earlier.incarnation), p.earlier.mark), len(p.posts))
	for _, post := range p.posts {
		b = wire.Uint(b, post.pack())
	}
	b = wire.Uint(wire.Uint(b, p.registry.Epoch), p.registry.Position)
	return wire.Bool(wire.Bool(wire.Bool(b, p.leaving), p.verified), p.deaf)
}

func readPulse(r *wire.Reader) *pulse {
	p := &pulse{earlier: diskMark{topology.Incarnation(r.Word()), topology.Mark(r.Uint())}}
	p.posts = make([]post, min(r.Count(), math.MaxUint16))
	for i := range p.posts {
		p.posts[i] = unpackPost(r.Uint())
	}
	p.registry = registry.Stamp{Epoch: topology.Epoch(r.Uint()), Position: r.Uint()}
	p.leaving, p.verified, p.deaf = r.Bool(), r.Bool(), r.Bool()
	return p
}
