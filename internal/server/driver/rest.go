package driver

import "time"

const (
	// A loop is short of CPU if it is woken lateWake late, on average over strainWindow. With a core to spare that is about 0.1 ms.
	lateWake     = 500 * time.Microsecond
	strainWindow = 100 * time.Millisecond
	// restFor is how long a node keeps to a longer rest, before it tries a shorter one.
	restFor = time.Second
	// maxRest is in beats. A bet meets up to seven turns, so each beat adds about 15 ms to its wait.
	maxRest = 2
)

// rests spaces out the turns of a busy node that is short of CPU.
//
// As a rule every frame and every sync gets a turn at once, which is quickest. But each turn wakes a thread and
// writes to several peers, who then take a turn each. That costs about as much as the bets do, however few they are.
// So a loop that has to wait for a core takes turns only on the beat. If that is not enough, it
// takes them on every other beat. A loop that is merely busy gains nothing by that. See journal/rests.md.
type rests struct {
	beats     int // From one turn to the next. Zero while there are cores to spare.
	changedAt time.Time

	windowAt time.Time
	wakes    int
	late     time.Duration // Their sum.

	turnsFrom time.Time
	inTurns   time.Duration // Since then.
	saturated bool          // In the last window, the loop was hardly ever out of a turn.
}

// noteWake takes a sleep that should have ended at due.
func (r *rests) noteWake(due, woke time.Time) {
	r.wakes++
	r.late += min(woke.Sub(due), 4*lateWake) // One stall says nothing of the load.
	const fewestWakes = 8
	if woke.Sub(r.windowAt) < strainWindow || r.wakes < fewestWakes {
		return
	}
	switch {
	case r.late > time.Duration(r.wakes)*lateWake:
		r.beats, r.changedAt = min(r.beats+1, maxRest), woke
	case woke.Sub(r.changedAt) >= restFor:
		r.beats, r.changedAt = max(r.beats-1, 0), woke
	}
	r.windowAt, r.wakes, r.late = woke, 0, 0
}

// nextMultiple returns when the wall clock next shows a multiple of period. It aims a little beyond, so that the node finds its beat begun.
func nextMultiple(after time.Time, period time.Duration) time.Time {
	const margin = 20 * time.Microsecond
	return after.Add(period - time.Duration(after.UnixNano())%period + margin)
}

func (r *rests) noteTurn(began time.Time, took time.Duration) {
	if window := began.Sub(r.turnsFrom); window >= strainWindow {
		r.saturated = r.inTurns > window*2/3
		r.turnsFrom, r.inTurns = began, 0
	}
	r.inTurns += took
}

// shortOfCPU is true if the loop has to wait for a core, or needs more than its one. Work that can wait should then do so.
func (r *rests) shortOfCPU() bool { return r.beats > 0 || r.saturated }
