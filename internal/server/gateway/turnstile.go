package gateway

import (
	"container/list"
	"runtime"
	"sync"
	"time"
)

// turnstile lets TLS handshakes begin only as fast as both ends finish them. Each needs a core
// of the node's while it computes, and one of its address's places until the caller answers.
//
// Places go by address because it is a machine with thousands of handshakes that is slow to
// finish any. And addresses take turns at the cores. So a flood keeps out nobody at another address.
type turnstile struct {
	places       int
	finishWithin time.Duration
	cores        chan struct{} // Holds a value for each that is in use.

	mu        sync.Mutex
	addresses map[string]*addressGates // Only those that have a turn, or wait for one.
}

type addressGates struct {
	places gate
	next   gate // Has room for one, which is the address's caller in the queue for a core.
	users  int  // Guarded by the turnstile's lock.
}

// newTurnstile leaves half of the cores to the node.
func newTurnstile(l limits) *turnstile {
	cores := make(chan struct{}, max(runtime.GOMAXPROCS(0)/2, 1))
	return &turnstile{places: l.handshakes, finishWithin: l.finishWithin, cores: cores, addresses: map[string]*addressGates{}}
}

// handshakeTurn is one caller's hold on a core and a place. Each may be left more than once.
type handshakeTurn struct {
	leaveCore, leavePlace func()
	overdue               *time.Timer
}

// await returns nil if gone is closed first.
func (t *turnstile) await(address string, gone <-chan struct{}) *handshakeTurn {
	a := t.use(address, +1)
	if !a.places.enter(gone) {
		t.use(address, -1)
		return nil
	}
	leavePlace := sync.OnceFunc(func() {
		a.places.leave()
		t.use(address, -1)
	})
	if !t.awaitCore(a, gone) {
		leavePlace()
		return nil
	}
	return &handshakeTurn{sync.OnceFunc(func() { <-t.cores }), leavePlace, time.AfterFunc(t.finishWithin, leavePlace)}
}

func (t *turnstile) awaitCore(a *addressGates, gone <-chan struct{}) bool {
	if !a.next.enter(gone) {
		return false
	}
	defer a.next.leave()
	select {
	case t.cores <- struct{}{}:
		return true
	case <-gone:
		return false
	}
}

// use changes the number of callers at an address, and returns its gates.
func (t *turnstile) use(address string, more int) *addressGates {
	t.mu.Lock()
	defer t.mu.Unlock()
	a := t.addresses[address]
	if a == nil {
		a = &addressGates{places: gate{free: t.places}, next: gate{free: 1}}
		t.addresses[address] = a
	}
	if a.users += more; a.users == 0 {
		delete(t.addresses, address)
	}
	return a
}

// end gives back whatever the turn still holds.
func (h *handshakeTurn) end() {
	h.overdue.Stop()
	h.leaveCore()
	h.leavePlace()
}

// gate is a semaphore that lets the newest waiter in first. A crowd is through just as soon either way. But a
// caller that comes after it need not wait for it, and if callers give up, no core is spent on those that have.
type gate struct {
	mu      sync.Mutex
	free    int
	waiting list.List // Of channels. The lobby's memory bounds them.
}

// enter returns false if gone is closed before there is room.
func (g *gate) enter(gone <-chan struct{}) bool {
	g.mu.Lock()
	if g.free > 0 {
		g.free--
		g.mu.Unlock()
		return true
	}
	admitted := make(chan struct{})
	waiter := g.waiting.PushBack(admitted)
	g.mu.Unlock()

	select {
	case <-admitted:
		return true
	case <-gone:
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	select {
	case <-admitted: // Both came at once, and the caller must leave as any other does.
		return true
	default:
		g.waiting.Remove(waiter)
		return false
	}
}

func (g *gate) leave() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if newest := g.waiting.Back(); newest != nil {
		close(g.waiting.Remove(newest).(chan struct{}))
	} else {
		g.free++
	}
}
