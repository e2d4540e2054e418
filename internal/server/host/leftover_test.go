package host

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/storage/background"
)

func TestSpareWorkGivesWayToABurstAndOutlastsAnOverload(t *testing.T) {
	var clock background.Manual
	l := &leftover{Runner: &clock}
	group := background.NewGroup(l)
	var spare, needed *background.Job
	spareSteps, neededSteps := 0, 0
	spare = group.NewJob(func() { spareSteps++; spare.ScheduleSpare(10 * time.Millisecond) })
	needed = group.NewJob(func() { neededSteps++; needed.Schedule(10 * time.Millisecond) })
	spare.Schedule(0)
	needed.Schedule(0)
	var now lease.Instant
	for _, c := range []struct {
		name           string
		strained       bool
		seconds, share int // The percentage of its steps that spare work takes.
	}{
		{"calm", false, 5, 100},
		{"a burst", true, 5, 9},
		{"calm again", false, 5, 100},
		{"the start of an overload", true, 10, 9},
		{"the rest of it", true, 30, 100},
	} {
		spareSteps, neededSteps = 0, 0
		for range 10 * c.seconds {
			l.judge(c.strained, now)
			clock.Advance(100 * time.Millisecond)
			now = now.Add(100 * time.Millisecond)
		}
		if share := 100 * spareSteps / neededSteps; share < c.share-3 || share > c.share+3 || neededSteps < 100*c.seconds {
			t.Errorf("%s: %d spare steps beside %d others, want %d%%", c.name, spareSteps, neededSteps, c.share)
		}
	}
}
