package node

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/shard"
)

const (
	watchEvery    = 10 * time.Millisecond
	choresEvery   = 250 * time.Millisecond
	progressEvery = 2 * time.Second
)

// watcher runs beside the loop. It sends pulses, keeps the routes fresh, and looks after the disk.
type watcher struct {
	*Node
	last                           *pulse
	pulsedAt, choresAt, progressAt time.Time
	renewed                        bool
	warnedAt, roomAt               time.Time
}

func (n *Node) watch() {
	w, ticker := watcher{Node: n}, time.NewTicker(watchEvery)
	defer ticker.Stop()
	for {
		w.pulse()
		w.refreshRoutes()
		w.noticeOldDisk()
		if err := n.disk.Damage(); err != nil {
			n.stop(err)
		}
		if due(&w.roomAt, spaceEvery) {
			n.checkRoom()
		}
		if due(&w.choresAt, choresEvery) {
			n.router.expire()
			w.warnOfBudget()
			if !n.wasReady.Load() { // It must not depend on anyone's asking in time.
				n.judgeReady(n.router.plan.Load(), n.replicaStatuses())
			}
		}
		if due(&w.progressAt, progressEvery) {
			w.showProgress()
		}
		select {
		case <-n.ctx.Done():
			return
		case <-ticker.C:
		}
	}
}

// due reports whether a period has passed since *last, and if so starts the next.
func due(last *time.Time, period time.Duration) bool {
	if time.Since(*last) < period {
		return false
	}
	*last = time.Now()
	return true
}

// pulse says nothing for a loop that is stuck. Its last posts would go on drawing
// calls, this node's own included, that nobody would answer.
func (w *watcher) pulse() {
	if w.loop.stuck() {
		return
	}
	roster := w.roster.Load()
	p := &pulse{posts: make([]post, len(w.replicas)), registry: roster.Stamp, leaving: w.leaving.Load(), verified: w.disk.Verification().Done}
	for slot, r := range w.replicas {
		p.posts[slot] = unpackPost(r.post.Load())
		if status := r.status.Load(); status != nil {
			p.posts[slot].placed = slices.Equal(status.PlacedAs, roster.ranks[slot])
		}
	}
	w.neighbors.pulsed(w.Self, p)
	if due(&w.pulsedAt, pulseEvery) || !p.routesAlike(w.last) {
		w.neighbors.send(*p)
	}
	w.last = p
}

func (w *watcher) refreshRoutes() {
	lost := w.neighbors.takeLost()
	if w.neighbors.changed.Swap(false) {
		w.replan()
	}
	for _, nb := range lost {
		w.router.reroute(nb)
	}
}

// noticeOldDisk acts on a peer's word that the disk was rolled back. Safety does
// not wait for this, since every boot is suspect. It tells the operator, and it
// stops a majority of disks that are known to be bad from holding an election.
func (w *watcher) noticeOldDisk() {
	if w.renewed || !w.neighbors.oldDisk.Load() {
		return
	}
	w.renewed = true
	w.Log.Warn("this disk is older than its peers remember; the node will rebuild what it lost from them")
	if err := w.disk.Renew(); err != nil {
		w.stop(err)
		return
	}
	incarnation := w.disk.Incarnation()
	w.eachShard(func(s *shard.Shard, _ shard.Time) { s.Reincarnate(incarnation) })
}

// showProgress logs how a rebuild is going.
func (w *watcher) showProgress() {
	var lagging int
	var applied, released uint64
	for _, st := range w.replicaStatuses() {
		if st.Owner != 0 && (st.Role == shard.Unvouched || st.Role == shard.Behind) {
			lagging++
		}
		applied, released = applied+st.Applied, released+max(st.Applied, st.Released)
	}
	if lagging > 0 {
		w.Log.Info("catching up", "shards", lagging, "entries", applied, "of", released)
	}
}
