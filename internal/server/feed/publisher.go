package feed

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/transport/peer"
)

// watchLasts is how long a node goes on telling one that has stopped asking.
const watchLasts = 10 * pollEvery

// Replica is what is published of a shard.Shard.
type Replica interface {
	Role() (shard.Role, topology.Epoch)
	Newest(after uint64, maxBytes int) (horizon shardlog.Point, entries []shardlog.Entry)
}

// news is how a replica stands after a turn.
type news struct {
	shard   topology.ShardID
	role    shard.Role
	horizon shardlog.Point
	entries []shardlog.Entry // They end at the horizon. Any may be left out before them, or all.
}

// publisher tells the nodes that watch this one's replicas what those release. Nothing is acknowledged
// or sent again: a watcher that misses an entry sees that from the next horizon, and fetches it.
type publisher struct {
	watched atomic.Bool // Lets a turn pass by without the lock.

	mu       sync.Mutex
	watchers map[topology.NodeID]*watcher
}

type watcher struct {
	askedAt time.Time
	owed    bool // It has asked since it was last told, and so hears of the shards with nothing new too.
	// near means that it is in this site. Any other gets only horizons, and fetches the
	// entries at its readers' pace, because a thin link must not be filled unasked.
	near bool
	told map[topology.ShardID]uint64
}

// watch replaces what a node last asked for.
func (p *publisher) watch(by topology.NodeID, near bool, shards []topology.ShardID) {
	p.mu.Lock()
	defer p.mu.Unlock()
	var toldBefore map[topology.ShardID]uint64
	if before := p.watchers[by]; before != nil {
		toldBefore = before.told
	}
	w := &watcher{askedAt: time.Now(), owed: true, near: near, told: make(map[topology.ShardID]uint64, len(shards))}
	for _, id := range shards {
		w.told[id] = toldBefore[id]
	}
	p.watchers[by] = w
	p.watched.Store(true)
}

func (p *publisher) publish(replica func(topology.ShardID) Replica, tell func(topology.NodeID, []news)) {
	if !p.watched.Load() {
		return
	}
	p.mu.Lock()
	defer p.mu.Unlock()
	for id, w := range p.watchers {
		if time.Since(w.askedAt) > watchLasts {
			delete(p.watchers, id)
		} else if all := w.gather(replica); len(all) > 0 {
			tell(id, all)
		}
	}
	p.watched.Store(len(p.watchers) > 0)
}

func (w *watcher) gather(replica func(topology.ShardID) Replica) (all []news) {
	size := 0
	for id, told := range w.told {
		r, n := replica(id), news{shard: id}
		if n.horizon, n.entries = r.Newest(told, fullPage); n.horizon.Index == told && !w.owed {
			continue
		}
		if !w.near || size > peer.MaxPayload/2 {
			n.entries = nil
		}
		for _, e := range n.entries {
			size += entryOverhead + len(e.Data)
		}
		n.role, _ = r.Role()
		all, w.told[id] = append(all, n), n.horizon.Index
	}
	w.owed = false
	return all
}
