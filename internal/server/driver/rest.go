package driver

import "time"

const (
	// strainWindow is long enough that a collection or a slow sync does not pass for strain.
	strainWindow = 100 * time.Millisecond
	// restFor is how long a node keeps to a longer rest, before it tries a shorter one.
	restFor = 2 * time.Second
	// maxRest is in beats. A bet meets up to seven turns, so each beat adds about 15 ms to its wait.
	maxRest = 2
)

// strainedPercent says, for each length of rest, how much of the time a loop may want a core before it needs a longer one.
// The first is high, since to begin resting costs bets the most.
var strainedPercent = [maxRest + 1]time.Duration{70, 45, 35}

// rests spaces out the turns of a busy node that is short of CPU.
//
// As a rule every frame and every sync gets a turn at once, which is quickest. But each turn wakes a thread and
// writes to several peers, who then take a turn each. That costs about as much as the bets do, however few they are.
// So a loop that is running or waiting for a core most of the time takes turns only on the beat. If that
// is not enough, it takes them on every other beat. See journal/rests.md.
type rests struct {
	beats     int // From one turn to the next. Zero while the node has time to spare.
	changedAt time.Time

	windowAt time.Time
	wanted   time.Duration // How long the loop has wanted a core in this window.
}

// note takes a turn that began so late and took so long.
func (r *rests) note(began time.Time, late, took, beat time.Duration) {
	r.wanted += min(max(late, 0), beat) + min(took, maxRest*beat) // One stall says nothing of the load.
	window := began.Sub(r.windowAt)
	if window < strainWindow {
		return
	}
	switch strained := 100*r.wanted/window > strainedPercent[r.beats]; {
	case strained:
		r.beats, r.changedAt = min(r.beats+1, maxRest), began
	case began.Sub(r.changedAt) >= restFor:
		r.beats, r.changedAt = max(r.beats-1, 0), began
	}
	r.windowAt, r.wanted = began, 0
}

// nextMultiple returns when the wall clock next shows a multiple of period. It aims a little beyond, so that the node finds its beat begun.
func nextMultiple(after time.Time, period time.Duration) time.Time {
	const margin = 20 * time.Microsecond
	return after.Add(period - time.Duration(after.UnixNano())%period + margin)
}
