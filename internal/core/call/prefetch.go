package call

import "github.com/kestrel-odds/homeward/internal/core/keyed"

// Prefetch loads what Read will need for some calls. After a round trip their slabs have left the processor's
// cache, and each Read would wait for memory two or three times. Together those waits overlap.
func Prefetch(p *keyed.Prefetcher, refs []Ref) {
	for _, r := range refs {
		keyed.AddAll(p, r.Slab)
	}
	p.Load()
	for _, r := range refs {
		keyed.AddFirst(p, &r.Slab.starts[r.index], 1)
		if len(r.Slab.stubs) > 0 {
			keyed.AddAll(p, &r.Slab.stubs[r.index])
		}
	}
	p.Load()
	for _, r := range refs {
		request := r.Encoded()
		p.Add(&request[0])
		p.Add(&request[len(request)-1])
	}
	p.Load()
}
