package background

import (
	"sync"
	"time"
)

// Job is a task that runs whenever it is scheduled, but never twice at once. It
// takes the place of a worker goroutine: step is the body of the worker's loop,
// and what only step touches needs no lock. Scheduling allocates nothing.
type Job struct {
	group *Group
	step  func()
	task  func() // The method value of run, made once.

	mu        sync.Mutex
	running   bool
	scheduled bool          // A run is owed that has not started.
	delay     time.Duration // Of a run that was scheduled while step was running.
}

// NewJob returns a job that is not scheduled.
func (g *Group) NewJob(step func()) *Job {
	j := &Job{group: g, step: step}
	j.task = j.run
	return j
}

// Schedule makes sure that step starts once more after this call. If a run is
// scheduled already, that run will do, and it keeps its own delay. If step is
// running, the delay counts from when it returns.
func (j *Job) Schedule(delay time.Duration) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.scheduled {
		return
	}
	j.scheduled, j.delay = true, delay
	if !j.running {
		j.group.runner.Run(delay, j.task)
	}
}

func (j *Job) run() {
	if !j.group.begin() {
		return
	}
	defer j.group.running.Done()
	j.mu.Lock()
	j.running, j.scheduled = true, false
	j.mu.Unlock()

	j.step()

	j.mu.Lock()
	defer j.mu.Unlock()
	if j.running = false; j.scheduled {
		j.group.runner.Run(j.delay, j.task)
	}
}
