package driver

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// The bubble fails the test if a goroutine is left.
func TestNoTaskWaitsForAnotherEvenOnceTheRunnerHasStopped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const tasks = 3 * maxIdleRunners
		stop := make(chan struct{})
		r := newRunner(stop)
		for round := range 3 {
			if round == 2 {
				close(stop)
			}
			var done atomic.Int32
			for i := range time.Duration(tasks) {
				r.Run(i%2, func() {
					time.Sleep(time.Second)
					done.Add(1)
				})
			}
			if time.Sleep(time.Second + time.Millisecond); done.Load() != tasks {
				t.Errorf("in round %d, %d tasks were done", round, done.Load())
			}
		}
	})
}
