package background

import (
	"slices"
	"sort"
	"time"
)

// Manual is a Runner for tests. It has a clock of its own, and runs tasks only
// when it is told to, on the caller's goroutine: in the order in which they are
// due, and then in the order in which they were given. The zero value is ready to
// use. It is not safe for concurrent use.
type Manual struct {
	now   time.Duration
	tasks []dueTask // Sorted by due.
}

type dueTask struct {
	due time.Duration
	run func()
}

// Run implements Runner.
func (m *Manual) Run(delay time.Duration, task func()) {
	due := m.now + max(delay, 0)
	place := sort.Search(len(m.tasks), func(i int) bool { return m.tasks[i].due > due })
	m.tasks = slices.Insert(m.tasks, place, dueTask{due, task})
}

// Step moves the clock on to the next task and runs it. It returns false if there is none.
func (m *Manual) Step() bool {
	if len(m.tasks) == 0 {
		return false
	}
	next := m.tasks[0]
	m.tasks = slices.Delete(m.tasks, 0, 1)
	m.now = next.due
	next.run()
	return true
}

// Advance moves the clock on by d, and runs every task that falls due, including
// those that other tasks schedule. Advance(0) runs what is due now.
func (m *Manual) Advance(d time.Duration) {
	until := m.now + d
	for len(m.tasks) > 0 && m.tasks[0].due <= until {
		m.Step()
	}
	m.now = until
}
