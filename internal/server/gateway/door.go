package gateway

import (
	"sync"
	"time"
)

const (
	// leftByPasserBy is the most that the guard believes one closed connection to have left in memory.
	leftByPasserBy = 128 << 10
	// A door is narrow for narrowFor, and then lets in one passer-by for each passerByEvery.
	narrowFor     = 10 * time.Second
	passerByEvery = 100 * time.Millisecond
)

// door counts passers-by: connections that closed without having shown a token. Whatever a library
// keeps of those, the guard cannot free. So it can narrow the door, and new connections then wait
// a while for each passer-by. Clients that show a token hold nobody up.
type door struct {
	mu          sync.Mutex
	recent      [2]int64 // Passers-by since countedFrom, and in the period before that.
	countedFrom time.Time
	narrowUntil time.Time
	shutUntil   time.Time
}

// passed is called for each passer-by.
func (d *door) passed() {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Now()
	d.forget(now)
	d.recent[0]++
	if now.Before(d.narrowUntil) {
		d.shutUntil = now.Add(max(d.shutUntil.Sub(now), 0) + passerByEvery)
	}
}

func (d *door) forget(now time.Time) {
	switch age := now.Sub(d.countedFrom); {
	case age > 2*narrowFor:
		d.recent = [2]int64{}
		d.countedFrom = now
	case age > narrowFor:
		d.recent = [2]int64{0, d.recent[0]}
		d.countedFrom = now
	}
}

// passersBy returns how many there have been lately.
func (d *door) passersBy() int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.forget(time.Now())
	return d.recent[0] + d.recent[1]
}

func (d *door) narrow() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.narrowUntil = time.Now().Add(narrowFor)
}

// reopen holds no earlier passer-by against the next connection.
func (d *door) reopen() {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.shutUntil = time.Time{}
}

// shut reports whether the next connection must wait.
func (d *door) shut() bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.shutUntil.After(d.narrowUntil) {
		d.shutUntil = d.narrowUntil
	}
	return time.Now().Before(d.shutUntil)
}
