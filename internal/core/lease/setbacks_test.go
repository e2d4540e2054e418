package lease

import (
	"testing"
	"time"
)

func TestOnlyARepeatedSetbackBringsRest(t *testing.T) {
	var s Setbacks
	now := Instant(0)
	if s.Add(now); s.Resting(now) {
		t.Error("it rests after its first setback")
	}
	now = now.Add(setbackWindow)
	if s.Add(now); s.Resting(now) {
		t.Error("it rests because of a setback that should be forgotten")
	}
	now = now.Add(time.Second)
	if s.Add(now); !s.Resting(now) || s.Resting(now.Add(backOffTime)) {
		t.Errorf("it should rest for %v", backOffTime)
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
