package node

import (
	"sync"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/transport/peer"
)

// fullFrame is the size at which a frame is sent without waiting for more.
const fullFrame = 256 << 10

// outbox gathers items into one frame for each peer and channel.
type outbox struct {
	node   *Node
	frames []frame
}

type frame struct {
	to      topology.NodeID
	channel peer.Channel
	payload []byte
}

func (o *outbox) add(to topology.NodeID, channel peer.Channel, kind byte, encode func([]byte) []byte) {
	f := o.frame(to, channel)
	if f.payload = encode(append(f.payload, kind)); len(f.payload) >= fullFrame {
		o.sendFrame(f)
	}
}

func (o *outbox) frame(to topology.NodeID, channel peer.Channel) *frame {
	for i := range o.frames {
		if f := &o.frames[i]; f.to == to && f.channel == channel {
			return f
		}
	}
	o.frames = append(o.frames, frame{to: to, channel: channel})
	return &o.frames[len(o.frames)-1]
}

func (o *outbox) send() {
	for i := range o.frames {
		if f := &o.frames[i]; len(f.payload) > 0 {
			o.sendFrame(f)
		}
	}
}

func (o *outbox) sendOn(channel peer.Channel) {
	for i := range o.frames {
		if f := &o.frames[i]; f.channel == channel && len(f.payload) > 0 {
			o.sendFrame(f)
		}
	}
}

// sendFrame ignores a frame that is dropped. Every sender repeats what matters.
func (o *outbox) sendFrame(f *frame) {
	o.node.mesh.Send(f.to, f.channel, f.payload)
	f.payload = f.payload[:0]
}

func (o *outbox) addCall(to topology.NodeID, id uint64, req *ledger.Request) {
	o.add(to, peer.Live, itemCall, func(b []byte) []byte { return ledger.AppendRequest(wire.Word(b, id), req) })
}

func (o *outbox) addAnswer(to topology.NodeID, id uint64, a *shard.Answer) {
	o.add(to, peer.Live, itemAnswer, func(b []byte) []byte { return appendAnswer(wire.Word(b, id), a) })
}

// scratch is the room that a goroutine other than the loop needs to pass things on.
type scratch struct {
	delivery
	outbox
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func (n *Node) takeScratch() *scratch {
	s := scratches.Get().(*scratch)
	s.node = n
	return s
}

// finish passes on all that was gathered.
func (s *scratch) finish() {
	s.node.deliver(&s.delivery)
	s.send()
	scratches.Put(s)
}

// channelOf keeps what holds a lease out of the way of data, and new bets out
// of the way of catch-up.
func channelOf(body shard.Body) peer.Channel {
	switch body := body.(type) {
	case *shard.Renewal, *shard.Report, *shard.VoteRequest, *shard.Vote:
		return peer.Control
	case *shard.Append:
		if body.Bulk {
			return peer.Bulk
		}
	}
	return peer.Live
}
