package peer

import (
	"sync/atomic"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
)

// North was away while South was added, so South is none of its peers. Some caller introduces itself as South.
func TestOnlyItsOwnCertificateIntroducesAStranger(t *testing.T) {
	at := func(position uint64) registry.Stamp { return registry.Stamp{Epoch: 1, Position: position} }
	for name, c := range map[string]struct {
		key             topology.NodeID
		asOf            uint64
		rolled, removed bool
		met             bool
	}{
		"its own":                         {key: south, asOf: 6, met: true},
		"its own, after a roll":           {key: south, asOf: 6, rolled: true, met: true},
		"another node's":                  {key: witness, asOf: 6},
		"an add that North would know of": {key: south, asOf: 4},
		"a node that North has removed":   {key: south, asOf: 6, removed: true},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPair(t, 0)
			if c.rolled {
				p.must(bootstrap.AddAuthority(p.dir, p.config))
				p.must(bootstrap.SwitchAuthority(p.dir, p.config))
				p.must(bootstrap.DropAuthority(p.dir, p.config))
			}
			known := registry.Founding("", []topology.NodeID{north, witness})
			if known.Stamp = at(5); c.removed {
				known.Nodes = append(known.Nodes[:1:1], registry.Node{ID: south, State: registry.Removed}, known.Nodes[1])
			}
			var met atomic.Bool
			n := p.start(north, 1, func(o *Options) {
				o.Peers = nil
				o.Introductions = Introductions{Registry: func() *registry.Registry { return known }, Meet: func(registry.Introduction) { met.Store(true) }}
			})
			claim := n.hello(purpose{})
			claim.node, claim.introduction = south, registry.Introduction{Node: south, PeerAddress: "127.0.0.1:1", AsOf: at(c.asOf)}
			p.intrude(p.credentials(c.key).ForPeer(), claim.encode()) // It returns once North has hung up, since Meet has made no peer.
			if met.Load() != c.met || n.has("forged") {
				t.Errorf("the caller is met: %v, and heard: %v", met.Load(), n.has("forged"))
			}
		})
	}
}
