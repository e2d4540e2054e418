package admission

import "time"

const (
	// pathsPerBudget lets a window grow in each round trip. One market gets two thirds of the budget,
	// and requests that are admitted and answered in bunches show only half of the shard's rate.
	pathsPerBudget = 5
	// maxPath bounds the budget. It is enough for answers that take 2 s, and no node holds a call for longer.
	maxPath = 1500 * time.Millisecond
	// drainEvery is how often a window that is refusing measures a short path.
	drainEvery = 2 * time.Second
	// pathMemory is how long a path is believed after the last answer that bore it out.
	pathMemory = 4 * time.Second
)

// path is the part of a wait that holding fewer requests would not shorten.
//
// A full window cannot tell it from the queue, so now and then the window drains the queue, as TCP's
// BBR does. It admits only into its reserved seats, and what those requests, the probes, wait is
// taken for the path. If that was still partly queue, the next drain finds it shorter.
type path struct {
	wait      time.Duration // The mean of the probes.
	waitUntil time.Duration

	refusedAt  time.Duration
	drainUntil time.Duration
	longest    time.Duration // A probe that waits longer has met a stall.
	probes     int           // Those that have ended since the drain began.
	probeWaits time.Duration

	// The requests of a drain, and those just after it, have early places and make the shard look
	// slow. Until they have gone, it is taken to answer at least as many a second as it did before.
	rate      int
	rateUntil time.Duration
}

func (p *path) length(now time.Duration) time.Duration {
	if now >= p.waitUntil {
		return 0
	}
	return p.wait
}

func (p *path) draining(now time.Duration) bool { return now < p.drainUntil }

// due is told of each refusal, and reports whether a drain should begin.
//
// Drains begin at round times, so that the windows of one client or node drain together. They
// often share a queue, which each would otherwise take for its path. But a window
// that is far over its budget is shrinking fast, and must not wait to learn whether that helps.
func (p *path) due(wait, budget, now time.Duration) bool {
	period := drainEvery
	for period < 5*p.length(now) { // A window needs some round trips to grow again.
		period *= 2
	}
	previous := p.refusedAt
	p.refusedAt = now
	if now < p.rateUntil || wait < 2*p.length(now) { // There is little or no queue to drain.
		return false
	}
	return wait > 2*budget || now/period != previous/period && now-previous < memory
}

// drain begins a measurement, at a shard that has lately shown that rate and that wait.
func (p *path) drain(rate int, wait, now time.Duration) {
	p.longest = min(2*wait, maxPath)
	p.drainUntil = now + min(3*wait, 3*maxPath)
	p.probes = 0
	p.probeWaits = 0
	p.rate = rate
	p.rateUntil = p.drainUntil
}

func (p *path) answersIn(d, now time.Duration) int {
	if now >= p.rateUntil {
		return 0
	}
	return int(int64(p.rate) * d.Milliseconds() / time.Second.Milliseconds())
}

// saw takes the wait of a request that has ended. The first probe ends the drain. The path is the
// mean of them all, since the least would be that of a retry which found its record.
func (p *path) saw(s Seat, waited, now time.Duration) {
	if s.probe {
		p.probes++
		p.probeWaits += waited
		p.wait = min(p.probeWaits/time.Duration(p.probes), p.longest)
		p.drainUntil = now
		p.rateUntil = now + p.wait
	}
	if s.probe || now < p.waitUntil && waited > p.wait/2 {
		p.waitUntil = now + pathMemory
	}
}
