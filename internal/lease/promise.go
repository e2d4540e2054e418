package lease

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/topology"
)

// Promise is a voter's side of the bargain: until it runs out, the voter will
// neither stand nor vote for anyone but the holder.
type Promise struct {
	Holder topology.NodeID
	Epoch  topology.Epoch
	Until  Instant
}

// AtBoot is the promise that a voter starts with. It may have made one just
// before it crashed, and cannot know to whom.
func AtBoot(now Instant, length time.Duration) Promise { return Promise{Until: now.Add(length)} }

// Binds reports whether the promise forbids helping candidate. It does not bind
// against its own holder. Otherwise a node that turned up with a higher epoch
// would cost a healthy owner a whole lease of silence.
func (p Promise) Binds(now Instant, candidate topology.NodeID) bool {
	return now < p.Until && candidate != p.Holder
}

// WaivedBy reports whether the promise is void, now that a node has said which
// epoch it is in and whether it claims that epoch. A node claims an epoch at
// most once, so a holder that has let go has let go for good. This is the old
// owner's consent in a planned handover.
func (p Promise) WaivedBy(node topology.NodeID, epoch topology.Epoch, claims bool) bool {
	return node == p.Holder && (epoch > p.Epoch || epoch == p.Epoch && !claims)
}

// Left returns how much longer the promise lasts.
func (p Promise) Left(now Instant) time.Duration { return max(0, p.Until.Since(now)) }
