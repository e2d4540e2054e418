package gateway

import (
	"context"
	"sync"
	"time"
)

// anonymousPool bounds the memory of everything that has not shown a valid token: new
// connections, headers that are still arriving, health checks and scrapes.
//
// Every client starts here, so a full pool must not refuse newcomers. It evicts instead:
// it closes the connection that has cost the most, in bytes times age. A client with
// a token is small and leaves within a round trip or two, so a flood evicts itself.
// A crowd of such clients would too, if the lobby did not let them in a few at a time.
//
// A proxy may put anonymous requests on a connection that a token owns. Then only they are evicted.
type anonymousPool struct {
	limit int64

	mu   sync.Mutex
	used int64
	held map[*anonymous]int64 // No entry is zero.
}

// anonymous is the payer for what one connection holds of the pool, until that is evicted.
type anonymous struct {
	pool    *anonymousPool
	conn    *conn
	since   time.Time
	evicted bool // Guarded by the pool's lock.

	// dismissed ends the requests that this pays for, if their connection outlives the eviction.
	dismissed context.Context
	dismiss   context.CancelFunc
}

func (p *anonymousPool) newPayer(c *conn) *anonymous {
	a := &anonymous{pool: p, conn: c, since: time.Now()}
	a.dismissed, a.dismiss = context.WithCancel(context.Background())
	return a
}

// take fails only if the payer has been evicted, now or earlier.
func (a *anonymous) take(bytes int64, _ ratio) bool {
	p := a.pool
	p.mu.Lock()
	if !a.evicted {
		p.add(a, bytes)
	}
	var victims []*anonymous
	for p.used > p.limit {
		victims = append(victims, p.removeCostliest(func(*conn) bool { return true }))
	}
	ok := !a.evicted
	p.mu.Unlock()
	for _, victim := range victims {
		victim.conn.evict(victim)
	}
	return ok
}

func (a *anonymous) release(bytes int64) {
	p := a.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if !a.evicted { // Eviction released everything.
		p.add(a, -bytes)
	}
}

func (a *anonymous) inUse() int64 {
	a.pool.mu.Lock()
	defer a.pool.mu.Unlock()
	return a.pool.held[a]
}

// add needs the lock. A release may overtake its charge, which is made without the connection's lock.
func (p *anonymousPool) add(a *anonymous, bytes int64) {
	if p.held == nil {
		p.held = make(map[*anonymous]int64)
	}
	p.used += bytes
	p.held[a] += bytes
	if p.held[a] == 0 {
		delete(p.held, a)
	}
}

// evictOne closes an anonymous connection to free its file descriptor, if there is any.
func (p *anonymousPool) evictOne() bool {
	p.mu.Lock()
	victim := p.removeCostliest(func(c *conn) bool { return c.account() == nil })
	p.mu.Unlock()
	if victim != nil {
		victim.conn.cutOff()
	}
	return victim != nil
}

// removeCostliest returns nil if no connection will do. The caller holds the lock, and must
// evict the victim without it.
func (p *anonymousPool) removeCostliest(willDo func(*conn) bool) (victim *anonymous) {
	// Looking at a sample keeps an eviction cheap. Go starts each range at a random place.
	const sampleSize = 256
	now, highest, seen := time.Now(), -1.0, 0
	for a, bytes := range p.held {
		if !willDo(a.conn) {
			continue
		}
		if cost := float64(bytes) * float64(now.Sub(a.since)); cost > highest {
			victim, highest = a, cost
		}
		if seen++; seen == sampleSize {
			break
		}
	}
	if victim != nil {
		victim.evicted = true
		p.used -= p.held[victim]
		delete(p.held, victim)
	}
	return victim
}

func (p *anonymousPool) inUse() int64 {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.used
}

func (p *anonymousPool) payers() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return len(p.held)
}
