package driver

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/core/node"
)

const (
	// timerSlack is how late the kernel may wake a sleeping thread. While any goroutine runs, Go's
	// monitor thread naps for 20 µs at a time, and at the default slack that is a third of a node's
	// CPU. The loop's alarm is not subject to it.
	timerSlack = 2 * time.Millisecond
	// A node whose turns last longer than longTurn, with no rest between them, has its
	// connections read during each turn. There would be too much to read before it.
	longTurn = 3 * time.Millisecond
)

// loop takes the node's turns, each when the one before asked for it.
func (d *Driver) loop() {
	defer close(d.stopped)
	defer d.alarm.Close()
	defer d.Poller.Pause()
	timer := time.NewTimer(0)
	defer timer.Stop()
	for d.stopping.Err() == nil {
		d.workers.began = time.Now()
		next, err := d.host.Turn()
		if err != nil {
			return
		}
		took := d.workers.Elapsed()
		d.metrics.turns.Observe(took.Seconds())
		d.await(next, took, timer)
	}
}

// await returns when it is time for the next turn.
func (d *Driver) await(next node.NextTurn, took time.Duration, timer *time.Timer) {
	switch {
	case next.Due > next.NotBefore: // The node is calm, and wants to hear of anything at once.
		d.Poller.Pause()
		timer.Reset(d.until(next.Due))
		select {
		case <-d.wake:
		case <-timer.C:
		}
	case took > longTurn:
		d.Poller.Pause()
	default:
		d.alarm.SleepUntil(d.started.Add(time.Duration(next.NotBefore)))
		d.Poller.Poll()
	}
}
