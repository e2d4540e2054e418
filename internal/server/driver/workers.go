package driver

import (
	"cmp"
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const maxWorkers = 16

// workers implements node.Workers, with goroutines that last for one turn.
type workers struct{ began time.Time }

func (w *workers) Elapsed() time.Duration { return time.Since(w.began) }

// Each leaves a core for the connections and the disk. Every goroutine takes tasks until
// none is left, so one that is slow to start holds nothing up. If a task panics, so does
// Each, once the others have ended.
func (w *workers) Each(n, count int, do func(i int)) {
	if count > 1 {
		count = min(count, runtime.GOMAXPROCS(0)-1, maxWorkers)
	}
	each(n, count, do)
}

// runAll implements node.Config.RunAll. Nothing else has begun to run, so it takes every core.
func runAll(tasks []func() error) error {
	errs := make([]error, len(tasks))
	each(len(tasks), min(len(tasks), 2*runtime.GOMAXPROCS(0)), func(i int) { errs[i] = tasks[i]() })
	return cmp.Or(errs...)
}

func each(n, count int, do func(i int)) {
	if count <= 1 {
		for i := range n {
			do(i)
		}
		return
	}
	var next atomic.Int64
	var panicked atomic.Pointer[any]
	var unfinished sync.WaitGroup
	unfinished.Add(n)
	guarded := func(i int) {
		defer unfinished.Done()
		defer func() {
			if p := recover(); p != nil {
				panicked.CompareAndSwap(nil, &p)
			}
		}()
		do(i)
	}
	work := func() {
		for i := next.Add(1) - 1; int(i) < n; i = next.Add(1) - 1 {
			guarded(int(i))
		}
	}
	for range count - 1 {
		go work()
	}
	work()
	unfinished.Wait()
	if p := panicked.Load(); p != nil {
		panic(*p)
	}
}
