package host

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/node"
)

// Aide works beside a loop that is short of time.
type Aide interface {
	// Await returns once the last task has ended, and reports whether the aide will take another.
	Await() (willing bool)
	// Begin starts a task, and does not wait for it.
	Begin(task func())
}

// delivery is what a turn leaves for peers and clients. The node has no more use for it, so an Aide can make it during the next turn.
type delivery struct {
	packets  []packet
	payloads []byte // End to end.
	replies  []call.Reply
}

type packet struct {
	to      topology.NodeID
	channel node.Channel
	size    int
}

// deliver empties the effects of their frames and replies. Those of one turn all leave before the next turn's, but for Control.
func (h *Host) deliver(e *node.Effects) {
	h.send(node.Control)
	if h.Aide == nil || !h.Aide.Await() {
		h.send(node.Live)
		h.send(node.Bulk)
		answer(e.Replies)
		return
	}
	d := &h.delivery
	for _, channel := range [...]node.Channel{node.Live, node.Bulk} {
		e.Outbox.Drain(channel, func(to topology.NodeID, payload []byte) {
			d.packets, d.payloads = append(d.packets, packet{to, channel, len(payload)}), append(d.payloads, payload...)
		})
	}
	d.replies, e.Replies = e.Replies, d.replies
	h.Aide.Begin(func() { h.guard(func() { d.make(h.Network) }) })
}

func (h *Host) send(channel node.Channel) {
	h.effects.Outbox.Drain(channel, func(to topology.NodeID, payload []byte) { h.Network.Send(to, channel, payload) })
}

// make leaves it empty, and keeps its memory.
func (d *delivery) make(network Network) {
	rest := d.payloads
	for _, p := range d.packets {
		network.Send(p.to, p.channel, rest[:p.size])
		rest = rest[p.size:]
	}
	answer(d.replies)
	clear(d.replies)
	d.packets, d.payloads, d.replies = d.packets[:0], d.payloads[:0], d.replies[:0]
}

func answer(replies []call.Reply) {
	for i := range replies {
		r := &replies[i]
		r.Caller.Answer(r.Tag, &r.Answer)
	}
}
