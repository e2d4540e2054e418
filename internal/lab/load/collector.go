package load

import (
	"context"
	"os"
	"runtime"
	"runtime/metrics"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
)

const (
	// The ballast is some seconds of garbage: this many bytes for each request a second.
	ballastPerRate = 12 << 10
	maxBallast     = 1 << 30
	// reviewEvery is a small part of the time between two collections.
	reviewEvery = 50 * time.Millisecond
)

// collector keeps this process's garbage collection out of the latency that it measures.
type collector struct {
	// ballast is never touched, and so takes no memory. Without it the heap is
	// so small at first that the runtime would collect several times a second.
	ballast []byte
}

// newCollector also fills and frees the room that the ballast makes. The first touch
// of a page is slow, above all in a virtual machine, and should not count either.
func newCollector(rate float64) *collector {
	c := &collector{ballast: make([]byte, int(min(rate*ballastPerRate, maxBallast)))}
	room := make([]byte, len(c.ballast)*2/3)
	preferHugePages(room)
	for i := 0; i < len(room); i += os.Getpagesize() {
		room[i] = 1
	}
	runtime.GC()
	return c
}

// run collects whenever two thirds of the room is used. The runtime would wait for
// the last few megabytes, since most of this heap needs no scanning, and would then
// have every goroutine that allocates stop and help.
func (c *collector) run(ctx context.Context) {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/goal:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}}
	for pause.For(ctx, reviewEvery) == nil {
		metrics.Read(heap)
		live, goal, used := heap[0].Value.Uint64(), heap[1].Value.Uint64(), heap[2].Value.Uint64()
		if goal > live && used > live+(goal-live)*2/3 {
			runtime.GC()
		}
	}
}
