package driver

import (
	"runtime"
	"slices"
	"testing"
	"time"
)

func TestAnAideTakesTasksInOrderAndOnlyFromAStrainedLoop(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(fewestCoresForAide))
	var a aide
	a.start(func() {})
	if a.Await() {
		t.Fatal("it works for a loop that has time")
	}
	a.engage(true)
	var done []int
	for i := range 3 {
		if !a.Await() || len(done) != i {
			t.Fatalf("it is not ready for task %d, and has done %v", i, done)
		}
		a.Begin(func() {
			time.Sleep(time.Millisecond)
			done = append(done, i)
		})
	}
	if a.stop(); !slices.Equal(done, []int{0, 1, 2}) || a.Await() {
		t.Errorf("it has stopped after the tasks %v, and willing is %v", done, a.Await())
	}
}

func TestAnAideGoesOnReadingThroughALongTurn(t *testing.T) {
	reads := make(chan struct{}, 1)
	var a aide
	a.inTurn.Store(true)
	a.start(func() {
		select {
		case reads <- struct{}{}:
		default:
		}
	})
	defer a.stop()
	a.Begin(func() {})
	for range 5 {
		<-reads
	}
}
