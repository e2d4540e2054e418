package load

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

const (
	// The room is some seconds of garbage: this many bytes for each request a second.
	roomPerRate      = 8 << 10
	minRoom, maxRoom = 16 << 20, 2 << 30
	// reviewEvery is a small part of the time between two collections.
	reviewEvery = 50 * time.Millisecond
)

// collector keeps this process's garbage collection out of the latency that it measures.
//
// It takes the place of the runtime's pacing, which has every goroutine that allocates stop and help.
// Even so, a collection slows the senders for a tenth of a second or more. They can afford that except
// in a big day's burst. So it collects just before each of those, and has room to last until it is over.
type collector struct {
	room  uint64
	day   *BigDay                         // Nil for any other source.
	clock atomic.Pointer[history.History] // Nil until the load runs.
	stop  func()                          // Hands the work back to the runtime.

	readyFor time.Duration // The start of the last burst before which it has collected.
}

// startCollector also fills and frees the room. The first touch of a page is slow,
// above all in a virtual machine, and should not count either. The caller must stop it.
func startCollector(rate float64, source Source) *collector {
	c := &collector{room: uint64(min(max(rate*roomPerRate, minRoom), maxRoom))}
	c.day, _ = source.(*BigDay)
	suspendPacing() // Before the room is freed, or the runtime would give its pages back.
	room := make([]byte, c.room)
	preferHugePages(room)
	for i := 0; i < len(room); i += os.Getpagesize() {
		room[i] = 1
	}
	runtime.GC()

	ctx, cancel := context.WithCancel(context.Background())
	c.stop = sync.OnceFunc(func() {
		cancel()
		resumePacing()
	})
	go c.run(ctx)
	return c
}

func (c *collector) run(ctx context.Context) {
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/scan/heap:bytes"}}
	metrics.Read(heap)
	for scanned := heap[2].Value.Uint64(); pause.For(ctx, reviewEvery) == nil; {
		var now time.Duration
		if h := c.clock.Load(); h != nil {
			now = h.Now()
		}
		metrics.Read(heap)
		if live, used := heap[0].Value.Uint64(), heap[1].Value.Uint64(); c.isDue(now, used-min(live, used), scanned) {
			runtime.GC()
			metrics.Read(heap)
			scanned = heap[2].Value.Uint64()
		}
	}
}

// isDue takes the bytes allocated since the last collection, and those which that had to scan. A heap
// with many pointers gets more room, or collecting would take ever more of the time.
func (c *collector) isDue(now time.Duration, allocated, scanned uint64) bool {
	room := max(c.room, scanned)
	if c.day == nil {
		return allocated > room
	}
	// The margin is time to collect before a burst, and for its backlog to drain afterwards.
	margin := c.day.Round() / 12
	burst := c.day.Burst(c.day.hotAt(max(now-margin, 0)))
	switch {
	case now < burst.At-margin:
		return allocated > room
	case now < burst.At && c.readyFor != burst.At:
		c.readyFor = burst.At
		return true
	default:
		return allocated > 2*room
	}
}

// pacing counts the collectors that are at work, since the runtime's setting is the whole process's. A memory limit still holds meanwhile.
var pacing struct {
	sync.Mutex
	collectors, percent int
}

func suspendPacing() {
	pacing.Lock()
	defer pacing.Unlock()
	if pacing.collectors++; pacing.collectors == 1 {
		pacing.percent = debug.SetGCPercent(-1)
	}
}

func resumePacing() {
	pacing.Lock()
	defer pacing.Unlock()
	if pacing.collectors--; pacing.collectors == 0 {
		debug.SetGCPercent(pacing.percent)
	}
}
