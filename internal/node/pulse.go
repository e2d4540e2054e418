package node

import (
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/internal/peer"
	"github.com/kestrel-odds/homeward/internal/shard"
	"github.com/kestrel-odds/homeward/internal/topology"
	"github.com/kestrel-odds/homeward/internal/wire"
)

const (
	pulseEvery = 50 * time.Millisecond
	// silentAfter is how long a node may go without a pulse before calls avoid it.
	silentAfter = 200 * time.Millisecond
)

// pulse is what each node tells each other one, on a beat and on any change.
type pulse struct {
	posts []post // By slot. Zero where the sender keeps no replica.
	// earlier is the highest mark that the sender saw from the receiver's disk
	// before the receiver's present boot.
	earlier diskMark
	// verified means that the sender has checked its whole log since it booted.
	verified bool
}

// post is a replica's role and epoch.
type post struct {
	role  shard.Role
	epoch topology.Epoch
}

func (p post) pack() uint64 { return uint64(p.epoch)<<3 | uint64(p.role) }
func unpackPost(v uint64) post {
	return post{min(shard.Role(v&7), shard.Owning), topology.Epoch(v >> 3)}
}

type diskMark struct {
	incarnation topology.Incarnation
	mark        topology.Mark
}

func (p *pulse) append(b []byte) []byte {
	b = wire.Uint(wire.Uint(wire.Word(b, p.earlier.incarnation), p.earlier.mark), len(p.posts))
	for _, post := range p.posts {
		b = wire.Uint(b, post.pack())
	}
	return wire.Bool(b, p.verified)
}

func readPulse(r *wire.Reader) pulse {
	p := pulse{earlier: diskMark{topology.Incarnation(r.Word()), topology.Mark(r.Uint())}}
	p.posts = make([]post, min(r.Count(), math.MaxUint16))
	for i := range p.posts {
		p.posts[i] = unpackPost(r.Uint())
	}
	p.verified = r.Bool()
	return p
}

// neighbors is what a node has heard from all the nodes, itself included.
type neighbors struct {
	node    *Node
	byID    map[topology.NodeID]*neighbor
	changed atomic.Bool // Since the routes were planned.
	oldDisk atomic.Bool // A peer has seen this disk further on than it booted.
}

type neighbor struct {
	caller shard.Caller

	mu       sync.Mutex
	boot     topology.Boot
	lastBoot topology.Boot // The one before.
	latest   diskMark
	earlier  diskMark // From its boots before this one.
	posts    []post   // Nil while it is silent.
	verified bool
	pulsedAt time.Time
	lost     bool // It went silent or restarted, and its calls have yet to be rerouted.
}

func (ns *neighbors) init(n *Node) {
	ns.node, ns.byID = n, map[topology.NodeID]*neighbor{}
	for _, id := range n.layout.Nodes {
		ns.byID[id] = &neighbor{caller: remoteCaller{n, id}, pulsedAt: n.started}
	}
}

func (ns *neighbors) caller(id topology.NodeID) shard.Caller { return ns.byID[id].caller }

// heard notes the boot and the mark that came with a frame.
func (ns *neighbors) heard(from peer.Sender) {
	nb := ns.byID[from.Node]
	nb.mu.Lock()
	defer nb.mu.Unlock()
	if from.Boot == nb.lastBoot {
		// A frame from an old connection. Taken for a restart, it would make the
		// present boot's marks pass for earlier ones, and a good disk for old.
		return
	}
	if nb.boot != from.Boot {
		nb.boot, nb.lastBoot = from.Boot, nb.boot
		nb.earlier, nb.posts, nb.lost = nb.latest, nil, true
		ns.changed.Store(true)
	}
	if from.Incarnation != nb.latest.incarnation || from.Mark > nb.latest.mark {
		nb.latest = diskMark{from.Incarnation, from.Mark}
	}
}

func (ns *neighbors) pulsed(from topology.NodeID, p pulse) {
	if disk := ns.node.disk; p.earlier.incarnation == disk.Incarnation() && p.earlier.mark > disk.BootMark() {
		ns.oldDisk.Store(true)
	}
	nb := ns.byID[from]
	nb.mu.Lock()
	defer nb.mu.Unlock()
	if !slices.Equal(nb.posts, p.posts) {
		ns.changed.Store(true)
	}
	nb.posts, nb.verified, nb.pulsedAt = p.posts, p.verified, time.Now()
}

// post returns what a node last said of its replica, unless it is silent.
func (ns *neighbors) post(id topology.NodeID, slot int) (p post, heard bool) {
	nb := ns.byID[id]
	nb.mu.Lock()
	defer nb.mu.Unlock()
	if slot >= len(nb.posts) {
		return post{}, false
	}
	return nb.posts[slot], true
}

// claimsCopy reports whether a node, in the newest boot that was heard of, says
// that its replica is vouched for and up to date, and that its log is verified.
func (ns *neighbors) claimsCopy(id topology.NodeID, slot int) bool {
	nb := ns.byID[id]
	nb.mu.Lock()
	defer nb.mu.Unlock()
	return nb.verified && slot < len(nb.posts) && nb.posts[slot].role != shard.Unvouched && nb.posts[slot].role != shard.Behind
}

// takeLost returns the nodes that have gone silent or restarted since the last call.
func (ns *neighbors) takeLost() (lost []topology.NodeID) {
	for id, nb := range ns.byID {
		nb.mu.Lock()
		if nb.posts != nil && time.Since(nb.pulsedAt) > silentAfter {
			nb.posts, nb.lost = nil, true
			ns.changed.Store(true)
		}
		if nb.lost {
			nb.lost, lost = false, append(lost, id)
		}
		nb.mu.Unlock()
	}
	return lost
}

// send gives every other node a pulse.
func (ns *neighbors) send(p pulse) {
	s := ns.node.takeScratch()
	defer s.finish()
	for id, nb := range ns.byID {
		if id != ns.node.Self {
			nb.mu.Lock()
			p.earlier = nb.earlier
			nb.mu.Unlock()
			s.add(id, peer.Control, itemPulse, p.append)
		}
	}
}

func (ns *neighbors) describe() (peers []Peer) {
	for _, id := range ns.node.layout.Nodes {
		if nb := ns.byID[id]; id != ns.node.Self {
			nb.mu.Lock()
			peers = append(peers, Peer{Node: id, Heard: nb.posts != nil, Silent: time.Since(nb.pulsedAt)})
			nb.mu.Unlock()
		}
	}
	return peers
}
