package background

import (
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestManualRunsTasksInOrderOfTimeAndThenOfArrival(t *testing.T) {
	var m Manual
	var ran []int
	note := func(n int) func() { return func() { ran = append(ran, n) } }
	m.Run(2*time.Second, note(4))
	m.Run(time.Second, func() { ran = append(ran, 1); m.Run(0, note(3)) })
	m.Run(time.Second, note(2))
	if m.Advance(time.Second); !slices.Equal(ran, []int{1, 2, 3}) {
		t.Fatalf("after a second, %v have run", ran)
	}
	if !m.Step() || m.Step() || len(ran) != 4 {
		t.Fatalf("in the end, %v have run", ran)
	}
}

func TestCloseWaitsForRunningTasksAndCancelsTheRest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, finished := NewGroup(Goroutines{}), false
		cancelled := func() { t.Error("a task began after Close") }
		g.Run(0, func() { time.Sleep(time.Minute); finished = true })
		g.Run(time.Second, cancelled)
		g.NewJob(cancelled).Schedule(time.Second)
		synctest.Wait()
		if g.Close(); !finished {
			t.Error("Close did not wait")
		}
		g.Run(0, cancelled)
		time.Sleep(time.Minute)
	})
}

func TestAJobNeverOverlapsItselfOrMissesACall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var asked, inside atomic.Int64
		var seen int64
		g := NewGroup(Goroutines{})
		job := g.NewJob(func() {
			if inside.Add(1) > 1 {
				t.Error("the job overlaps itself")
			}
			seen = asked.Load()
			time.Sleep(3 * time.Millisecond)
			inside.Add(-1)
		})
		var callers sync.WaitGroup
		for i := range 8 {
			callers.Go(func() {
				for n := range 200 {
					asked.Add(1)
					job.Schedule(time.Duration((i+n)%5) * time.Millisecond)
					time.Sleep(time.Duration(n%7) * time.Millisecond)
				}
			})
		}
		callers.Wait()
		time.Sleep(time.Second)
		if g.Close(); seen != asked.Load() {
			t.Errorf("the last run saw %d of %d calls", seen, asked.Load())
		}
	})
}

func TestAJobThatSchedulesItselfFirstKeepsItsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, runs := NewGroup(Goroutines{}), 0
		var job *Job
		job = g.NewJob(func() {
			job.Schedule(10 * time.Millisecond)
			runs++
			time.Sleep(7 * time.Millisecond)
		})
		job.Schedule(0)
		time.Sleep(995 * time.Millisecond)
		if g.Close(); runs != 100 {
			t.Errorf("it ran %d times in a second, want 100", runs)
		}
	})
}

func TestEachStepOfABusyJobIsATaskOfItsOwn(t *testing.T) {
	var m Manual
	var job *Job
	runs := 0
	job = NewGroup(&m).NewJob(func() { runs++; job.Schedule(0); job.Schedule(0) })
	job.Schedule(0)
	job.Schedule(0)
	for step := 1; step <= 3; step++ {
		if m.Step(); runs != step || len(m.tasks) != 1 {
			t.Fatalf("after %d tasks it has run %d times, and %d are waiting", step, runs, len(m.tasks))
		}
	}
	if allocs := testing.AllocsPerRun(100, func() { m.Step() }); allocs > 0 {
		t.Errorf("a step allocates %v times", allocs)
	}
}
