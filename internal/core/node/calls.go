package node

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/peers"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// This file takes slabs of calls to replicas, and answers back the way that their calls came.

// sort puts valid calls into slabs.
func (n *Node) sort(calls []call.Call) []*call.Slab {
	for i := range calls {
		n.sorter.Add(n.cfg.LabelOf(&calls[i]), &calls[i])
	}
	return n.sorter.Take()
}

func (n *Node) routeAll(slabs []*call.Slab) {
	for _, slab := range slabs {
		n.route(slab, n.now.Mono)
	}
}

// route takes a slab to a replica that can answer its calls, here or on another node.
func (n *Node) route(slab *call.Slab, arrivedAt lease.Instant) {
	route := &n.router.routes[slab.Slot]
	switch to := route.takerOf(slab); {
	case slab.Reach == call.TellOwner:
		tellOwner(n, to, slab)
	case n.refuseIfAbsent(slab):
	case to == 0:
		refuseAll(n, slab, route.Why)
	case to == n.cfg.Self:
		if n.now.Mono.Since(arrivedAt) > relayTimeout-shard.MaxWait { // The replica would hold them for too long.
			slab = n.relay.supervise(n.cfg.Self, slab, arrivedAt, n.now.Mono)
		}
		n.pacer.count(slab.Len())
		if slab.Reach != call.Nearest {
			n.pacer.countHasty(slab.Len())
		}
		n.submit(slab)
	case slab.Doubted:
		refuseAll(n, slab, call.WhyDoubted)
	default:
		n.pacer.countHasty(slab.Len())
		slab.Busy = slab.Busy && n.registrar.protocolInForce() >= busySince
		n.relay.send(to, slab, arrivedAt, n.now.Mono)
	}
}

// submit gives a slab to this node's own replica.
func (n *Node) submit(slab *call.Slab) {
	r := n.replicas[slab.Slot]
	r.turn.needsDebit = r.turn.needsDebit || slab.Unpaid
	n.wake(r).Submit(n.now, slab)
}

// refuseIfAbsent answers a slab's calls, and reports true, if the node takes no part in any shard.
func (n *Node) refuseIfAbsent(slab *call.Slab) bool {
	if !n.fence.stopped() && !n.lineage.empty() {
		return false
	}
	refuseAll(n, slab, n.cfg.Self.String()+" takes no calls: "+n.fence.whyAbsent())
	return true
}

func refuseAll(n *Node, slab *call.Slab, why string) {
	for ref := range slab.All() {
		n.reply(&call.Reply{Ticket: ref.Ticket(), Answer: unavailable(why)})
	}
}

func unavailable(why string) call.Answer {
	return call.Answer{Code: call.Unavailable, Detail: why, RetryAfter: peers.Beat}
}

// reply sends an answer back the way that its call came.
func (n *Node) reply(r *call.Reply) {
	isNotice := r.Answer.Subcode == call.SetAside
	switch caller := r.Caller.(type) {
	case remoteCaller:
		if to := topology.NodeID(caller); to == n.cfg.Self {
			replyToRelayed(n, to, r)
		} else if !isNotice {
			n.guests.dismiss(to, r.Tag)
			n.out.Outbox.addAnswer(to, r.Tag, &r.Answer)
		} else if n.registrar.protocolInForce() >= shard.AsideSince {
			n.out.Outbox.addAnswer(to, r.Tag, &r.Answer)
		}
	case errandCaller:
		n.wake(caller.replica).Answered(n.now, r.Tag, &r.Answer)
	case *asker:
		if !isNotice {
			caller.Answer(r.Tag, &r.Answer)
		}
	default:
		if isNotice {
			n.out.SetAside = append(n.out.SetAside, r.Pass)
		} else if !n.deposits.withhold(r) {
			n.out.Replies = append(n.out.Replies, *r)
		}
	}
}

// replyToRelayed takes an answer or a notice whose tag is the id of a relayed call.
func replyToRelayed(n *Node, from topology.NodeID, r *call.Reply) {
	if r.Answer.Subcode == call.SetAside {
		if n.relay.setAside(from, &r.Ticket) {
			n.reply(r)
		}
	} else if n.relay.answered(from, &r.Ticket) {
		n.reply(r)
	}
}

// reroute makes new routes if anything has changed, and sends the calls that are stranded on old ones another way.
func (n *Node) reroute() {
	changed, lost := n.neighbors.takeChanges()
	if changed || n.router.roster != n.roster {
		n.router.replan(n.roster, &n.neighbors, n.now.Mono)
		n.reporter.stale = true
	}
	if !changed {
		return
	}
	stranded := func(c *relayed) bool {
		other := n.router.routes[c.Slab.Slot].to(c.Slab.Reach)
		hasPromptAlternative := !n.view.Of(c.to).Prompt() && n.view.Of(other).Prompt()
		return c.to != n.cfg.Self && (slices.Contains(lost, c.to) || hasPromptAlternative)
	}
	for _, back := range n.relay.takeBack(stranded) {
		// Without this limit, links that flap could pass a call from node to node for ever.
		if n.now.Mono.Since(back.arrivedAt) < shard.MaxWait {
			n.route(back.Slab, back.arrivedAt)
		} else {
			refuseAll(n, back.Slab, back.to.String()+" did not answer in time")
		}
	}
}
