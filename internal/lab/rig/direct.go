package rig

import (
	"slices"
	"strings"
	"sync/atomic"
)

// Bypass returns where the node that has a client address really listens, so that a caller can spare the relay the work. It
// also returns whether the node's machine is off. A caller that hides its failures meanwhile meets what it would through
// the relay, provided that every fault is applied with r.Fault. Any other address leads to itself.
func (r *Rig) Bypass(address string) (target string, off *atomic.Bool) {
	for i, n := range r.machines {
		if strings.HasSuffix(n.URL, "://"+address) {
			return n.APIListen, &r.off[i]
		}
	}
	return address, new(atomic.Bool)
}

// cutsPower lists the actions that kill a node.
var cutsPower = []string{"kill", "wipe", "rollback", "damage"}

// Fault is [Control.Fault], and also tells the callers of Bypass which machines are off.
func (r *Rig) Fault(action, target string) error {
	switchOff := func(off bool) {
		for i, n := range r.machines {
			if names(target, n.ID) {
				r.off[i].Store(off)
			}
		}
	}
	if slices.Contains(cutsPower, action) {
		switchOff(true)
	} else if action == "start" {
		defer switchOff(false)
	}
	return r.Control.Fault(action, target)
}
