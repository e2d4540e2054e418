package node

import (
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// awayCalls are those that one other node has yet to answer.
type awayCalls struct {
	mu     sync.Mutex
	nextID uint64
	calls  map[uint64]awayCall
}

type awayCall struct {
	shard.Call
	sentAt time.Time
}

func (a *awayCalls) add(c *shard.Call, now time.Time) uint64 {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.nextID++
	a.calls[a.nextID] = awayCall{*c, now}
	return a.nextID
}

// takeSentBefore removes and returns the calls that are older than t.
func (a *awayCalls) takeSentBefore(t time.Time) (taken []shard.Call) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for id, c := range a.calls {
		if c.sentAt.Before(t) {
			taken = append(taken, c.Call)
			delete(a.calls, id)
		}
	}
	return taken
}

func (a *awayCalls) answered(id uint64, answer *shard.Answer) {
	a.mu.Lock()
	c, ok := a.calls[id]
	delete(a.calls, id)
	a.mu.Unlock()
	if ok {
		c.Caller.Answer(c.Tag, answer)
	}
}

// remoteCaller stands for another node that has routed calls here.
type remoteCaller struct {
	here *Node
	node topology.NodeID
}

// Answer is the slow way. The loop puts its answers into its own frames.
func (c remoteCaller) Answer(id uint64, a *shard.Answer) {
	s := c.here.takeScratch()
	s.addAnswer(c.node, id, a)
	s.finish()
}
