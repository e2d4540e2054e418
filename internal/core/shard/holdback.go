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
func (s *Shard) flushHeldBack() {
	for _, p := range s.peers {
		if p.holdBack.held.Len() > 0 {
			s.flushHeldBackTo(p)
		}
	}
}

func (s *Shard) flushHeldBackTo(p *peer) {
	held, covered, dropped := &p.holdBack.held, s.trimIndex(), false
	for held.Len() > 0 && held.At(0).Prev.Index+uint64(len(held.At(0).Entries)) <= covered {
		held.Pop()
		dropped = true
	}
	if dropped {
		// The next renewal brings the trim point, and the witness acknowledges that.
		p.holdBack.skipped, p.probeAt = s.trimPoint(), s.now.Mono.Add(2*probeEvery)
	}
	needed := s.leader.draft == nil || s.leader.lag.standIn || !s.siteHealthy(topology.North) || !s.siteHealthy(topology.South)
	for held.Len() > 0 && (needed || s.now.Mono.Since(held.At(0).since) >= holdBackFor) {
		m := held.Pop().Append
		m.Trim, p.holdBack.skipped = p.holdBack.skipped, nil
		s.send(p.node, m)
	}
}
