package node

import (
	"testing"
	"time"
)

// A starved machine answers late whatever the window is. The rebuild gives way, and must not stay at its least for long.
func TestARebuildRecoversFromADelayThatIsNotOfItsMaking(t *testing.T) {
	const trip = 100 * time.Millisecond
	w := window{bytes: largestWindow, quickest: time.Millisecond}
	var atLeast time.Duration
	for range time.Minute / trip {
		size := min(max(w.bytes/8, leastWindow), largestChunk)
		for range w.bytes / size {
			w.answered(size, trip)
		}
		if w.bytes == leastWindow {
			atLeast += trip
		}
	}
	if atLeast == 0 || atLeast > 5*time.Second || w.bytes != largestWindow {
		t.Errorf("the window was at its least for %v, and ends at %d bytes", atLeast, w.bytes)
	}
}

func TestARebuildIsNotHeldAtItsLeastByARareQuickAnswer(t *testing.T) {
	w, copied := window{bytes: leastWindow, quickest: time.Millisecond}, 0
	for round := range 600 {
		trip := 100 * time.Millisecond
		if round%8 == 0 {
			trip = time.Millisecond
		}
		copied += w.bytes
		w.answered(w.bytes, trip)
	}
	if copied < 600*4*leastWindow {
		t.Errorf("the window stayed at about %d bytes", copied/600)
	}
}
