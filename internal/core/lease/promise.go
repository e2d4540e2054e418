package lease

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// Promise is a voter's side of the bargain: until it runs out, the voter will
// neither stand nor vote for anyone but the holder.
type Promise struct {
	Holder topology.NodeID
	Boot   topology.Boot // The holder's. A late message from an earlier boot cannot speak for this one.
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

// BindsBoot is Binds for a bid from a known boot.
func (p Promise) BindsBoot(now Instant, candidate topology.NodeID, boot topology.Boot) bool {
	return p.Binds(now, candidate) || now < p.Until && boot != p.Boot
}

// WaivedBy reports whether the promise is void, now that a node has said which
// epoch it is in and whether it claims that epoch. A boot claims an epoch at
// most once, so a holder that has let go has let go for good. This is the old
// owner's consent in a planned handover.
func (p Promise) WaivedBy(node topology.NodeID, boot topology.Boot, epoch topology.Epoch, claims bool) bool {
	return node == p.Holder && boot == p.Boot && (epoch > p.Epoch || epoch == p.Epoch && !claims)
}

// Left returns how much longer the promise lasts.
func (p Promise) Left(now Instant) time.Duration { return max(0, p.Until.Since(now)) }
