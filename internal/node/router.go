package node

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/internal/shard"
	"github.com/kestrel-odds/homeward/internal/topology"
)

// remoteWait is how long a call waits for another node, which should have
// answered one way or another well before.
const remoteWait = shard.MaxWait + 500*time.Millisecond

// router takes calls to replicas. The gateway bounds how many there are.
type router struct {
	node *Node
	plan atomic.Pointer[routePlan]
}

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

func (r *router) init(n *Node) {
	r.node = n
	r.plan.Store(&routePlan{n.roster.Load(), firstRoutes(n.Self, n.shards)})
}

// Submit takes valid calls, and sees that each is answered once. It holds its
// caller, after the calls are on their way, for at most giveWayFor.
func (n *Node) Submit(calls []shard.Call) {
	n.route(calls)
	n.giveWay()
}

func (n *Node) route(calls []shard.Call) {
	s, routes, neighbors := n.takeScratch(), n.router.plan.Load().routes, n.neighbors.all()
	defer s.finish()
	n.sampler.offer(calls)
	var now time.Time
	for i := range calls {
		c := &calls[i]
		slot := n.slotOfMarket(c.Request.Market)
		switch to := routes[slot].to(&c.Request); to {
		case n.Self:
			s.delivery.addCall(n.replicas[slot], c)
		case 0:
			c.Caller.Answer(c.Tag, unavailable(routes[slot].why))
		default:
			if now.IsZero() {
				now = time.Now()
			}
			s.outbox.addCall(to, neighbors[to].away.add(c, now), &c.Request)
		}
	}
}

func (n *Node) slotOfMarket(market string) int {
	id, _ := topology.ShardOf(market, n.Config.Shards)
	return n.slot(id)
}

func unavailable(why string) *shard.Answer {
	return &shard.Answer{Code: shard.Unavailable, Detail: why, RetryAfter: pulseEvery}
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

// serve takes a call that another node has routed here. It goes no further, so
// nodes whose routes disagree cannot pass it round for ever.
func (r *router) serve(c *shard.Call, s *scratch) {
	s.delivery.addCall(r.node.replicas[r.node.slotOfMarket(c.Request.Market)], c)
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

// reroute sends elsewhere the calls that went to a node which has since gone
// silent or restarted. Sending a call twice is always safe.
func (r *router) reroute(lost *neighbor) {
	r.node.route(lost.away.takeSentBefore(time.Now()))
}

// expire gives up on calls whose frame or answer was lost.
func (r *router) expire() {
	for id, nb := range r.node.neighbors.all() {
		calls := nb.away.takeSentBefore(time.Now().Add(-remoteWait))
		if len(calls) == 0 {
			continue
		}
		answer := unavailable(fmt.Sprintf("%v did not answer in time", id))
		for _, c := range calls {
			c.Caller.Answer(c.Tag, answer)
		}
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
