package shard

import (
	"github.com/kestrel-odds/homeward/internal/base/fifo"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// While both regions are healthy, the witness would trim each entry as soon as it had synced
// it. To save that traffic, the owner delays its appends to the witness, and drops those that
// the regions have synced by then. The witness then advances by trim points alone.
//
// To Raft this is only a slow and lossy link, so no safety rule depends on it.

// holdBack is what an owner holds back from one witness.
type holdBack struct {
	held    fifo.Queue[heldAppend] // Bounded by Raft's limit on what is in flight.
	skipped *TrimPoint             // Covers the dropped entries. It goes with the next append that is sent.
}

type heldAppend struct {
	*Append
	since lease.Instant
}

// flushHeldBack drops or sends what is held back.
func (f *followers) flushHeldBack(serving bool) {
	for _, p := range f.all() {
		if p.holdBack.held.Len() > 0 {
			f.flushHeldBackTo(p, serving)
		}
	}
	f.rewindThrottled()
}

func (f *followers) flushHeldBackTo(p *progress, serving bool) {
	held, covered, dropped := &p.holdBack.held, f.trimIndex(), false
	for held.Len() > 0 && held.At(0).Prev.Index+uint64(len(held.At(0).Entries)) <= covered {
		held.Pop()
		dropped = true
	}
	if dropped {
		// The next renewal brings the trim point, and the witness acknowledges that.
		p.holdBack.skipped, p.probeAt = f.trimPoint(), f.now.Mono.Add(2*probeEvery)
	}
	needed := !serving || f.lag.standIn || !f.sitePrompt(topology.North) || !f.sitePrompt(topology.South)
	for held.Len() > 0 && (needed || f.now.Mono.Since(held.At(0).since) >= holdBackFor) {
		m := held.Pop().Append
		m.Trim, p.holdBack.skipped = p.holdBack.skipped, nil
		f.transmit(p, m)
	}
}
