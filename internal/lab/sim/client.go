package sim

import (
	"fmt"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// client makes calls, and shows every answer to the referee.
type client struct {
	*cluster
	calls     []*call // Every call of the run. A call's tag is its place here.
	open      []*call // Those that may still be waiting for an answer.
	undecided int     // Requests that are being sent until they get a final answer.
}

// call is one request, sent once, to one replica.
type call struct {
	ledger.Request
	to   *replica
	then func(*shard.Answer)
	done bool

	// What clients had been told when it was sent.
	floor    uint64 // The market's newest position.
	keyKnown bool
}

// refereeOf returns the referee of a market's shard.
func (c *cluster) refereeOf(market string) *referee {
	id, _ := topology.ShardOf(market, 1)
	return c.referees[slices.IndexFunc(c.referees, func(ref *referee) bool { return ref.shard == id })]
}

// call sends a request to a node. If the node is down, or crashes before it
// answers, the answer is Unavailable.
func (cl *client) call(n *node, req ledger.Request, then func(*shard.Answer)) {
	if err := req.Validate(); err != nil {
		panic(err)
	}
	ref := cl.refereeOf(req.Market)
	c, tag := &call{Request: req, to: n.replica(ref.shard), then: then}, uint64(len(cl.calls))
	cl.calls, cl.open = append(cl.calls, c), append(cl.open, c)
	ref.sawCall(c)
	if !n.up() {
		cl.hangUp(n)
	}
	n.input(func(now shard.Time) {
		c.to.core.Submit(now, &shard.Call{Request: req, Ticket: shard.Ticket{Caller: cl, Tag: tag}})
		if cl.oneIn(2) {
			c.to.core.TakeCalls(now)
			c.to.core.Seal(now)
		}
	})
}

// Answer implements shard.Caller.
func (cl *client) Answer(tag uint64, a *shard.Answer) {
	c := cl.calls[tag]
	if cl.trace != nil {
		cl.logf("%v answers %v: %s %s", c.to, c, outcome(a), a.Detail)
	}
	if c.done {
		cl.fail("one answer for each call", "%v answered %v twice", c.to, c)
		return
	}
	cl.digest([]byte{byte(tag), byte(a.Code), byte(a.Record.Position), byte(a.DurableIn)})
	c.to.referee.sawAnswer(c, a)
	cl.finish(c, *a)
}

func (cl *client) finish(c *call, a shard.Answer) {
	if c.done = true; c.then != nil {
		cl.after(0, func() { c.then(&a) })
	}
}

// hangUp fails the calls that a node took with it.
func (cl *client) hangUp(n *node) {
	for _, c := range cl.unanswered() {
		if c.to.node == n {
			cl.finish(c, shard.Answer{Code: shard.Unavailable})
		}
	}
}

func (cl *client) unanswered() []*call {
	cl.open = slices.DeleteFunc(cl.open, func(c *call) bool { return c.done })
	return cl.open
}

// insist sends a write, to one node after another, until its fate is known.
func (cl *client) insist(req ledger.Request, then func(*shard.Answer)) {
	cl.undecided++
	var try func()
	try = func() {
		cl.call(cl.entrance(), req, func(a *shard.Answer) {
			if a.Code == shard.Unavailable || a.Code == shard.Overloaded {
				cl.after(cl.between(50*ms, 400*ms), try)
				return
			}
			cl.undecided--
			then(a)
		})
	}
	try()
}

// entrance picks a node as the SDK would, roughly: one of the layout's, in either region.
func (cl *client) entrance() *node {
	return cl.node(cl.layout.Nodes[cl.IntN(2*cl.copies)])
}

func (c *call) String() string {
	return fmt.Sprintf("%s %s/%.8s/%.8s", opNames[c.Op], c.Market, c.Account, c.RequestID)
}
