package node

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// The argument of boots.go needs every node that helps to vouch for a boot to know of it, and never to forget. This file sees to both.
// News of a boot travels in the very frames that could depend on it, and is saved ahead of the very writes that could. No timing matters.

// BootsSlot is the id under which the log keeps the newest boots, as if they were a replica's state. No shard has it.
// A release that does not know it carries it along unread.
const BootsSlot topology.ShardID = 1

// newestBoot is the newest of a node's boots that the sender knows.
type newestBoot struct {
	node topology.NodeID
	boot topology.Boot
	gone bool // Only told to that node itself. An earlier boot of it may then take its place.
	asks bool // The receiver should say what it knows of that node.
}

func (m newestBoot) appendItem(frame []byte) []byte {
	frame = wire.Word(wire.Uint(append(frame, itemNewestBoot), m.node), m.boot)
	return wire.Bool(wire.Bool(frame, m.gone), m.asks)
}

// bootReport is what a peer has said, in its present boot, of another node's newest.
type bootReport struct {
	boot  topology.Boot
	asked bool // It waits for an answer.
}

// tell completes every frame as it leaves. It adds the newest boot of each third node, unless the receiver's present boot has said that it
// knows that one. So nobody can take an entry, a vote or an acknowledgement from this node without learning all that it knows of boots.
// A separate message would not do: a cut just after the entry would leave a voter that has vouched for a replacement, and takes the old machine.
func (w *bootWatch) tell(frame *payload) {
	n := w.node
	receiver := n.neighbors.get(frame.to)
	for _, nb := range n.neighbors.all {
		if nb == receiver || nb.id == n.cfg.Self {
			continue
		}
		said := receiver.reports[nb.id]
		if lacks := said.boot < nb.newest; lacks || said.asked {
			frame.bytes = newestBoot{node: nb.id, boot: nb.newest, asks: lacks}.appendItem(frame.bytes)
			receiver.reports[nb.id] = bootReport{boot: said.boot}
		}
	}
	// A replica may release entries by counting its own copy. It needs nobody to hear it for that, so nobody can refuse it, and entries may still reach
	// a machine that was replaced. But a log has no gaps. That machine must first take the entry that vouched for its successor, and it learns of it then.
	if frame.mayVouch {
		frame.bytes = w.successorOf(receiver).appendItem(frame.bytes)
	}
	if frame.elects {
		w.tellCatchUps(frame)
	}
}

// hear takes in what a frame shows of boots, before anything else in it is acted on. An empty node hears every generation, and
// so keeps no boots. It takes no part either, and has said that it knows none, so it is told again once it has joined.
func (w *bootWatch) hear(f *Frame) {
	n := w.node
	keeps := !n.lineage.empty()
	if keeps {
		n.neighbors.noteBoot(f.From.Node, f.From.Boot)
		w.hearCatchUps(f)
	}
	for _, b := range f.boots {
		switch own := b.node == n.cfg.Self; {
		case own && n.cfg.Boot.Before(b.boot):
			w.standAside(b, f.From.Node)
		case !own && keeps:
			n.neighbors.noteBoot(b.node, b.boot)
			n.neighbors.get(f.From.Node).reports[b.node] = bootReport{b.boot, b.asks}
		}
	}
}

// aheadOf puts any news of boots before a turn's writes. The log keeps writes in order, so a node cannot have synced a vote or an entry that vouches for
// a boot, and then lose that boot in a power cut. The marks cannot promise this, since nothing waits for them. It costs no sync of its own.
func (w *bootWatch) aheadOf(writes []shardlog.Write) []shardlog.Write {
	ns := &w.node.neighbors
	if !ns.bootsUnlogged {
		return writes
	}
	ns.bootsUnlogged = false
	state := ns.appendBoots(nil)
	if ns.logsCatchUps {
		state = ns.appendCatchUps(state, w.node.lineage.Current.Name())
	}
	return slices.Insert(writes, 0, shardlog.Write{Shard: BootsSlot, State: state})
}
