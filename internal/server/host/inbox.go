package host

import (
	"sync"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/node"
)

const (
	// Whoever brings the calls that wait for one turn to crowdedCalls is asked to wait for
	// that turn. Even a refusal costs something, and Go has no priorities: left alone, enough
	// streams would take the cores from the node, and it would lose its leases.
	crowdedCalls = 8 << 10
	// maxFrameBytes bounds the frames that wait for one turn. Further ones are dropped, as
	// the network might have dropped them.
	maxFrameBytes = 64 << 20
)

// inbox is where other goroutines leave events. It is a hand-off and not a queue: each
// turn takes all of it, and it refuses no call.
type inbox struct {
	wake   func()
	config *node.Config

	mu         sync.Mutex
	events     node.Events
	sorter     call.Sorter // The calls of all clients, in the slabs that the next turn gets.
	calls      int
	frameBytes int
	gathering  bool          // See node.NextTurn.
	taken      chan struct{} // Closed by the next swap. Nil unless somebody waits for that.
}

func (in *inbox) add(fill func(*node.Events)) {
	in.mu.Lock()
	fill(&in.events)
	in.mu.Unlock()
	in.wake()
}

func (in *inbox) addCalls(calls []call.Call) (taken <-chan struct{}) {
	in.mu.Lock()
	defer in.mu.Unlock()
	for i := range calls {
		in.sorter.For(in.config.LabelOf(&calls[i])).Add(&calls[i])
	}
	in.calls += len(calls)
	if in.calls >= crowdedCalls && in.taken == nil {
		in.taken = make(chan struct{})
	}
	in.wakeForCalls()
	return in.taken
}

// setGathering is called after each turn.
func (in *inbox) setGathering(gathering bool) {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.gathering = gathering
	in.wakeForCalls()
}

// wakeForCalls is called with mu held.
func (in *inbox) wakeForCalls() {
	if crowded := in.taken != nil; crowded || in.calls > 0 && !in.gathering {
		in.wake()
	}
}

func (in *inbox) addPacket(p *node.Packet, size int) {
	in.add(func(e *node.Events) {
		if in.frameBytes < maxFrameBytes {
			e.Packets, in.frameBytes = append(e.Packets, p), in.frameBytes+size
		}
	})
}

// swap trades the last turn's events for the new ones.
func (in *inbox) swap(e *node.Events) {
	e.Reset()
	in.mu.Lock()
	defer in.mu.Unlock()
	*e, in.events, in.frameBytes = in.events, *e, 0
	e.Slabs, in.calls = in.sorter.Take(), 0
	if in.taken != nil {
		close(in.taken)
		in.taken = nil
	}
}

func (in *inbox) backlog() int {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.frameBytes
}
