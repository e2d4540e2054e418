package driver

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/shard"
)

func TestEventsAreBoundedAndTakenOnce(t *testing.T) {
	var d Driver
	for _, c := range []struct{ added, want int }{{maxEvents + 1, maxEvents}, {1, 1}, {0, 0}} {
		for range c.added {
			d.events.add(shard.Event{})
		}
		if got := len(d.TakeEvents()); got != c.want {
			t.Errorf("%d events gave %d", c.added, got)
		}
	}
}
