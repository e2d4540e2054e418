package node

import (
	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/message"
)

// echoesSince is the first protocol whose nodes can skip an itemEcho.
const echoesSince protocol.Version = 14

// echo sends the new entries in a frame straight back to the other region, which throws them away. That puts about
// the load on the way out that this node would as an owner. See peers.Facts.Rehearsing.
func echo(n *Node, f *Frame) {
	if f.Channel != Live || f.From.Node.Site() != n.cfg.Self.Site().Other() || n.registrar.protocolInForce() < echoesSince {
		return
	}
	for i := range f.Messages {
		if a, appends := f.Messages[i].Body.(*message.Append); appends {
			for _, e := range a.Entries {
				b := n.out.Outbox.frames.begin(f.From.Node, Live, itemEcho)
				*b = wire.Bytes(*b, e.Data)
			}
		}
	}
}
