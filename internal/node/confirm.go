package node

import (
	"context"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/registry"
)

const (
	// confirmTime is how long one confirmation goes on trying to reach the owner.
	confirmTime = time.Second
	// confirmRest comes between two confirmations, since strangers can ask for them.
	confirmRest = 10 * time.Millisecond
)

// ConfirmRegistry returns nil once Registry holds every change that was made before
// the call. Pulses cannot show that: they may have waited out a pause or a cut.
func (n *Node) ConfirmRegistry(ctx context.Context) error {
	outcome := make(chan error, 1)
	select {
	case n.registrar.doubts <- outcome:
	case <-ctx.Done():
		return ctx.Err()
	}
	select {
	case err := <-outcome:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// settleDoubts makes one confirmation at a time, for all who asked before it began.
func (n *Node) settleDoubts(confirm func() error) {
	for doubts := n.registrar.doubts; n.pause(n.ctx, confirmRest) == nil; {
		var askers []chan<- error
		select {
		case first := <-doubts:
			askers = append(askers, first)
		case <-n.ctx.Done():
			return
		}
		for more := true; more; {
			select {
			case next := <-doubts:
				askers = append(askers, next)
			default:
				more = false
			}
		}
		err := confirm()
		for _, outcome := range askers {
			outcome <- err
		}
	}
}

// confirmRegistry adopts what an owner read finds. It reads the node's own last change
// again, since a recovery may have given that up, and others taken its place.
func (n *Node) confirmRegistry() error {
	ctx, cancel := context.WithTimeout(n.ctx, confirmTime)
	defer cancel()
	r := n.roster.Load().Registry
	stands := r.Position == 0
	_, err := n.readChanges(ctx, max(r.Position, 1)-1, false, func(e registry.Entry) bool {
		if stands {
			r = r.After(e)
		} else {
			stands = e.Stamp == r.Stamp
		}
		return stands
	})
	if err == nil && !stands {
		r, _, err = n.catchUp(ctx, n.foundingRegistry(), false)
	}
	if err != nil {
		return err
	}
	n.adoptRegistry(r)
	return n.ctx.Err() // A node that is stopping adopts nothing.
}
