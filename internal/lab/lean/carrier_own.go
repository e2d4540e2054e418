package lean

import (
	"context"
	"sync"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// maxOwnCalls bounds only memory.
const maxOwnCalls = 200_000

// ownCarrier makes calls on the sender's own connections.
type ownCarrier struct {
	sender *Sender
	format format
	pools  []pool // By node.
	spare  []*call
}

// pool is the connections to one node, which take its calls in turn. One that has retired is replaced when it is next needed.
type pool struct {
	conns []*conn
	turn  int
}

// call is one attempt. It keeps its buffers for the next.
type call struct {
	exchange
	carrier *ownCarrier
	attempt attempt
	request []byte
}

func newOwnCarrier(s *Sender, f format) *ownCarrier {
	o := &ownCarrier{sender: s, format: f, pools: make([]pool, len(s.cluster.nodes))}
	for i := range o.pools {
		o.pools[i].conns = make([]*conn, max(s.options.Connections, 1))
	}
	return o
}

func (*ownCarrier) maxOpen() int { return maxOwnCalls }
func (*ownCarrier) turn()        {}
func (*ownCarrier) close()       {}

func (o *ownCarrier) connTo(n *node) *conn {
	p := &o.pools[n.index]
	p.turn = (p.turn + 1) % len(p.conns)
	c := &p.conns[p.turn]
	if *c == nil || (*c).retired {
		*c = o.sender.dial(n, o.format.headers)
	}
	return *c
}

func (o *ownCarrier) carry(a attempt, n *node) {
	var c *call
	if last := len(o.spare) - 1; last >= 0 {
		c, o.spare = o.spare[last], o.spare[:last]
	} else {
		c = &call{carrier: o}
	}
	c.attempt = a
	c.exchange = exchange{owner: c, whole: true, since: o.sender.now, patience: callTimeout, answer: answer{body: c.body[:0]}}
	c.encode()
	conn := o.connTo(n)
	if conn.start(&c.exchange); o.sender.options.Connections > 0 {
		conn.flush()
	}
}

func (c *call) encode() {
	f, usual := &c.carrier.format, false
	if c.attempt.Op == history.Place {
		c.path = homewardv1connect.BetServicePlaceBetProcedure
		c.request, usual = f.appendBet(c.request[:0], &c.attempt.Request)
	}
	if !usual {
		m := messagesOf(c.attempt.call())
		c.path, c.request = m.procedure, f.encode(c.request[:0], m.request)
	}
	c.unsent = c.request
}

func (*call) received() error { return nil }

func (c *call) ended(err error) {
	o := c.carrier
	o.spare = append(o.spare, c) // No call starts before this returns.
	if err != nil {
		o.sender.failed(c.attempt, 0)
		return
	}
	if c.attempt.Op == history.Place {
		if e := o.sender.entryOf(c.attempt.pending); o.format.scanBet(&c.answer, e) {
			o.sender.answered(c.attempt, e)
			return
		}
	}
	m := messagesOf(c.attempt.call())
	o.sender.endCall(c.attempt, m, pushback(o.format.decode(&c.answer, m.response), c.pushback))
}

// warm shows the token on every connection, since a node soon closes an anonymous one.
// A connection that fails is left for its next call to open again.
func (o *ownCarrier) warm(context.Context) error {
	s, greeted := o.sender, new(greetings)
	request := o.format.encode(nil, &v1.GetStatusRequest{RoutesOnly: true})
	s.mu.Lock()
	s.readClock()
	for _, n := range s.cluster.nodes {
		for i := 0; i < len(o.pools[n.index].conns) && !n.silent(); i++ {
			greeted.Add(1)
			o.connTo(n).start(&exchange{owner: greeted, path: homewardv1connect.ClusterServiceGetStatusProcedure, unsent: request, whole: true, since: s.now, patience: warmWithin})
		}
	}
	s.mu.Unlock()
	greeted.Wait()
	return nil
}

// greetings counts the calls of warm.
type greetings struct{ sync.WaitGroup }

func (*greetings) received() error { return nil }
func (g *greetings) ended(error)   { g.Done() }
