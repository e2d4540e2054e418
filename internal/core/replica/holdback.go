package replica

import (
	"github.com/kestrel-odds/homeward/internal/base/fifo"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/message"
)

// While both regions are healthy, the witness would trim each entry as soon as it had synced
// it. To save that traffic, the owner delays its appends to the witness, and drops those that
// the regions have synced by then. The witness then advances by trim points alone.
//
// To Raft this is only a slow and lossy link, so no safety rule depends on it.

// holdBack is what an owner holds back from one witness.
type holdBack struct {
	held    fifo.Queue[heldAppend] // Bounded by Raft's limit on what is in flight.
	skipped *message.TrimPoint     // Covers the dropped entries. It goes with the next append that is sent.
}

type heldAppend struct {
	*message.Append
	since lease.Instant
}

func (a *heldAppend) last() uint64 { return a.Prev.Index + uint64(len(a.Entries)) }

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
	for held.Len() > 0 && held.At(0).last() <= covered {
		held.Pop()
		dropped = true
	}
	if dropped {
		// The next renewal brings the trim point, and the witness acknowledges that.
		p.holdBack.skipped, p.probeAt = f.trimPoint(), f.now.Mono.Add(2*probeEvery)
	}
	needed := !serving || f.lag.standIn || !f.sitePrompt(topology.North) || !f.sitePrompt(topology.South)
	for held.Len() > 0 && (needed || held.At(0).due(f, p)) {
		m := held.Pop().Append
		m.Trim, p.holdBack.skipped = p.holdBack.skipped, nil
		f.transmit(p, m)
	}
}

// due sends a late entry first to only as many witnesses as its majority lacks. Entries
// are often late because the owner's link is full, and three more copies of each would keep it so.
func (a *heldAppend) due(f *followers, to *progress) bool {
	turn := func(witness topology.NodeID) int { return int(witness) ^ f.cfg.Shard.Number() } // So that shards differ.
	waited := f.now.Mono.Since(a.since)
	return waited >= holdBackSpareFor || waited >= holdBackFor && !f.group.members.Majority(func(n topology.NodeID) bool {
		if n.Site() == topology.Witness {
			return turn(n) < turn(to.node) && f.prompt(n) && !roomOf(f).withholds(n)
		}
		return f.match(n) >= a.last()
	})
}
