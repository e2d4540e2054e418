package relay

import (
	"context"
	"sync/atomic"
)

// Gate is a switch that traffic waits for. The zero Gate is open, and a nil
// one stays open for ever.
type Gate struct {
	opened atomic.Pointer[chan struct{}] // Nil while open.
}

// Shut closes the gate, if it is open.
func (g *Gate) Shut() {
	opened := make(chan struct{})
	g.opened.CompareAndSwap(nil, &opened)
}

// Open lets through everything that waits.
func (g *Gate) Open() {
	if opened := g.opened.Swap(nil); opened != nil {
		close(*opened)
	}
}

func (g *Gate) isShut() bool { return g != nil && g.opened.Load() != nil }

// whenOpen returns a channel that is closed once the gate is open.
func (g *Gate) whenOpen() <-chan struct{} {
	if g != nil {
		if opened := g.opened.Load(); opened != nil {
			return *opened
		}
	}
	return alreadyOpen
}

var alreadyOpen = func() chan struct{} {
	c := make(chan struct{})
	close(c)
	return c
}()

// wait returns once the gate is open, or ctx has ended.
func (g *Gate) wait(ctx context.Context) {
	if g.isShut() {
		select {
		case <-g.whenOpen():
		case <-ctx.Done():
		}
	}
}
