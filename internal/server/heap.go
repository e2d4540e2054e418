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
	// much, or by one part in largeShare, and never doubles.
	largeHeap, largeShare = 2 << 30, 4
	leastShare            = 8
	// maxGrowth bounds the headroom as a multiple of the live heap. The runtime applies the multiple to whatever the next
	// collection finds live, which a flood can make ten times more, and a starved process may be late to correct it.
	maxGrowth = 4
)

// collector paces Go's garbage collector by time as well as by size.
//
// Left alone, the runtime collects whenever the heap has doubled. A node keeps little, and makes
// much garbage, so in a burst it would be collecting most of the time, just when it has no core to spare.
// A node that makes little may keep as much garbage as a collection has to scan, and no more, since accounts and
// totals hold no pointers. It always gets one part in leastShare of its heap.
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
	samples := []metrics.Sample{
		{Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/scan/total:bytes"},
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/scan/stack:bytes"}, {Name: "/gc/scan/globals:bytes"},
	}
	metrics.Read(samples)
	allocated, scanned, now := samples[0].Value.Uint64(), samples[1].Value.Uint64(), time.Now()
	var live uint64
	for _, s := range samples[2:] {
		live += s.Value.Uint64()
	}
	percent := growthPercent(live, scanned, allocated-c.allocated, now.Sub(c.lastAt))
	if percent != c.percent { // Setting it stops the world.
		debug.SetGCPercent(percent)
	}
	c.lastAt, c.allocated, c.percent = now, allocated, percent
}

// growthPercent returns the GOGC for a process that has so much live, of which so much is scanned, and has lately allocated so much in so long.
func growthPercent(live, scanned, allocated uint64, in time.Duration) int {
	const smallestHeap = 4 << 20 // The runtime takes any smaller one for this.
	live = max(live, smallestHeap)
	least := max(min(scanned, live), live/leastShare, smallestHeap)
	most := max(min(maxHeadroom, maxGrowth*live), min(live, max(largeHeap, live/largeShare)))
	wanted := float64(allocated) * float64(collectEvery) / float64(max(in, 1))
	return int(100 * min(max(wanted, float64(least)), float64(most)) / float64(live))
}
