package node

import (
	"fmt"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// remoteWait is how long a call waits for another node, which should have
// answered one way or another well before.
const remoteWait = shard.MaxWait + 500*time.Millisecond

// router takes calls to replicas. The gateway bounds how many there are.
type router struct {
	node *Node
	plan atomic.Pointer[routePlan]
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
