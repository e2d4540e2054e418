package driver

import "time"

const (
	// strainWindow is the time over which a loop is judged. A burst must be met before its bets are late enough to be hedged.
	strainWindow = 25 * time.Millisecond
	// A loop is short of a core if it is woken lateWake late on average. With one to spare that is about 0.1 ms.
	lateWake = 500 * time.Microsecond
	// These are the percentages of its time for which a loop must work, to take each period.
	halfBeatFrom, oneBeatFrom = 45, 70
	// restFor is how long a node keeps to a period that it no longer seems to need, before it tries the next shorter one.
	restFor = time.Second / 2
	// starvedAfter is how long it must stay short of a core before it takes the longest period.
	starvedAfter = time.Second
)

// period is the time from one of a busy node's turns to the next.
type period int

// A bet meets up to ten turns, so each half beat adds about 6 ms to its wait.
const (
	atOnce period = iota // Every frame and every sync gets a turn.
	halfBeat
	oneBeat
	twoBeats
)

func (p period) of(beat time.Duration) time.Duration { return beat * (1 << p / 2) / 2 }

// rests spaces out the turns of a busy node.
//
// As a rule every frame and every sync gets a turn at once, which is quickest. But each turn wakes a thread, starts a sync and
// writes to several peers, who then take a turn each. That costs about as much as the bets do, however few they are.
// So the busier a loop is, or the longer it must wait for a core, the longer its period. See journal/rests.md.
type rests struct {
	period   period
	neededAt time.Time // When that period last was.
	wanted   period    // By the last window. It takes two in a row to lengthen the period, so that one long turn does not.
	// strained is true while the loop works for most of its time. It then has an aide, which lowers that share.
	strained bool

	windowAt time.Time
	working  time.Duration // In this window.
	wakes    int
	late     time.Duration // Their sum.

	promptAt time.Time // When a window last had a core at hand.
}

// noteWork takes a turn, with the reading of the sockets before it.
func (r *rests) noteWork(took time.Duration) { r.working += took }

// noteWake takes a sleep that ended late by so much.
func (r *rests) noteWake(late time.Duration) {
	r.wakes++
	r.late += min(late, 4*lateWake) // One stall says nothing of the load.
}

// review sets the period, once a window has passed.
func (r *rests) review(now time.Time) {
	window := now.Sub(r.windowAt)
	if window < strainWindow {
		return
	}
	needed := r.needed(now, window)
	r.strained = r.worksFor(oneBeatFrom, window, r.strained)
	switch {
	case needed >= r.period:
		r.period, r.neededAt = max(r.period, min(needed, r.wanted)), now
	case now.Sub(r.neededAt) >= restFor:
		r.period, r.neededAt = r.period-1, now
	}
	r.wanted = needed
	r.windowAt, r.working, r.wakes, r.late = now, 0, 0, 0
}

func (r *rests) needed(now time.Time, window time.Duration) period {
	const fewestWakes = 3
	wokenLate := r.wakes >= fewestWakes && r.late > time.Duration(r.wakes)*lateWake
	if !wokenLate {
		r.promptAt = now
	}
	switch {
	case wokenLate && now.Sub(r.promptAt) >= starvedAfter:
		return twoBeats
	case wokenLate, r.worksFor(oneBeatFrom, window, r.period >= oneBeat):
		return oneBeat
	case r.worksFor(halfBeatFrom, window, r.period >= halfBeat):
		return halfBeat
	}
	return atOnce
}

// worksFor reports whether the loop has worked for a share of the window. A remedy
// lowers that share by itself, so less is needed to keep one than to begin it.
func (r *rests) worksFor(percent int, window time.Duration, remedied bool) bool {
	if remedied {
		percent = percent * 3 / 4
	}
	return 100*r.working > time.Duration(percent)*window
}

// nextMultiple returns when the wall clock next shows a multiple of period. It aims a little beyond, so that the node finds its beat begun.
func nextMultiple(after time.Time, period time.Duration) time.Time {
	const margin = 20 * time.Microsecond
	return after.Add(period - time.Duration(after.UnixNano())%period + margin)
}

// shortOfCPU is true if the loop has to wait for a core, or needs most of its one. Work that can wait should then do so.
func (r *rests) shortOfCPU() bool { return r.period >= oneBeat }
