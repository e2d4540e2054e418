package sim

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/node"
)

func TestHistoryCrossesBetweenTheRegionsOnlyIfItMustAndOnlyOnce(t *testing.T) {
	copied := func(wiped string) (near, far int) {
		s := &story{T: t}
		s.play("cluster 2+2+1 skipping\nbets 200 at north-1")
		s.c.network.intercept = func(p *packet) *packet {
			item := *p
			for _, item.payload = range node.SplitPacket(p.payload) {
				if kind, to := s.open(&item); kind == "Files" && to.id.Site() == p.from.id.Site() {
					near += len(item.payload)
				} else if kind == "Files" {
					far += len(item.payload)
				}
			}
			return p
		}
		s.play("wipe " + wiped + "\nstart " + wiped + "\nrest")
		return near, far
	}
	if near, far := copied("south-1"); near == 0 || far > 0 {
		t.Errorf("a node copies %d bytes from its neighbour, and %d from the other region", near, far)
	}
	if near, far := copied("south"); far == 0 || far > near*5/4 {
		t.Errorf("a region copies %d bytes from the other, and %d within itself", far, near)
	}
}
