package node

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// A bet with a notAfter waits for readings of the peers' clocks that were taken after it arrived. Heartbeats bring
// those, but up to a beat and a half later than a round trip would. A bet that has first tried a dead region
// cannot spare that time, so the owner's node asks. Heartbeats make up for any question or answer that is lost.

// clockReading is the answer to such a question.
type clockReading struct {
	askedAt lease.Instant // By the asker's Time.Awake.
	wall    schema.Micros
}

// askClocks asks the peers for the time, if a bet has begun to wait since it last did. It adds nothing to a late path.
func (n *Node) askClocks() {
	needsReading := func(r *replica) bool { return r.Pacing().AwaitsClocksAfter(n.clocksAskedAt) }
	if slices.ContainsFunc(n.replicas, needsReading) {
		askForTheTime(n)
	}
}

func askForTheTime(n *Node) {
	n.clocksAskedAt = n.now.Awake
	for _, id := range n.roster.contacts {
		if p := n.view.Of(id); p.Prompt() && !p.Congested {
			n.out.Outbox.addClockQuestion(id, n.now.Awake)
		}
	}
}

// receiveClocks answers a peer's question, and takes in its answer.
func (n *Node) receiveClocks(from *peers.Peer, f *Frame) {
	if f.clockQuestion != nil {
		n.out.Outbox.addClockReading(from.ID, clockReading{*f.clockQuestion, n.now.Wall})
	}
	if f.clockReading == nil {
		return
	}
	n.view.HeardClock(from, f.clockReading.askedAt, f.clockReading.wall)
	for _, r := range n.replicas {
		if r.Pacing().AwaitsClocksAfter(0) {
			n.wake(r)
		}
	}
}
