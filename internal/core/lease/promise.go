package lease

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// Promise is what a voter gives in accepting a renewal or casting a vote: until it runs out,
// the voter will neither stand nor vote for anyone but the holder.
type Promise struct {
	Holder topology.NodeID
	Boot   topology.Boot // The holder's boot. A late message from an earlier one cannot waive the promise.
	Epoch  topology.Epoch
	Until  Instant
}

// AtBoot is the promise that a voter starts with, which binds it against every candidate. It
// may have made a promise just before it crashed, and to vote at once could elect a second
// owner while the first one's lease holds.
func AtBoot(now Instant, length time.Duration) Promise { return Promise{Until: now.Add(length)} }

// Binds reports whether the promise forbids voting for candidate. It never forbids voting for
// its own holder. Otherwise a healthy owner that had to stand again, because some node turned
// up with a higher epoch, would wait a whole lease for its votes.
func (p Promise) Binds(now Instant, candidate topology.NodeID) bool {
	return now < p.Until && candidate != p.Holder
}

// BindsBoot is Binds for a bid from a known boot.
func (p Promise) BindsBoot(now Instant, candidate topology.NodeID, boot topology.Boot) bool {
	return p.Binds(now, candidate) || now < p.Until && boot != p.Boot
}

// WaivedBy reports whether the holder has freed the voter from its promise, by reporting that
// it is in a later epoch or no longer claims this one. A boot claims an epoch at most once, so
// the holder cannot take it back. This is why a planned handover need not wait for the lease
// to run out.
func (p Promise) WaivedBy(node topology.NodeID, boot topology.Boot, epoch topology.Epoch, claims bool) bool {
	fromHolder := node == p.Holder && boot == p.Boot
	return fromHolder && (epoch > p.Epoch || epoch == p.Epoch && !claims)
}

// Extend returns the promise after accepting a renewal. One that arrives late may ask for less
// than a newer one already has, and must not shorten that.
func (p Promise) Extend(holder topology.NodeID, boot topology.Boot, epoch topology.Epoch, until Instant) Promise {
	if p.Holder == holder && p.Boot == boot {
		until = max(until, p.Until)
	}
	return Promise{Holder: holder, Boot: boot, Epoch: epoch, Until: until}
}

// Left returns how much longer the promise lasts.
func (p Promise) Left(now Instant) time.Duration { return max(0, p.Until.Since(now)) }
