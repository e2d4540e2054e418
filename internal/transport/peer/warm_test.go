package peer

import (
	"testing"
	"time"
)

func TestOnlyTheStartOfASurgeWarmsAConnectionUp(t *testing.T) {
	var d surgeDetector
	now := time.Unix(1, 0)
	for _, step := range []struct {
		name       string
		bytesPerMS int
		lasts      time.Duration
		want       int
	}{
		{"acknowledgements alone", 20, 5 * time.Second, 0},
		{"a stand-in", 500, 2 * warmFor, 1},
		{"a short lull", 20, quietFor / 2, 0},
		{"the same stand-in", 500, time.Second, 0},
		{"a long lull", 20, 2 * quietFor, 0},
		{"another stand-in", 500, time.Second, 1},
	} {
		warmUps := 0
		for range step.lasts / time.Millisecond {
			now = now.Add(time.Millisecond)
			if d.begins(step.bytesPerMS, now) {
				warmUps++
			}
		}
		if warmUps != step.want {
			t.Errorf("%s: %d warm-ups, and not %d", step.name, warmUps, step.want)
		}
	}
}

// Behind a thin link, the live channel carries one window of entries in every few seconds.
func TestAThinLinkIsNotFilledWithPaddingAgainAndAgain(t *testing.T) {
	var d surgeDetector
	began, warmUps := time.Unix(1, 0), 0
	for now := began; now.Sub(began) < 30*time.Second; now = now.Add(quietFor + time.Second) {
		if d.begins(busyBytes, now) {
			warmUps++
		}
	}
	if warmUps != 1 {
		t.Errorf("%d warm-ups", warmUps)
	}
}
