package background

import (
	"sync/atomic"
	"time"
)

// gatePause is how often a task that is held back looks again.
const gatePause = 250 * time.Millisecond

// Gate is a Runner that starts no task while Shut is set.
type Gate struct {
	Runner Runner
	Shut   *atomic.Bool
}

// Run implements Runner.
func (g Gate) Run(delay time.Duration, task func()) {
	g.Runner.Run(delay, func() {
		if g.Shut.Load() {
			g.Run(gatePause, task)
		} else {
			task()
		}
	})
}
