package line

import "time"

const (
	// A write may queue for mostQueueing beyond the line, on top of its round trips. That comes out of the 400 ms
	// within which the bets beside a surge should be decided.
	mostQueueing = 220 * time.Millisecond
	// mostTrips is how many round trips a payout takes.
	mostTrips = 3
	// longestHorizon leaves a queue time to drain before its replica gives up on the calls.
	longestHorizon = 1500 * time.Millisecond

	// meanOver is the number of horizons over which a shard's rate is taken.
	meanOver = 2

	// A node lends unproven places to the shards that need more than they have earned, so that a burst on a quiet one
	// need not wait. An overloaded shard has a part of only leastUnproven. Those carry a small load over a delay that the path does not show.
	unproven, leastUnproven = 8 << 10, 1 << 10
	// widestWindow carries over a million bets a second. A replica has room for the windows of both regions.
	widestWindow = 96 << 10
)

// window works out how many writes a shard may have unanswered.
//
// It earns as many places as it answers in the time that its writes are allowed. So by Little's law they take no longer
// than that, even if all places are in use. While they are quicker, each place earns more than one, and the window grows. That needs no
// knowledge of the bottleneck, which may be a core, a disk or a link, at any node.
//
// The rate is a mean over several horizons, and a late answer counts for less. Where shards share a queue,
// each one's answers come in a bunch, which would otherwise always earn enough to send as large a bunch again.
//
// The answers fade only as more come, or while nothing is asked. A shard that is changing owners therefore keeps its window.
type window struct {
	path time.Duration // One round trip that meets no queue.
	// These fade over meanOver horizons. Each answer counts in full only among all.
	answers, all places
	fadedAt      time.Duration
}

// places are counted in whole fractions, because floating point may round differently between machines.
type places int64

const onePlace places = 1 << 10

func placesOf(writes int) places { return places(writes) * onePlace }

func (p places) whole() int { return int(p / onePlace) }

// times returns p × a / b.
func (p places) times(a, b time.Duration) places {
	return p * places(a.Microseconds()) / places(b.Microseconds())
}

func (p places) faded(by, over time.Duration) places { return p.times(over, over+by) }

// horizon is the longest that any write is allowed.
func (w *window) horizon() time.Duration { return min(mostTrips*w.path+mostQueueing, longestHorizon) }

func (w *window) earned() int { return w.answers.whole() / meanOver }

// loanOf returns the unproven places of one of so many shards that need some.
func loanOf(borrowers int, overloaded bool) int {
	if overloaded {
		return max(leastUnproven/borrowers, 1)
	}
	return unproven / borrowers
}

// longestLine returns how many writes the shard answers in Longest.
func (w *window) longestLine() int {
	return int(time.Duration(w.all.whole()) * Longest / (meanOver * w.horizon()))
}

func (w *window) fade(now time.Duration) {
	elapsed, over := now-w.fadedAt, meanOver*w.horizon()
	w.answers, w.all, w.fadedAt = w.answers.faded(elapsed, over), w.all.faded(elapsed, over), now
}

// answered takes so many final answers, which each took so long, and were allowed so long.
func (w *window) answered(now, took, allowed time.Duration, final int) {
	w.fade(now)
	w.all += placesOf(final)
	allowed = min(allowed, w.horizon())
	w.answers += placesOf(final).times(allowed, w.horizon()).times(allowed, max(took, allowed))
}
