package server

import (
	"testing"
	"time"
)

func TestHowMuchGarbageANodeMayKeep(t *testing.T) {
	const mib = 1 << 20
	for name, c := range map[string]struct{ live, scanned, eachSecond, want uint64 }{
		"idle":                          {20 * mib, 20 * mib, 2 * mib, 20 * mib},
		"busy":                          {50 * mib, 50 * mib, 100 * mib, 200 * mib},
		"flooded":                       {64 * mib, 64 * mib, 5000 * mib, maxHeadroom},
		"with many markets":             {2000 * mib, 2000 * mib, 100 * mib, 2000 * mib},
		"at the funded peak":            {400 * mib, 120 * mib, 80 * mib, 160 * mib},
		"with many accounts":            {4000 * mib, 100 * mib, 100 * mib, 480 * mib},
		"with many accounts, flooded":   {4096 * mib, 100 * mib, 5000 * mib, largeHeap},
		"with all of them":              {12000 * mib, 100 * mib, 100 * mib, 1440 * mib},
		"with all of them, and a flood": {12000 * mib, 100 * mib, 5000 * mib, 3000 * mib},
	} {
		if got := c.live * uint64(growthPercent(c.live, c.scanned, c.eachSecond, time.Second)) / 100; got != c.want {
			t.Errorf("%s: %d MiB, want %d", name, got/mib, c.want/mib)
		}
	}
}

// Any caller can make a node allocate as fast as it is able, with calls that leave nothing behind.
func TestAFloodsGarbageLeavesANodeWithinHalfAGibibyte(t *testing.T) {
	const (
		mib = 1 << 20
		// What is resident exceeds the heap's goal: spans are partly used, and freed ones are returned late.
		slack = 128 * mib
	)
	for live := uint64(4 * mib); live <= 128*mib; live *= 2 {
		goal := live + live*uint64(growthPercent(live, live, 5000*mib, time.Second))/100
		if goal+slack > 512*mib {
			t.Errorf("with %d MiB live, the heap may reach %d MiB", live/mib, goal/mib)
		}
	}
}

func TestAPaceThatWasSetForASmallHeapIsSafeForAFloodedOne(t *testing.T) {
	const mib, flooded = 1 << 20, 160 << 20
	if goal := flooded + flooded*growthPercent(12*mib, 12*mib, 5000*mib, time.Second)/100; goal > 1<<30 {
		t.Errorf("the heap may reach %d MiB", goal/mib)
	}
}
