package server

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

const (
	// collectEvery is the time between two garbage collections that a busy node aims for.
	collectEvery = 2 * time.Second
	// maxHeadroom bounds the garbage that it keeps for that, unless its live heap is larger still.
	// Any one caller can fill it, so it is only half of the 512 MiB by which a flood may grow a node.
	maxHeadroom = 256 << 20
	// A heap beyond largeHeap is mostly accounts, which cost a collection next to nothing. So it may grow only by that
	// much, or by one part in largeShare, and need not double.
	largeHeap, largeShare = 2 << 30, 4
)

// collector paces Go's garbage collector by time as well as by size.
//
// Left alone, the runtime collects whenever the heap has doubled. A node keeps little, and makes
// much garbage, so in a burst it would be collecting most of the time, just when it has no core to spare.
// An idle node makes little, and so gets no more memory than the runtime would give it.
type collector struct {
	lastAt    time.Time
	allocated uint64 // By then.
	percent   int
}

// paceCollector starts one for the life of the process, unless an operator has set GOGC.
func paceCollector() {
	if os.Getenv("GOGC") == "" {
		(&collector{lastAt: time.Now(), percent: 100}).awaitCollection()
	}
}

// awaitCollection has the runtime call adjust once it has collected an object that is garbage from the start.
func (c *collector) awaitCollection() { runtime.AddCleanup(new(*byte), (*collector).adjust, c) }

func (c *collector) adjust() {
	defer c.awaitCollection()
	samples := []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"}}
	metrics.Read(samples)
	allocated, now := samples[0].Value.Uint64(), time.Now()
	var live uint64
	for _, s := range samples[1:] {
		live += s.Value.Uint64()
	}
	percent := growthPercent(live, allocated-c.allocated, now.Sub(c.lastAt))
	if percent != c.percent { // Setting it stops the world.
		debug.SetGCPercent(percent)
	}
	c.lastAt, c.allocated, c.percent = now, allocated, percent
}

// growthPercent returns the GOGC for a process that has so much live, and has lately allocated so much in so long.
func growthPercent(live, allocated uint64, in time.Duration) int {
	const smallestHeap = 4 << 20 // The runtime takes any smaller one for this.
	headroom := min(float64(allocated)*float64(collectEvery)/float64(max(in, 1)), maxHeadroom)
	live = max(live, smallestHeap)
	least := min(live, max(largeHeap, live/largeShare))
	return int(100 * max(headroom, float64(least)) / float64(live))
}
