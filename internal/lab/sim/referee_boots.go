package sim

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/node"
)

// The simulator has one machine for each name, so it cannot fork a ledger between two. It checks the rules that prevent that instead.

// bootWitness is what one process has been shown of its peers' boots.
type bootWitness struct {
	reached bool                    // Some packet has.
	met     [maxNodes]topology.Boot // The highest of each machine from which it has directly taken a frame.
	// confirmed is what each peer has said that it knows of each third machine.
	confirmed [maxNodes][maxNodes]confirmedBoot
}

type confirmedBoot struct{ boot, by topology.Boot }

// sawBootsArrive is shown each frame that a node with a generation has taken.
func (p *process) sawBootsArrive(from *machine, f *node.Frame) {
	w := &p.boots
	for _, third := range p.nodes {
		c := &w.confirmed[from.number][third.number]
		if boot := f.NewestBoot(third.id); boot != 0 {
			*c = confirmedBoot{max(boot, c.boot), max(f.From.Boot, c.by)}
		}
	}
	if f.Via != 0 {
		return
	}
	if met := w.met[from.number]; f.From.Boot < met {
		p.fail("a superseded boot is refused", "%v takes a frame from boot %d of %v, after boot %d", p.id, f.From.Boot, from.id, met)
	}
	w.met[from.number] = f.From.Boot
}

// sawBootsLeave is shown each frame as it first leaves.
func (p *process) sawBootsLeave(to *machine, f *node.Frame) {
	w := &p.boots
	if !w.reached {
		p.fail("a deaf boot sends no frame", "%v sends one to %v", p.id, to.id)
	}
	// A relay may be spared a frame on Control at first, so that can be older than it looks.
	if f.Channel == node.Control || len(f.Messages) == 0 {
		return
	}
	for _, third := range p.nodes {
		met, c := w.met[third.number], w.confirmed[to.number][third.number]
		knows := c.boot >= met && c.by >= w.met[to.number]
		if met != 0 && third != to && !knows && f.NewestBoot(third.id) < met {
			p.fail("a frame tells of every boot that its receiver may not know", "%v tells %v nothing of boot %d of %v", p.id, to.id, met, third.id)
		}
	}
}
