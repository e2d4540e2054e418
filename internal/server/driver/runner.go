package driver

import (
	"sync"
	"time"
)

// maxIdleRunners is enough for the lanes of old keys and the disk's writer together.
const maxIdleRunners = 40

// runner is a background.Runner that uses its goroutines again. A new one must grow
// its stack several times, which costs about as much as a sync or a search does.
type runner struct {
	stop <-chan struct{}

	mu sync.Mutex
	// idle has a channel for each goroutine that waits. The last to come is the
	// first to be used, since the collector shrinks a stack that lies unused.
	idle []chan func()
}

func newRunner(stop <-chan struct{}) *runner {
	r := &runner{stop: stop}
	go func() {
		<-stop
		for tasks := r.takeIdle(); tasks != nil; tasks = r.takeIdle() {
			close(tasks)
		}
	}()
	return r
}

// Run implements background.Runner.
func (r *runner) Run(delay time.Duration, task func()) {
	if delay > 0 {
		time.AfterFunc(delay, func() { r.Run(0, task) })
	} else if tasks := r.takeIdle(); tasks != nil {
		tasks <- task
	} else {
		go r.work(task)
	}
}

func (r *runner) work(task func()) {
	for tasks := make(chan func(), 1); task != nil; task = <-tasks {
		if task(); !r.joinIdle(tasks) {
			return
		}
	}
}

// joinIdle reports whether the goroutine is still needed.
func (r *runner) joinIdle(tasks chan func()) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	select {
	case <-r.stop:
		return false
	default:
	}
	needed := len(r.idle) < maxIdleRunners
	if needed {
		r.idle = append(r.idle, tasks)
	}
	return needed
}

// takeIdle returns nil if no goroutine waits.
func (r *runner) takeIdle() (tasks chan func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if last := len(r.idle) - 1; last >= 0 {
		tasks, r.idle = r.idle[last], r.idle[:last]
	}
	return tasks
}
