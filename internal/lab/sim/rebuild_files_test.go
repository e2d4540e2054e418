package sim

import "testing"

func TestHistoryCrossesBetweenTheRegionsOnlyIfItMustAndOnlyOnce(t *testing.T) {
	copied := func(wiped string) (near, far int) {
		s := &story{T: t}
		s.play("cluster 2+2+1 skipping\nbets 200 at north-1")
		s.c.network.intercept = func(p *packet) *packet {
			if kind, to := s.open(p); kind == "Files" && to.id.Site() == p.from.id.Site() {
				near += len(p.payload)
			} else if kind == "Files" {
				far += len(p.payload)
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
