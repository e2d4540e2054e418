package gateway

import (
	"container/list"
	"runtime"
	"sync"
	"time"
)

// turnstile lets TLS handshakes begin only as fast as the node and its callers finish them.
//
// The newest caller goes first. A crowd is through just as soon either way. But a health check that
// comes after it need not wait for it, and if callers give up, no core is spent on those that have.
type turnstile struct {
	finishWithin time.Duration

	mu      sync.Mutex
	waiting list.List // Of *handshakeTurn. Their pool bounds them.
	cores   int       // How many more handshakes may compute.
	places  int       // How many more may be unfinished.
}

// newTurnstile leaves half of the cores to the node.
func newTurnstile(l limits) *turnstile {
	return &turnstile{cores: max(runtime.GOMAXPROCS(0)/2, 1), places: l.handshakes, finishWithin: l.finishWithin}
}

// handshakeTurn is one caller's hold on a core and a place.
type handshakeTurn struct {
	turnstile         *turnstile
	begun             chan struct{}
	overdue           *time.Timer
	hasCore, hasPlace bool // Guarded by the turnstile's lock.
}

// await returns nil if gone is closed first.
func (t *turnstile) await(gone <-chan struct{}) *handshakeTurn {
	turn := &handshakeTurn{turnstile: t, begun: make(chan struct{})}
	var queued *list.Element
	t.change(func() { queued = t.waiting.PushBack(turn) })
	select {
	case <-turn.begun:
		turn.overdue = time.AfterFunc(t.finishWithin, turn.leavePlace)
		return turn
	case <-gone:
		t.change(func() { t.waiting.Remove(queued) }) // It may have been let through just now.
		turn.leaveCore()
		turn.leavePlace()
		return nil
	}
}

// change calls f under the lock, and then lets through whoever fits.
func (t *turnstile) change(f func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	f()
	for t.waiting.Len() > 0 && t.cores > 0 && t.places > 0 {
		turn := t.waiting.Remove(t.waiting.Back()).(*handshakeTurn)
		t.cores, t.places = t.cores-1, t.places-1
		turn.hasCore, turn.hasPlace = true, true
		close(turn.begun)
	}
}

func (h *handshakeTurn) leaveCore()  { h.giveBack(&h.hasCore, &h.turnstile.cores) }
func (h *handshakeTurn) leavePlace() { h.giveBack(&h.hasPlace, &h.turnstile.places) }

func (h *handshakeTurn) giveBack(held *bool, free *int) {
	h.turnstile.change(func() {
		if *held {
			*held = false
			*free++
		}
	})
}

// end gives back whatever the turn still holds.
func (h *handshakeTurn) end() {
	h.overdue.Stop()
	h.leaveCore()
	h.leavePlace()
}
