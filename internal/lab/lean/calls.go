package lean

import (
	"context"
	"errors"
	"math/rand/v2"
	"strconv"
	"time"

	"connectrpc.com/connect"
)

const (
	// callTimeout is longer than a node holds a request while a shard has no owner.
	callTimeout = 3 * time.Second
	// One call in hedgeShare may try the other region while its first node still answers
	// others, after a burst of hedgeBurst. Any more would turn a stall into an overload.
	hedgeShare = 10
	hedgeBurst = 1000
)

// calls sends requests as a program without the SDK would: one call for each, to any ready node.
// It follows the advice of docs/stock-clients.md, and does not know where a market lives.
type calls struct {
	carrier
	sender    *Sender
	hedgeDebt int // Each hedge adds hedgeShare, and each new call pays one.
}

// carrier takes single calls to the nodes, and their answers to Sender.endCall.
type carrier interface {
	warm(context.Context) error
	// carry never ends the attempt before it returns.
	carry(attempt, *node)
	turn()
	maxOpen() int
	close()
}

func newCalls(s *Sender, c carrier) *calls { return &calls{carrier: c, sender: s} }

func (cs *calls) begin(p *pending) {
	cs.hedgeDebt = max(cs.hedgeDebt-1, 0)
	cs.advance(p)
}

// advance sets no alarm once both regions have an attempt, since each of those ends within callTimeout.
func (cs *calls) advance(p *pending) {
	s := cs.sender
	n := cs.choose(p)
	if n == nil {
		s.backOff(p, 0)
		return
	}
	first := p.legs[n.region.other()].node
	if first != nil && first.silentFor() < silence && !cs.mayHedge() {
		s.backOff(p, 0)
		return
	}
	cs.carry(s.attempt(p, n), n)
	if first == nil {
		s.wake(p, silence)
	}
}

// choose prefers a ready node in either region to one that merely answers. It returns nil if there is neither.
func (cs *calls) choose(p *pending) *node {
	for _, least := range [...]health{ready, notReady} {
		for _, r := range [...]region{p.next, p.next.other()} {
			if p.legs[r].node != nil {
				continue
			}
			if n := cs.draw(r, least); n != nil {
				return n
			}
		}
	}
	return nil
}

// draw returns one of a region's nodes that are at least this healthy, or nil.
func (cs *calls) draw(r region, least health) (chosen *node) {
	candidates := 0
	for _, n := range cs.sender.cluster.in[r] {
		if n.health.Load() < least {
			continue
		}
		candidates++
		if rand.N(candidates) == 0 {
			chosen = n
		}
	}
	return chosen
}

// mayHedge throttles hedges, as gRPC's own hedging does.
func (cs *calls) mayHedge() bool {
	if cs.hedgeDebt >= hedgeShare*hedgeBurst {
		return false
	}
	cs.hedgeDebt += hedgeShare
	return true
}

// endCall takes the outcome of a single call. An error that the node sent is a *connect.Error.
func (s *Sender) endCall(a attempt, m messages, err error) {
	if err == nil {
		e := s.entryOf(a.pending)
		e.Take(m.result())
		s.answered(a, e)
		return
	}
	asked, _ := errors.AsType[pushedBack](err)
	if refusal, sent := errors.AsType[*connect.Error](err); sent {
		s.refused(a, refusal.Code(), asked.wait)
	} else {
		s.failed(a, asked.wait)
	}
}

// pushbackHeader says, in every protocol, after how many milliseconds a refused call should be sent again.
const pushbackHeader = "grpc-retry-pushback-ms"

// pushback adds the value of an answer's pushbackHeader, if it has one, to the answer's error.
func pushback(err error, header string) error {
	if err == nil {
		return nil
	}
	ms, _ := strconv.Atoi(header) // Anything but a number asks for no wait.
	return pushedBack{err, time.Duration(ms) * time.Millisecond}
}

type pushedBack struct {
	error
	wait time.Duration
}

func (p pushedBack) Unwrap() error { return p.error }
