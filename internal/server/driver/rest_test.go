package driver

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/node"
)

func TestANodeRestsOnlyWhileItIsShortOfCPU(t *testing.T) {
	const beat = 4 * time.Millisecond
	var r rests
	now := time.Now()
	for _, step := range []struct {
		what        string
		lasts, late time.Duration
		beats       int
	}{
		{"with a core to spare", time.Second, lateWake / 4, 0},
		{"in one long stall", beat, time.Second, 0},
		{"a moment after that", 2 * strainWindow, lateWake / 4, 0},
		{"once it waits for a core", 4 * strainWindow, 2 * lateWake, 2},
		{"just after that has ended", restFor / 2, 0, 2},
		{"later", restFor, 0, 1},
		{"in the end", restFor, 0, 0},
	} {
		for end := now.Add(step.lasts); now.Before(end); now = now.Add(step.late + beat) {
			r.noteWake(now, now.Add(step.late))
		}
		if r.beats != step.beats {
			t.Fatalf("%s, it rests for %d beats", step.what, r.beats)
		}
	}
}

func TestANodeThatTakesNoCallsCanBeShortOfCPU(t *testing.T) {
	d := startAlone(t)
	longTurn := func(_ *node.Node, done func(error)) {
		time.Sleep(strainWindow)
		done(nil)
	}
	for turns := 0; !d.shortOfCPU.Load(); turns++ {
		if err := d.ask(t.Context(), longTurn); err != nil || turns == 200 {
			t.Fatalf("it has cores to spare after %d long turns: %v", turns, err)
		}
	}
}
