package driver

import (
	"runtime"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// The loop, a worker, the aide and the connections each want a core.
	fewestCoresForAide = 4
	// readAheadEvery is how often the aide reads the peers' sockets during a turn.
	readAheadEvery = 500 * time.Microsecond
)

// aide implements host.Aide. While the loop is strained, the aide delivers what each turn has left, and then reads the
// peers' sockets until the next turn ends. At other times the hand-overs would cost more than they save. See journal/the-aide.md.
type aide struct {
	inTurn atomic.Bool
	tasks  chan func()
	busy   sync.WaitGroup // With a task.
	alive  sync.WaitGroup

	engaged bool // It belongs to the loop.
}

// start takes the function that reads the sockets.
func (a *aide) start(read func()) {
	a.tasks = make(chan func(), 1)
	a.alive.Go(func() {
		for again := time.NewTimer(0); ; {
			select {
			case task, open := <-a.tasks:
				if !open {
					return
				}
				task()
				a.busy.Done()
			case <-again.C:
				if !a.inTurn.Load() {
					continue
				}
			}
			read()
			again.Reset(readAheadEvery)
		}
	})
}

// stop returns once the last task is done.
func (a *aide) stop() {
	a.engage(false)
	close(a.tasks)
	a.alive.Wait()
}

// engage says whether the loop is strained.
func (a *aide) engage(strained bool) {
	a.engaged = strained && (a.engaged || runtime.GOMAXPROCS(0) >= fewestCoresForAide)
}

func (a *aide) Await() (willing bool) {
	a.busy.Wait()
	return a.engaged
}

func (a *aide) Begin(task func()) {
	a.busy.Add(1)
	a.tasks <- task
}
