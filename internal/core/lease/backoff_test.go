package lease

import (
	"testing"
	"time"
)

func TestABackOffDoublesOnlyWhileSetbacksFollowClosely(t *testing.T) {
	const second = time.Second
	b, now := BackOff{Schedule: Schedule{Excused: 1, First: second, Doublings: 2, Memory: 10 * second}}, Instant(0)
	for i, step := range []struct{ after, rest time.Duration }{
		{0, 0},
		{10 * second, 0}, // The first is forgotten.
		{9 * second, second},
		{10 * second, 2 * second}, // Its memory runs from the end of the rest.
		{second, 4 * second},
		{second, 4 * second},
		{14 * second, 0},
	} {
		now = now.Add(step.after)
		b.Fail(now)
		if got := b.RestsUntil().Since(now); got != step.rest || b.Resting(now) != (step.rest > 0) {
			t.Fatalf("setback %d brings a rest of %v, want %v", i, got, step.rest)
		}
	}
	now = now.Add(time.Hour)
	if b.Warn(now); b.Resting(now) {
		t.Error("a warning brings a rest")
	}
	if b.Fail(now); !b.Resting(now) {
		t.Error("a setback after a warning is excused")
	}
}

func TestPaceTellsABrokenClockFromDrift(t *testing.T) {
	for percent, want := range map[Instant]bool{0: true, 10: true, 90: false, 110: false, 1000: true} {
		var p Pace
		for ours := Instant(0); ours < Instant(time.Second); ours = ours.Add(50 * time.Millisecond) {
			p.Compare(Instant(time.Hour)+ours*percent/100, ours, 200*time.Millisecond)
		}
		if p.Off() != want {
			t.Errorf("a clock at %d%%: off is %v", percent, p.Off())
		}
	}
}
