package driver

import (
	"sync/atomic"
	"time"
)

// maxIdleRunners is few, so that each is used often. The collector shrinks a stack that is not.
const maxIdleRunners = 8

// runner is a background.Runner that uses its goroutines again. A new one must grow
// its stack several times, which costs about as much as a sync or a search does.
type runner struct {
	tasks chan func()
	stop  <-chan struct{}
	idle  atomic.Int32
}

func newRunner(stop <-chan struct{}) *runner { return &runner{tasks: make(chan func()), stop: stop} }

// Run implements background.Runner.
func (r *runner) Run(delay time.Duration, task func()) {
	if delay > 0 {
		time.AfterFunc(delay, func() { r.Run(0, task) })
		return
	}
	select {
	case r.tasks <- task:
	default:
		go r.work(task)
	}
}

func (r *runner) work(task func()) {
	for ; task != nil; task = r.await() {
		task()
	}
}

// await returns nil if its goroutine is no longer needed.
func (r *runner) await() (task func()) {
	defer r.idle.Add(-1)
	if r.idle.Add(1) <= maxIdleRunners {
		select {
		case task = <-r.tasks:
		case <-r.stop:
		}
	}
	return task
}
