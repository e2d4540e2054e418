// Package background is how storage does work later, or off its caller's
// goroutine. Storage starts no goroutine or timer of its own. It hands tasks to a
// Runner, so the same code runs on goroutines in a server, and on a single
// goroutine in the simulator, where each task is one atomic event.
//
// # Rules for tasks
//
// A task runs to completion. It never waits for another task, for a timer, or for
// a lock that is held from one task to the next: on a single goroutine that would
// be a deadlock. It may wait for the disk, and for a lock that is released within
// the task or call that took it. Long work is cut into steps, each of which
// schedules the next.
//
// A task that has not started when its Group is closed never runs. So work that
// must be finished at Close is done by the caller of Close.
package background

import (
	"sync"
	"time"
)

// Runner runs tasks.
type Runner interface {
	// Run returns at once, and runs task no sooner than delay from now. It never
	// calls task itself, so the caller may hold locks. Tasks may run in any order,
	// and at the same time as each other.
	Run(delay time.Duration, task func())
}

// Goroutines is the real Runner. It gives each task a goroutine.
type Goroutines struct{}

// Run implements Runner.
func (Goroutines) Run(delay time.Duration, task func()) {
	if delay <= 0 {
		go task()
	} else {
		time.AfterFunc(delay, task)
	}
}

// Group is a Runner for the tasks of one owner, which can all be stopped together.
type Group struct {
	runner  Runner
	spare   Runner
	running sync.WaitGroup

	mu     sync.Mutex
	closed bool
}

// NewGroup returns a group whose tasks run on runner.
func NewGroup(runner Runner) *Group { return &Group{runner: runner, spare: Spare(runner)} }

// Run implements Runner.
func (g *Group) Run(delay time.Duration, task func()) { g.runOn(g.runner, delay, task) }

func (g *Group) runOn(runner Runner, delay time.Duration, task func()) {
	runner.Run(delay, func() {
		if g.begin() {
			defer g.running.Done()
			task()
		}
	})
}

// begin counts a task as running, unless the group is closed.
func (g *Group) begin() bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.closed {
		g.running.Add(1)
	}
	return !g.closed
}

// Close cancels the tasks that have not started, and waits for those that are
// running. It must not be called from one of them. It may be called again.
func (g *Group) Close() {
	g.mu.Lock()
	g.closed = true
	g.mu.Unlock()
	g.running.Wait()
}
