package node

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// A bet with a notAfter waits for readings of the voters' clocks that were taken after it arrived: see service/deadlines.go.
// Heartbeats bring those, but up to a beat and a half later than a round trip would. So the owner's
// node asks, in the turn in which the bet arrives. Heartbeats make up for any question or answer that is lost.
//
// A frame costs far more than an item in it. So a busy node's questions, and the answers to them, go
// with the entries of the beat. Only a question that the bet's whole wait depends on has a frame of its own.

// clockReading is the answer to such a question.
type clockReading struct {
	askedAt lease.Instant // By the asker's Time.Awake.
	wall    schema.Micros
}

// clockAsker asks those questions.
type clockAsker struct {
	node  *Node
	asked map[topology.NodeID]clockAsked
	due   lease.Instant // When a question that has been put off may be asked, or zero.
}

// clockAsked says when a peer was last asked, by Time.Awake, and when it last was in a frame that left at once.
type clockAsked struct{ at, promptlyAt lease.Instant }

// askForBets asks for the readings that the bets at the node's owners want.
func (a *clockAsker) askForBets() {
	a.due = 0
	for _, r := range a.node.replicas {
		if wanted := r.Pacing().ClocksWanted(); wanted != r.clocksAsked && a.askVoters(r, wanted) {
			r.clocksAsked = wanted
		}
	}
}

// askVoters reports whether it has left no question for later.
func (a *clockAsker) askVoters(r *replica, wanted shard.ClocksWanted) (done bool) {
	n, voters := a.node, r.Pacing().Members().Voters
	here := n.cfg.Self.Site()
	acrossAnswers := slices.ContainsFunc(voters, func(id topology.NodeID) bool { return id.Site() == here.Other() && a.mayAsk(id) })
	done = true
	for _, id := range voters {
		// While the other region answers, the witness is asked only in case that is about to die. Its link may be thin.
		sparingly := n.view.Of(id).Narrow() || id.Site() == topology.Witness && acrossAnswers
		switch last := a.asked[id]; {
		case !a.mayAsk(id):
		case id.Site() == here && last.promptlyAt < wanted.OfNeighbors:
			a.askPromptly(id)
		case last.at >= wanted.OfAll:
		case sparingly:
			done = a.askEvery(tickEvery, id) && done
		case n.pacer.busy:
			a.asked[id] = clockAsked{n.now.Awake, last.promptlyAt}
			n.out.Outbox.addClockQuestion(id, Live, id.Site() == here || !n.pacer.onBeat(n.now.Mono), n.now.Awake)
		default:
			done = a.askEvery(calmPeriod, id) && done
		}
	}
	return done
}

// mayAsk adds nothing to a late path.
func (a *clockAsker) mayAsk(id topology.NodeID) bool {
	p := a.node.view.Of(id)
	return id != a.node.cfg.Self && p.Prompt() && !p.Congested
}

// askEvery asks a peer, and reports true, unless it was asked too lately.
func (a *clockAsker) askEvery(period time.Duration, id topology.NodeID) bool {
	now := a.node.now
	wait := period - now.Awake.Since(a.asked[id].at)
	if wait <= 0 {
		a.askPromptly(id)
	} else if due := now.Mono.Add(wait); a.due == 0 || due < a.due {
		a.due = due
	}
	return wait <= 0
}

func (a *clockAsker) askPromptly(id topology.NodeID) {
	now := a.node.now.Awake
	a.asked[id] = clockAsked{now, now}
	a.node.out.Outbox.addClockQuestion(id, Control, false, now)
}

// askWithBid asks a voter for the time as it is asked for its vote, for the bets that wait for the election.
func (a *clockAsker) askWithBid(voter topology.NodeID) {
	if a.mayAsk(voter) && a.asked[voter].promptlyAt < a.node.now.Awake {
		a.askPromptly(voter)
	}
}

// receiveClocks answers a peer's question on the channel that it came by, and takes in its answer.
func (n *Node) receiveClocks(from *peers.Peer, f *Frame) {
	if f.clockQuestion != nil {
		n.out.Outbox.addClockReading(from.ID, f.Channel, n.pacer.busy, clockReading{*f.clockQuestion, n.now.Wall})
	}
	if f.clockReading == nil {
		return
	}
	n.view.HeardClock(from, f.clockReading.askedAt, f.clockReading.wall)
	for _, r := range n.replicas {
		some, forwarded := r.Pacing().AwaitsClocks()
		if some {
			n.wake(r)
		}
		if forwarded && from.ID.Site() == n.cfg.Self.Site() {
			n.pacer.prompt(n.now.Mono)
		}
	}
}

// promptFor has the bets that were just forwarded to a replica from the other region sealed soon. If
// they wait for a neighbour's clock, its answer does that. They would miss a seal that came before it.
func (n *Node) promptFor(r *replica) {
	if _, waiting := r.Pacing().AwaitsClocks(); !waiting {
		n.pacer.prompt(n.now.Mono)
	}
}
