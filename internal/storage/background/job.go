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
	scheduled bool // A run is owed that has not started.
	running   bool
	overdue   bool // The run that is owed waits only for the present one to end.
}

// NewJob returns a job that is not scheduled.
func (g *Group) NewJob(step func()) *Job {
	j := &Job{group: g, step: step}
	j.task = j.run
	return j
}

// Schedule makes sure that step starts once more after this call. If a run is
// scheduled already, that run will do, and it keeps its own delay.
//
// The delay counts from now. So a step that begins by scheduling its successor keeps
// a steady rate, and one that ends by doing so rests in between.
func (j *Job) Schedule(delay time.Duration) { j.schedule(j.group.runner, delay) }

// ScheduleSpare is Schedule for a step that no bet waits for. The delay must be positive. See Spare.
func (j *Job) ScheduleSpare(delay time.Duration) { j.schedule(j.group.spare, delay) }

func (j *Job) schedule(runner Runner, delay time.Duration) {
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.scheduled {
		return
	}
	j.scheduled = true
	if j.overdue = j.running && delay <= 0; !j.overdue {
		runner.Run(delay, j.task)
	}
}

func (j *Job) run() {
	for j.group.begin() && j.runOnce() {
		// A busy job keeps its goroutine. Any other Runner decides when each step runs.
		if _, ok := j.group.runner.(Goroutines); !ok {
			j.group.runner.Run(0, j.task)
			return
		}
	}
}

// runOnce reports whether another run is due already.
func (j *Job) runOnce() (again bool) {
	defer j.group.running.Done()
	j.mu.Lock()
	if j.running {
		j.overdue = true
		j.mu.Unlock()
		return false
	}
	j.running, j.scheduled = true, false
	j.mu.Unlock()

	j.step()

	j.mu.Lock()
	defer j.mu.Unlock()
	again, j.running, j.overdue = j.overdue, false, false
	return again
}
