package node

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/storage/space"
)

const (
	// spaceEvery is short because a small disk's reserve lasts only a fraction of a
	// second while a replica catches up.
	spaceEvery = 50 * time.Millisecond
	// budgetWarning is the share of the witness's disk budget at which it starts to warn.
	budgetWarning = 0.25
)

// room is a node's verdict on its disk space.
type room struct {
	space.Space
	level  space.Fullness
	used   int64 // By the log.
	budget int64 // The most log that a witness may keep. Zero in a region.
}

// judgeRoom gives a witness the smaller of its configured budget and what its disk can hold.
func judgeRoom(before room, site topology.Site, free space.Space, used, witnessBudget int64) room {
	r := room{Space: free, level: free.Fullness(before.level), used: used}
	if site == topology.Witness {
		r.budget = free.Budget(used, witnessBudget)
	}
	return r
}

func (r room) full() bool      { return r.level >= space.Full || r.budget > 0 && r.used >= r.budget }
func (r room) exhausted() bool { return r.level == space.Exhausted }

// lastRoom does not ask the file system, which may hang.
func (n *Node) lastRoom() room {
	if r := n.room.Load(); r != nil {
		return *r
	}
	return room{}
}

// checkRoom measures the disk, and tells the replicas and the operator of a change.
func (n *Node) checkRoom() {
	before := n.lastRoom()
	now := judgeRoom(before, n.Self.Site(), n.disk.Space(), n.disk.LogBytes(), n.Config.WitnessBudget)
	n.room.Store(&now)
	if now.full() == before.full() && now.exhausted() == before.exhausted() {
		return
	}
	n.eachShard(func(s *shard.Shard, _ shard.Time) {
		s.SetFull(now.full())
		s.SetExhausted(now.exhausted())
	})
	log := n.Log.With("free_bytes", now.Free, "reserve_bytes", now.Reserve(), "log_bytes", now.used)
	switch {
	case now.exhausted():
		log.Error("the disk is full, and this node takes no more entries; it will catch up by itself once there is room")
	case now.full():
		log.Error("the disk is full, and bets that need this node are refused; it will carry on by itself once there is room")
	default:
		log.Info("the disk has room again")
	}
}

func (w *watcher) warnOfBudget() {
	if r := w.lastRoom(); r.budget > 0 && float64(r.used) >= budgetWarning*float64(r.budget) && due(&w.warnedAt, time.Minute) {
		w.Log.Warn("the witness is filling up, and bets will be refused when it is full; bring the missing replicas back, or give it more disk and raise witness_budget",
			"used_bytes", r.used, "budget_bytes", r.budget, "free_bytes", r.Free)
	}
}
