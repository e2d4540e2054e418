package gateway

import (
	"sync"
	"time"
)

// anonymousPool bounds the memory of everything that has not shown a valid token: new
// connections, headers that are still arriving, health checks and scrapes.
//
// Every client starts here, so a full pool must not refuse newcomers. It evicts instead:
// it closes the connection that has cost the most, in bytes times age. A client with
// a token is small and leaves within a round trip or two, so a flood evicts itself.
type anonymousPool struct {
	limit int64

	mu   sync.Mutex
	used int64
	held map[*conn]int64 // No entry is zero.
}

// anonymous is the payer for what one connection holds of the pool.
type anonymous struct {
	pool *anonymousPool
	conn *conn
}

// take fails only if the connection has been evicted, now or earlier.
func (a anonymous) take(bytes int64, _ ratio) bool {
	p := a.pool
	p.mu.Lock()
	if !a.conn.evicted {
		p.add(a.conn, bytes)
	}
	var victims []*conn
	for p.used > p.limit {
		victims = append(victims, p.removeCostliest())
	}
	ok := !a.conn.evicted
	p.mu.Unlock()
	for _, c := range victims {
		c.cutOff()
	}
	return ok
}

func (a anonymous) release(bytes int64) {
	p := a.pool
	p.mu.Lock()
	defer p.mu.Unlock()
	if !a.conn.evicted { // Eviction released everything.
		p.add(a.conn, -bytes)
	}
}

// add needs the lock. A release may overtake its charge, which is made without the connection's lock.
func (p *anonymousPool) add(c *conn, bytes int64) {
	if p.held == nil {
		p.held = make(map[*conn]int64)
	}
	p.used += bytes
	p.held[c] += bytes
	if p.held[c] == 0 {
		delete(p.held, c)
	}
}

// evictOne closes a connection to free its file descriptor, if the pool has any.
func (p *anonymousPool) evictOne() bool {
	p.mu.Lock()
	victim := p.removeCostliest()
	p.mu.Unlock()
	if victim != nil {
		victim.cutOff()
	}
	return victim != nil
}

// removeCostliest returns nil if the pool is empty. The caller holds the lock, and must
// close the connection without it.
func (p *anonymousPool) removeCostliest() (victim *conn) {
	// Looking at a sample keeps an eviction cheap. Go starts each range at a random place.
	const sampleSize = 256
	now, highest, seen := time.Now(), -1.0, 0
	for c, bytes := range p.held {
		if cost := float64(bytes) * float64(now.Sub(c.opened)); cost > highest {
			victim, highest = c, cost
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
