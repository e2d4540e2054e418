package credit

import "time"

const (
	// queueing is how long a write may wait in queues, on top of its path. Less leaves the cores idle between
	// batches. More adds no answers, and takes from the 400 ms within which a bet should be decided.
	queueing = 70 * time.Millisecond
	// leastCredits are there whatever has been measured. They carry a small load over a delay that the path does not show.
	leastCredits = 1024
	// mostSpare is the most that a node lends without proof. It takes the largest message whole, and a
	// rise of 200,000 writes a second. In a surge it is what gets in before the node knows.
	mostSpare = 8 << 10
	// A busy node may have sparePerEarned times what it has earned instead. It then rides out a stall of 200 ms at any rate.
	sparePerEarned = 2
	// The spare credits take spareHorizons to grow by the whole supply. So a node that is near its limit tries for more a little at a time.
	spareHorizons = 2
	// longestHiccup outlasts a failover. If writes are late for longer, the spare credits also fade by themselves, over that time.
	longestHiccup = time.Second
)

// supply works out how many credits a node has.
//
// Each answer earns one credit, and credits fade away over the horizon. So there are as many as the node
// answers in that time, and by Little's law a write waits no longer than the horizon even if all are in
// use. While writes are quicker than that, each credit earns more than one before it fades, and the supply
// grows. That needs no knowledge of the bottleneck, which may be a core, a disk or a link, here or at an owner.
//
// A node that has been quiet has earned nothing, so it also has spare credits for a burst. While writes wait longer
// than the horizon, a spare credit is used only once. They come back while writes hardly wait. A stall, in which
// nothing is answered, costs none at first: it may be a hiccup or a failover, which is worth waiting for.
type supply struct {
	path          time.Duration
	earned, spare fractions
	late          bool          // Writes wait longer than the horizon.
	spell         time.Duration // How long that has been so, or not so.
}

// fractions count credits in whole numbers, because floating point may round differently between machines.
type fractions int64

const one fractions = 1 << 16

func (f fractions) whole() int { return int(f / one) }

// times returns f × a / b.
func (f fractions) times(a, b time.Duration) fractions {
	return f * fractions(a.Microseconds()) / fractions(b.Microseconds())
}

func newSupply() supply { return supply{spare: mostSpare * one} }

func (s *supply) credits() int { return leastCredits + (s.earned + s.spare).whole() }

// overloaded reports whether writes have been late for long enough to use up most of the spare credits.
func (s *supply) overloaded() bool { return s.late || s.spare.whole() < mostSpare/2 }

// horizon is longer than the path by a half, besides the queueing. Or the supply could hardly grow on a long path.
func (s *supply) horizon() time.Duration { return s.path + s.path/2 + queueing }

// age lets time pass, in which so many credits were held.
func (s *supply) age(elapsed time.Duration, held int) {
	horizon := s.horizon()
	// By Little's law, held is to earned as the mean wait is to the horizon.
	late := held > leastCredits+s.earned.whole()
	prompt := held < leastCredits/2+s.earned.times((s.path+horizon)/2, horizon).whole()
	s.spell += elapsed
	if late != s.late {
		s.late, s.spell = late, 0
	}
	switch {
	case late && s.spell > max(longestHiccup, spareHorizons*horizon):
		s.spare = s.spare.times(longestHiccup, longestHiccup+elapsed)
	case prompt && s.spell > spareHorizons*horizon: // An overloaded node looks prompt too, just after each bunch of answers.
		s.regrow(elapsed)
	}
	s.earned = s.earned.times(horizon, horizon+elapsed)
}

// regrow brings spare credits back, for a time in which writes hardly waited.
func (s *supply) regrow(elapsed time.Duration) {
	horizon := s.horizon()
	more := (fractions(s.credits()) * one).times(min(elapsed, horizon), spareHorizons*horizon)
	s.spare = min(s.spare+more, max(mostSpare*one, sparePerEarned*s.earned))
}

// earn notes an answer.
func (s *supply) earn() {
	s.earned += one
	if s.late {
		s.spare = max(s.spare-one, 0)
	}
}

// setPath keeps the rate that has been shown, so a longer horizon has its credits at once.
func (s *supply) setPath(path time.Duration) {
	before := s.horizon()
	s.path = path
	s.earned = s.earned.times(s.horizon(), before)
}
