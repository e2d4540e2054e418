package driver

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/node"
)

func TestANodeRestsOnlyWhileItIsShortOfCPU(t *testing.T) {
	const turn, beat = time.Millisecond, 4 * time.Millisecond
	now := time.Now()
	r := rests{windowAt: now}
	for _, step := range []struct {
		what              string
		lasts, late, work time.Duration
		rest              time.Duration
	}{
		{"with a core to spare", time.Second, lateWake / 4, turn / 3, 0},
		{"in one long stall", turn, time.Second, 0, 0},
		{"in one long turn", turn, 0, 20 * turn, 0},
		{"a moment after that", 4 * strainWindow, lateWake / 4, turn / 3, 0},
		{"once it works for half of its time", 3 * strainWindow, 0, turn / 2, beat / 2},
		{"while that saves it some work", 2 * restFor, 0, turn * 2 / 5, beat / 2},
		{"in a burst", 3 * strainWindow, 0, turn * 4 / 5, beat},
		{"after that", 3 * restFor, 0, turn / 4, 0},
		{"once it waits for a core", 3 * strainWindow, 2 * lateWake, 0, beat},
		{"once that has lasted", starvedAfter, 2 * lateWake, 0, 2 * beat},
		{"just after that has ended", restFor / 2, 0, 0, 2 * beat},
		{"later", restFor, 0, 0, beat},
		{"in the end", 2 * restFor, 0, 0, 0},
	} {
		for end := now.Add(step.lasts); now.Before(end); r.review(now) {
			now = now.Add(step.late + max(turn, step.work))
			r.noteWake(step.late)
			r.noteWork(step.work)
		}
		if rest := r.period.of(beat); rest != step.rest {
			t.Fatalf("%s, it rests for %v", step.what, rest)
		}
	}
}

func TestANodeThatTakesNoCallsCanBeShortOfCPU(t *testing.T) {
	d := startAlone(t)
	longTurn := func(_ *node.Node, done func(error)) {
		time.Sleep(4 * strainWindow)
		done(nil)
	}
	for turns := 0; !d.shortOfCPU.Load(); turns++ {
		if err := d.ask(t.Context(), longTurn); err != nil || turns == 200 {
			t.Fatalf("it has cores to spare after %d long turns: %v", turns, err)
		}
	}
}
