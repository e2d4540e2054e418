package node

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/registry"
)

// A node of protocol 13 would drop the rest of any packet that told it of a catch-up.
func TestCatchUpsGoOnlyToPeersThatCanReadThem(t *testing.T) {
	speaks := map[topology.NodeID]protocol.Version{s1: 14, s2: 13}
	watchUnder := func(inForce protocol.Version) *bootWatch {
		n := &Node{cfg: &Config{Self: n1, Speaks: func(id topology.NodeID) protocol.Version { return speaks[id] }}}
		n.registrar.newest = &registry.Registry{Protocol: inForce}
		replaced := n.neighbors.get(n2)
		replaced.lastCatchUp, replaced.newest = catchUp{node: n2, boot: 2}, 4
		return &bootWatch{node: n}
	}
	told := func(w *bootWatch, peer topology.NodeID) *Frame {
		out, f := payload{to: peer}, new(Frame)
		w.tellCatchUps(&out)
		for r := wire.NewReader(out.bytes); r.Len() > 0; {
			f.readItem(&r, peer)
		}
		return f
	}
	for _, sendersProtocol := range []protocol.Version{13, 14} {
		w := watchUnder(13)
		if len(told(w, s1).catchUps) != 1 || len(told(w, s2).catchUps) != 0 {
			t.Error("under protocol 13, the peer that speaks 14 should be told, and no other")
		}
		w.hearCatchUps(told(watchUnder(sendersProtocol), s1))
		if tellsAll := len(told(w, s2).catchUps) == 1; tellsAll != (sendersProtocol == 14) {
			t.Errorf("after hearing from a node under protocol %d, it tells every peer: %v", sendersProtocol, tellsAll)
		}
	}
}
