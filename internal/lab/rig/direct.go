package rig

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/relay"
	"github.com/kestrel-odds/homeward/internal/transport/socket"
)

// DialDirect connects to the node that has a client address, and spares the relay the work. The
// caller meets what it would through the relay, provided that every fault is applied with r.Fault.
func (r *Rig) DialDirect(ctx context.Context, _, address string) (net.Conn, error) {
	poller, err := r.directPoller()
	if err != nil {
		return nil, err
	}
	for i, n := range r.machines {
		if strings.HasSuffix(n.URL, "://"+address) {
			return relay.DialDirect(ctx, poller, n.APIListen, &r.power[i])
		}
	}
	return nil, fmt.Errorf("no node of this cluster is at %s", address)
}

// lookEvery is how long an answer may wait to be read on a direct connection, which counts
// as latency. To wake a thread for each would cost more than all the rest of a call.
const lookEvery = time.Millisecond

// directPoller makes one when it is first needed, since it never rests.
func (r *Rig) directPoller() (_ *socket.Poller, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.poller == nil {
		r.poller, err = socket.NewPoller(func() time.Duration { return lookEvery })
	}
	return r.poller, err
}

func (r *Rig) closeDirect() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.poller != nil {
		r.poller.Close()
	}
}

// cutsPower lists the actions that kill a node.
var cutsPower = []string{"kill", "wipe", "rollback", "damage"}

// Fault is [Control.Fault], and also gives the callers of DialDirect silence from a node that is dead.
func (r *Rig) Fault(action, target string) error {
	switchPower := func(to func(*relay.Gate)) {
		for i, n := range r.machines {
			if names(target, n.ID) {
				to(&r.power[i])
			}
		}
	}
	if slices.Contains(cutsPower, action) {
		switchPower((*relay.Gate).Shut)
	} else if action == "start" {
		defer switchPower((*relay.Gate).Open)
	}
	return r.Control.Fault(action, target)
}
