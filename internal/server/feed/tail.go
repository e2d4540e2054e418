package feed

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// maxTailBytes is shared evenly by the shards. With 48, each holds half a second of a market that takes 25,000 bets a second.
const maxTailBytes = 32 << 20

// Tail holds the newest released entries of the shards that a node's readers follow, as their replicas publish
// them. A reader that has caught up is served from here, so each entry reaches the node once and is read from no
// disk. It is only a cache: whatever it lacks is fetched. With no reader it is empty, and sends nothing.
type Tail struct {
	status func() *node.Status
	watch  func(at topology.NodeID, shards []topology.ShardID)

	mu       sync.Mutex
	windows  map[topology.ShardID]*window
	stopping context.CancelFunc // Ends keepWatching.
}

// window is one shard's part of a Tail.
type window struct {
	readers map[chan<- struct{}]struct{}
	room    int
	source  topology.NodeID // Whose news it takes.

	heardAt time.Time
	replica shard.Status     // Only its Role and Horizon.
	entries []shardlog.Entry // With no gap. Readers keep slices of it, so no element is written twice.
	bytes   int
}

// follow signals wake whenever one of some shards has more to show, until stop is called.
func (t *Tail) follow(shards []topology.ShardID, wake chan<- struct{}) (stop func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.windows) == 0 {
		var ctx context.Context
		ctx, t.stopping = context.WithCancel(context.Background())
		go t.keepWatching(ctx)
	}
	for _, id := range shards {
		if t.windows[id] == nil {
			t.windows[id] = &window{readers: map[chan<- struct{}]struct{}{}, room: maxTailBytes / len(t.status().Routes)}
		}
		t.windows[id].readers[wake] = struct{}{}
	}
	return func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		for _, id := range shards {
			if delete(t.windows[id].readers, wake); len(t.windows[id].readers) == 0 {
				delete(t.windows, id)
			}
		}
		if len(t.windows) == 0 {
			t.stopping()
		}
	}
}

func (t *Tail) keepWatching(ctx context.Context) {
	for {
		for at, shards := range t.chooseSources() {
			t.watch(at, shards)
		}
		if pause.For(ctx, pollEvery) != nil {
			return
		}
	}
}

func (t *Tail) chooseSources() map[topology.NodeID][]topology.ShardID {
	status, sources := t.status(), map[topology.NodeID][]topology.ShardID{}
	t.mu.Lock()
	defer t.mu.Unlock()
	for id, w := range t.windows {
		if w.source = firstToKnow(status.Route(id)); w.source != 0 {
			sources[w.source] = append(sources[w.source], id)
		}
	}
	return sources
}

// firstToKnow returns the replica that learns of a release soonest, in the nearest site that has one fit to ask. That
// is where bets enter: the owner in its region, and in the other the replica that releases them at the near side.
func firstToKnow(r node.Route) topology.NodeID {
	for _, entrance := range r.Entrances {
		if r.Nearest != 0 && entrance.Site() == r.Nearest.Site() {
			return entrance
		}
	}
	return r.Nearest
}

func (t *Tail) hear(from topology.NodeID, all []news) {
	now := time.Now()
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, n := range all {
		w := t.windows[n.shard]
		if w == nil || w.source != from {
			continue
		}
		if n.horizon != w.replica.Horizon {
			w.wakeReaders()
		}
		w.heardAt, w.replica.Role, w.replica.Horizon = now, n.role, n.horizon
		for _, e := range n.entries {
			w.add(e)
		}
	}
}

// answer reports false if the want must be fetched.
func (t *Tail) answer(want Want, now time.Time) (x Excerpt, ok bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	w := t.windows[want.Shard]
	if now.Sub(w.heardAt) > watchLasts || !w.suffices(want) {
		return Excerpt{}, false
	}
	return Read(&w.replica, w, want, w.room), true
}

// suffices reports whether the window has all that Read will ask of it.
func (w *window) suffices(want Want) bool {
	after, horizon := want.After.Index, w.replica.Horizon.Index
	if want.Proven && after >= horizon {
		return true
	}
	return w.holds(after) && w.holds(horizon)
}

func (w *window) holds(index uint64) bool {
	return len(w.entries) > 0 && index-w.entries[0].Index < uint64(len(w.entries))
}

// Entries implements shard.Log. All of a window fits in one excerpt.
func (w *window) Entries(lo, hi uint64, _ int) ([]shardlog.Entry, error) {
	first := w.entries[0].Index
	return w.entries[lo-first : hi-first], nil
}

// add starts afresh unless e is next on the chain. It copies the data, which would keep a whole frame in memory.
func (w *window) add(e shardlog.Entry) {
	if w.holds(e.Index) {
		return
	}
	if !w.holds(e.Index-1) || !e.Follows(w.entries[len(w.entries)-1].Place().Hash) {
		w.entries, w.bytes = nil, 0
	}
	w.entries = append(w.entries, shardlog.Entry{Point: e.Point, Data: bytes.Clone(e.Data)})
	w.bytes += entryOverhead + len(e.Data)
	for w.bytes > w.room && len(w.entries) > 2 { // A reader needs the one at its cursor, and the next.
		w.bytes -= entryOverhead + len(w.entries[0].Data)
		w.entries = w.entries[1:]
	}
}

func (w *window) wakeReaders() {
	for wake := range w.readers {
		select {
		case wake <- struct{}{}:
		default:
		}
	}
}
