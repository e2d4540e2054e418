package node

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// spares knows what can wait. Only some of a healthy shard's messages and writes lie on a bet's
// shortest way. Say that North owns it.
//
//   - A bet that waits at the owner needs one acknowledgement from South, and the entrance there
//     gives it. It also needs the second copy in North, but that has a whole round trip in which to be made.
//   - A bet that waits at that entrance needs the owner's notice, and its partner's acknowledgement.
//
// The rest is spare: it counts only if one of those is late. A busy node lets a spare message wait
// for the next frame to the same peer, and a spare write for the next sync, but neither for much more
// than a beat. That halves its frames and its syncs. To the protocol it is only delay.
//
// A Settle is spare too, since its bet has been answered.
type spares struct {
	cfg    *Config
	pacer  *pacer
	router *router
}

// exist is false beside three seats at the witness. A majority without those is all four full replicas.
func (s spares) exist() bool { return s.pacer.busy && s.cfg.Founding.Seats == 1 }

func (s spares) include(r *replica, m *shard.Message) bool {
	if !s.exist() || !r.Pacing().Steady() {
		return false
	}
	switch body := m.Body.(type) {
	case *shard.Append:
		return m.To.Site() == s.cfg.Self.Site()
	case *shard.Ack:
		slot, _ := s.cfg.slot(m.Shard)
		route := &s.router.routes[slot]
		return m.To == route.Owner && !body.Rejected && !slices.Contains(route.Entrances, s.cfg.Self)
	case *shard.Notice:
		return body.Spare
	}
	return false
}

// writeBy returns when a replica's writes of this turn must go to the disk.
func (s spares) writeBy(r *replica, now lease.Instant) lease.Instant {
	switch {
	case !r.Pacing().Steady():
		return now
	case s.exist() && r.Pacing().Follows().Site() == s.cfg.Self.Site():
		return now.Add(s.pacer.beat + promptSlack)
	}
	return s.pacer.soon(now)
}

// heldWrites are those that wait to share a sync. They go to the disk together and in order, once any is due.
type heldWrites struct {
	writes []shardlog.Write
	by     []*replica
	due    lease.Instant
	logged int64 // The bytes of every entry that has been added.
}

// add takes the writes of a replica, or if that is nil, of the node itself.
func (h *heldWrites) add(r *replica, writes []shardlog.Write, due lease.Instant) {
	for _, w := range writes {
		if len(h.writes) == 0 || due < h.due {
			h.due = due
		}
		h.writes = append(h.writes, w)
		for _, e := range w.Entries {
			h.logged += int64(len(e.Data))
		}
		if r != nil {
			h.by = append(h.by, r)
		}
	}
}

// take returns the writes and who made them, if they are due.
func (h *heldWrites) take(now lease.Instant) (writes []shardlog.Write, by []*replica) {
	if len(h.writes) == 0 || now < h.due {
		return nil, nil
	}
	writes, by = h.writes, h.by
	*h = heldWrites{writes: make([]shardlog.Write, 0, len(writes)), by: make([]*replica, 0, len(by)), logged: h.logged}
	return writes, by
}
