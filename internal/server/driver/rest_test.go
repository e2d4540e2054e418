package driver

import (
	"testing"
	"time"
)

func TestANodeRestsOnlyWhileItIsShortOfCPU(t *testing.T) {
	const ms, beat = time.Millisecond, 4 * time.Millisecond
	var r rests
	now := time.Now()
	for _, step := range []struct {
		what              string
		lasts, late, took time.Duration
		beats             int
	}{
		{"with time to spare", time.Second, 0, 2 * ms, 0},
		{"after one long stall", beat, time.Second, time.Second, 0},
		{"and a moment after that", 2 * strainWindow, 0, ms, 0},
		{"once it waits for a core", 4 * strainWindow, 3 * ms, ms, 2},
		{"just after that has ended", restFor / 2, 0, ms, 2},
		{"later", restFor, 0, ms, 1},
		{"in the end", restFor, 0, ms, 0},
	} {
		for end := now.Add(step.lasts); now.Before(end); now = now.Add(max(step.took, time.Duration(max(r.beats, 1))*beat)) {
			r.note(now, step.late, step.took, beat)
		}
		if r.beats != step.beats {
			t.Fatalf("%s, it rests for %d beats", step.what, r.beats)
		}
	}
}
