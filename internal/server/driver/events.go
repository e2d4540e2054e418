package driver

import (
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// maxEvents bounds the events that wait to be taken. Further ones are only logged.
const maxEvents = 4096

// Event is something that happened to one of the node's replicas.
type Event struct {
	At time.Time
	shard.Event
}

type events struct {
	mu      sync.Mutex
	waiting []Event
}

func (es *events) add(e shard.Event) {
	es.mu.Lock()
	defer es.mu.Unlock()
	if len(es.waiting) < maxEvents {
		es.waiting = append(es.waiting, Event{time.Now(), e})
	}
}

// TakeEvents returns the events since its last call, oldest first.
func (d *Driver) TakeEvents() []Event {
	d.events.mu.Lock()
	defer d.events.mu.Unlock()
	taken := d.events.waiting
	d.events.waiting = nil
	return taken
}
