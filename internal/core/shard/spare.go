package shard

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// In health the witness would forget each entry as soon as it had synced it. So
// the owner holds its appends back for a while, and drops those that the regions
// turn out to have. The witness then moves on by trim points alone.
//
// To Raft this is only a slow and lossy link, so no safety rule depends on it.

// spareFor is how long an append is held back. It is over the round trip between
// the regions, and leaves the witness time to sync before it may stand in.
const spareFor = 60 * time.Millisecond

// spare is what an owner holds back from one witness.
type spare struct {
	held    fifo[heldAppend] // Bounded by Raft's limit on what is in flight.
	skipped *TrimPoint       // Covers what was dropped since the last that was sent.
}

type heldAppend struct {
	*Append
	since lease.Instant
}

// spareWitnesses drops or sends what is held back.
func (s *Shard) spareWitnesses() {
	for _, p := range s.peers {
		if p.spare.held.len() > 0 {
			s.spareWitness(p)
		}
	}
}

func (s *Shard) spareWitness(p *peer) {
	held, covered, dropped := &p.spare.held, s.trimIndex(), false
	for held.len() > 0 && held.at(0).Prev.Index+uint64(len(held.at(0).Entries)) <= covered {
		held.pop()
		dropped = true
	}
	if dropped {
		// The next renewal brings the trim point, and the witness acknowledges that.
		p.spare.skipped, p.nudgeAt = s.trimPoint(), s.now.Mono.Add(2*nudgeEvery)
	}
	needed := s.reign.draft == nil || s.reign.standIn.active || !s.isWhole(topology.North) || !s.isWhole(topology.South)
	for held.len() > 0 && (needed || s.now.Mono.Since(held.at(0).since) >= spareFor) {
		m := held.pop().Append
		m.Trim, p.spare.skipped = p.spare.skipped, nil
		s.send(p.node, m)
	}
}
