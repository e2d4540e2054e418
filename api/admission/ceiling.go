package admission

import "time"

const (
	// A window with a ceiling holds no more than its shard is known to answer in mostHeld.
	// That is longer than any path, and than a node holds a call for a failover.
	mostHeld = 3 * time.Second
	// Soon after a refusal it holds only what is answered in leastHeld, or in pathsHeld times its path.
	leastHeld = time.Second
	pathsHeld = 3
	// provenHorizon outlasts the refusals with which a window learns that its path has grown.
	provenHorizon = 10 * time.Second
)

// ceiling bounds what a window holds, whatever the rest of the rule believes.
//
// The rest estimates, and gives a shard the benefit of the doubt: a silence may be a failover, and a long
// wait may be the path. A starved core looks like both, and would be given more the slower it got.
// The ceiling counts answers, so nothing that is merely slow can raise it.
type ceiling struct {
	// The higher of these rates counts. The recent one lets the window grow. The proven one keeps room
	// for the load from before, or a shard whose path has grown would have to earn that all over again.
	recent sum // Answers over longHorizon, by whichever way they came.
	proven sum // The same over provenHorizon.
	agedAt time.Duration

	queued int // The requests that are held, and have not bounced.

	// A round is over once as many requests have left the queue as were in it when it began.
	roundLeft  int
	roundBegan time.Duration
}

// atCeiling reports whether the window must hold no more of a flow. A burst is far more than was answered before
// it, so the ceiling waits for a sign of trouble: a refusal, or a round that takes twice the budget.
func (w *Window) atCeiling(f Flow, now time.Duration) bool {
	round := w.ceiling.round(now)
	span := mostHeld
	if now < w.relapseUntil {
		span = min(max(leastHeld, pathsHeld*w.path.length(now)), mostHeld)
	} else if round <= 2*w.Budget {
		return false
	}
	most := slack + w.ceiling.answersIn(span, now)
	return w.ceiling.queued >= most && w.markets.side(f.Market, w.held) >= most/reserved
}

// round returns how long the present round has lasted, and begins one if the last is over.
func (c *ceiling) round(now time.Duration) time.Duration {
	if c.roundLeft <= 0 {
		c.roundLeft = c.queued
		c.roundBegan = now
	}
	return now - c.roundBegan
}

func (c *ceiling) dequeue() {
	c.queued--
	c.roundLeft--
}

// presume takes an offered load as proven. A new window has no answers to count.
func (c *ceiling) presume(offered sum, now time.Duration) {
	c.age(now)
	c.proven = offered * sum(provenHorizon/shortHorizon)
}

func (c *ceiling) countAnswer(now time.Duration) {
	c.age(now)
	c.recent.add(1)
	c.proven.add(1)
}

func (c *ceiling) answersIn(d, now time.Duration) int {
	c.age(now)
	perSecond := max(c.recent.perSecond(longHorizon), c.proven.perSecond(provenHorizon))
	return int(int64(perSecond) * d.Milliseconds() / time.Second.Milliseconds())
}

func (c *ceiling) age(now time.Duration) {
	if elapsed := (now - c.agedAt).Truncate(time.Millisecond); elapsed > 0 {
		c.agedAt += elapsed
		c.recent.decay(longHorizon, elapsed)
		c.proven.decay(provenHorizon, elapsed)
	}
}
