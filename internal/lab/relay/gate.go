package relay

import (
	"context"
	"sync/atomic"
)

// Gate is a switch that traffic waits for. The zero Gate is open, and a nil
// one stays open for ever.
type Gate struct {
	opened    atomic.Pointer[chan struct{}] // Nil while open.
	bandwidth atomic.Pointer[Bandwidth]
}

// Limit caps what passes the gate of a link. Nil lifts the cap.
func (g *Gate) Limit(b *Bandwidth) { g.bandwidth.Store(b) }

// pass waits until some of n bytes may pass, or ctx has ended, and returns how many.
func (g *Gate) pass(ctx context.Context, n int) int {
	if g != nil {
		n = g.bandwidth.Load().take(ctx, n)
	}
	g.wait(ctx)
	return n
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

// isClear reports whether pass would let anything through at once.
func (g *Gate) isClear() bool { return g == nil || !g.isShut() && g.bandwidth.Load() == nil }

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
