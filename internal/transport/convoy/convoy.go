// Package convoy has one goroutine do the brief work of many others, one after another.
//
// Goroutines that wake together are spread over the idle threads, each of which has to be woken and starts with cold caches.
// That costs more than a small request does. In a convoy they share one wake-up, and the code and data that they have in common.
//
// Any member may block. The others then go their own ways, each on its own goroutine, as if there were no convoy.
package convoy

import (
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/fifo"
)

const (
	// patience is how long a member may wait in the queue before the next to join breaks the convoy up.
	patience = time.Millisecond
	// watchEvery bounds that wait when nobody joins.
	watchEvery = 5 * time.Millisecond
)

// Member has work to do, and a goroutine of its own that could do it.
type Member interface {
	// Step does the work on the caller's goroutine.
	Step()
	// Wake has the member's own goroutine do it. It must not block.
	Wake()
}

// Convoy is safe for concurrent use. The zero value is ready, and one that is not in use has no goroutine.
type Convoy struct {
	mu        sync.Mutex
	queue     fifo.Queue[Member]
	driver    chan struct{} // Wakes the goroutine that takes the steps. Nil if there is none.
	busySince time.Time     // When that last had nothing to do. Zero if it still has not.
	used      bool          // Since the last look of the watch.
	watching  bool
}

// Join sees that a member's Step or Wake is called soon. It never blocks.
func (c *Convoy) Join(m Member) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.disbandIfSlow()
	c.queue.Push(m)
	if c.used = true; !c.watching {
		c.watching = true
		time.AfterFunc(watchEvery, c.watch)
	}
	if !c.busySince.IsZero() {
		return
	}
	if c.busySince = time.Now(); c.driver == nil {
		c.driver = make(chan struct{}, 1)
		go c.drive(c.driver)
	}
	c.driver <- struct{}{}
}

func (c *Convoy) drive(driver chan struct{}) {
	for range driver {
		for m := c.next(driver); m != nil; m = c.next(driver) {
			m.Step()
		}
	}
}

func (c *Convoy) next(driver chan struct{}) Member {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.driver != driver {
		return nil
	}
	if c.queue.Len() == 0 {
		c.busySince = time.Time{}
		return nil
	}
	return c.queue.Pop()
}

func (c *Convoy) disbandIfSlow() {
	if !c.busySince.IsZero() && time.Since(c.busySince) > patience {
		c.disband()
	}
}

// disband leaves the driver to finish its step, however long that takes.
func (c *Convoy) disband() {
	for c.queue.Len() > 0 {
		c.queue.Pop().Wake()
	}
	if c.driver != nil {
		close(c.driver)
	}
	c.driver, c.busySince = nil, time.Time{}
}

func (c *Convoy) watch() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.watching, c.used = c.used, false; !c.watching {
		c.disband()
		return
	}
	c.disbandIfSlow()
	time.AfterFunc(watchEvery, c.watch)
}
