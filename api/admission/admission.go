// Package admission is Homeward's one rule for load. A replica applies it to the writes that
// wait for their records, and the SDK to the bets that it sends, so that a node need not
// spend its cores on refusing them.
//
// The rule needs no knowledge of the bottleneck, which may be a core, a disk or a link. By
// Little's law, a request will wait for as long as it takes to answer those that are held
// already. While answers are late, a request is admitted only if that wait fits a budget.
//
// The package is pure: it has no lock, and is told the time.
package admission

import "time"

const (
	// slack is held on top of what the budget allows. It covers the chance bunching of a quiet
	// shard's requests, and lets a window that has shut find out that answers come again.
	slack = 16
	// burst is held on top of that while a surge is new. It is a round trip of the busiest market, three times over.
	burst = 6144
	// Averages cover about these times. The short one sees a surge or a recovery at once, the medium
	// one outlasts a hiccup, and the long one says what is usual.
	shortHorizon  = 100 * time.Millisecond
	mediumHorizon = 600 * time.Millisecond
	longHorizon   = 1500 * time.Millisecond
	// surgeHorizon is how slowly the wait in a surge becomes the usual one. It must in the end, or a
	// path that grew longer as the surge began would keep the window shut for ever.
	surgeHorizon = 2 * time.Minute
	// shrunkHorizon takes its place in a window that has shrunk to the usual load, and is still not quick.
	shrunkHorizon = 5 * time.Second
	// learningTime is how long a new or idle window takes whatever it is offered for usual.
	learningTime = 500 * time.Millisecond
	// memory is how long one late answer, or one refusal, is remembered.
	memory = time.Second
	// excuseEvery is how often a silence may be taken for a failover. More are a shard that answers in bunches.
	excuseEvery = 3 * time.Second
	// ownShare is the part of what a flow holds that counts against it a second time. With one
	// token, a market that fills the window stops at two thirds of the budget, and the others
	// go on to four fifths. Another token has the rest.
	ownShare = 4
	// reserved is the part of the room that the largest flow always has, and so do all the others
	// together. The room varies from moment to moment, and neither may be shut out by that.
	reserved = 8
)

// Flow says whose a request is. Both are hashes.
type Flow struct{ Market, Token uint16 }

// Seat is the place of a request that was admitted. The zero Seat is none, and ending it does nothing.
type Seat struct {
	flow  Flow
	place int32 // How many were held, with this one.
}

// Window admits the requests of one shard. Each Seat that it gives must end in one call of
// Answered, Overtaken, Expired or Withdrawn. Times count from any fixed moment in the past.
type Window struct {
	// Budget is the longest wait that a request may expect. It must be set.
	Budget time.Duration
	// OfferedAgain says that refused requests come back. Their backlog looks like a surge, and drains
	// only if that leaves room to spare: for twice the usual load, and for a wait that has doubled.
	OfferedAgain bool

	held            int
	markets, tokens sketch

	// Over the short horizon, and the medium one.
	recent, steady               speed
	offeredRecent, offeredSteady sum

	usual     sum           // What is offered, over the long horizon. It stands still in a surge, or while the rule is in force.
	usualWait time.Duration // It falls with the mean wait at once, and rises slowly. So it is about the path's.
	surge     int           // In percent, up to fullSurge.

	learningUntil time.Duration
	agedAt        time.Duration
	step          time.Duration // By which it last aged.

	activeAt      time.Duration // The last answer to a write, or the request that ended an idle time.
	resumedAt     time.Duration // When answers began again after a silence.
	excusedUntil  time.Duration // Until then, no further silence is excused.
	lateUntil     time.Duration // The last late answer, plus memory.
	overdueUntil  time.Duration // The last answer that took most of the budget, plus memory.
	refusingUntil time.Duration // The last refusal for want of room, plus memory.
	burstingUntil time.Duration // The last refusal of a burst, plus memory.
}

// Admit reports whether a new request may go ahead, and if so holds it.
func (w *Window) Admit(f Flow, now time.Duration) (Seat, bool) {
	w.age(now)
	w.offeredRecent.addOver(shortHorizon, w.step)
	w.offeredSteady.add(1)
	if w.usual == 0 {
		w.learningUntil = now + learningTime
	}
	if now < w.learningUntil {
		w.usual = w.offeredRecent * sum(longHorizon/shortHorizon)
	} else if w.learnsUsual(now) {
		w.usual.add(1)
	}
	return w.AdmitAgain(f, now)
}

// AdmitAgain is Admit for a request that it has refused before, and which is no new load.
func (w *Window) AdmitAgain(f Flow, now time.Duration) (Seat, bool) {
	w.age(now)
	if w.held == 0 {
		w.activeAt = now
	}
	switch {
	case w.InForce(now) && w.inEarnest(now) && !w.fits(f, w.room()):
		w.refusingUntil = now + memory
		return Seat{}, false
	case w.bursting(now) && !w.fits(f, burst+w.answersIn(w.Budget)):
		w.burstingUntil = now + memory
		return Seat{}, false
	}
	w.count(f, 1)
	return Seat{f, int32(w.held)}, true
}

// InForce is false until answers are late, so a burst need not wait for the window to grow.
// It stays true for as long as it has to refuse, or the excess would rush in all at once.
//
// An overloaded shard answers late, and one that fails over does not answer at all. That is
// worth waiting for, so the rule comes into force only while late answers keep coming.
func (w *Window) InForce(now time.Duration) bool {
	return now < w.refusingUntil || w.answeringLate(now)
}

func (w *Window) answeringLate(now time.Duration) bool { return w.Late(now + memory - w.lateAfter()) }

// Late reports whether the shard has lately answered late.
func (w *Window) Late(now time.Duration) bool { return now < w.lateUntil }

// inEarnest keeps a hiccup from beginning the refusals. While the load is rising, the first late
// answers had early places, and make the shard look far slower than it is.
func (w *Window) inEarnest(now time.Duration) bool {
	return now < max(w.overdueUntil, w.refusingUntil) || w.surge == fullSurge
}

// bursting reports whether a surge has begun whose answers have yet to show if the shard can take it.
// That takes a round trip or two, in which a large one could bring seconds of work. A failover also brings
// the other region a surge, but while no write is answered, or only its backlog.
func (w *Window) bursting(now time.Duration) bool {
	writing := !w.silent(now) && now >= w.resumedAt+w.Budget
	return w.surge == fullSurge && (writing || now < w.burstingUntil)
}

func (w *Window) fits(f Flow, room int) bool {
	room += slack
	if min(w.markets.side(f.Market, w.held), w.tokens.side(f.Token, w.held)) < room/reserved {
		return true
	}
	own := w.markets.estimate(f.Market) + w.tokens.estimate(f.Token)
	return w.held+own/ownShare < room
}

// room returns how many requests may be held. That is as many as the shard can answer within the
// budget, unless it is offered more than it takes.
func (w *Window) room() int {
	full := w.answersIn(w.Budget)
	least := min(w.roomInSurge(), full)
	return full - (full-least)*w.surge/fullSurge
}

// answersIn goes by the better of the two speeds. Just after a hiccup the recent one is at its worst,
// though the shard is well again, and a smaller window would refuse bets that would have been in time.
func (w *Window) answersIn(d time.Duration) int {
	return max(w.recent.answersIn(d), w.steady.answersIn(d))
}

// fullSurge is the surge of a shard that is offered half as much again as it takes.
const fullSurge = 50

// measureSurge returns by how many percent the offered load is above both what the shard answers and what
// it usually gets. Without that excess, a long wait is more likely a longer path or a hiccup than
// a queue, and holding less would lose bets and gain no time.
func (w *Window) measureSurge() int {
	taken := max(w.steady.answersIn(time.Second), w.usual.perSecond(longHorizon), 1)
	// The steady rate is slow to see a surge begin or end, and the recent one would take a bunch for one.
	recent := w.offeredRecent.perSecond(shortHorizon)
	offered := min(max(w.offeredSteady.perSecond(mediumHorizon), recent*4/5), recent)
	excess := max(offered-taken, 0)
	return min(100*excess/taken, fullSurge)
}

// roomInSurge is small. Many are refused whatever the room, so the rest may as well be quick, and
// have most of the budget left for a hiccup.
//
// A wait that the path alone uses up would shrink the window to nothing, and what it then refused
// would keep the surge going. So a surge leaves twice the usual wait, and room for the usual load.
func (w *Window) roomInSurge() int { return max(w.roomToBeQuick(), w.roomForUsual()) }

func (w *Window) roomToBeQuick() int {
	if w.OfferedAgain {
		return w.answersIn(max(w.Budget/2, 3*w.usualWait))
	}
	return w.steady.answersIn(max(w.Budget*3/10, 2*w.usualWait))
}

func (w *Window) roomForUsual() int {
	usual := w.usual.perSecond(longHorizon) * int(w.steady.meanWait().Milliseconds()) / 1000
	if w.OfferedAgain {
		usual *= 2
	}
	largest := w.markets.estimate(w.markets.largest) + w.tokens.estimate(w.tokens.largest)
	return usual + largest/ownShare - slack // So fits lets even the largest flow hold just that much.
}

// lateAfter is above the wait for a healthy shard, and leaves time to act before the budget is spent.
func (w *Window) lateAfter() time.Duration {
	return min(max(w.Budget/5, w.usualWait*3/2), w.Budget/2)
}

func (w *Window) silent(now time.Duration) bool { return now-w.activeAt > w.lateAfter() }

// Answered ends a request that began at since, and got its answer.
func (w *Window) Answered(s Seat, since, now time.Duration) {
	if s == (Seat{}) {
		return
	}
	if now-since < min(w.usualWait/2, w.Budget/20) {
		w.forgetRetry(s)
		return
	}
	// A queue grows by degrees, so an overdue answer with no late ones before it ends a silence too.
	resumed := w.silent(now) || now-since > w.Budget/2 && !w.answeringLate(now)
	if resumed && now >= max(w.excusedUntil, w.refusingUntil, w.burstingUntil) {
		// The wait for a new owner says nothing of how fast that owner is.
		w.resumedAt = now
		w.excusedUntil = now + excuseEvery
	}
	w.activeAt = now
	waited := now - max(since, w.resumedAt)
	if waited > w.lateAfter() {
		w.lateUntil = now + memory
	}
	if waited > w.Budget*4/5 {
		w.overdueUntil = now + memory
	}
	w.end(s, waited, now)
	switch {
	case w.usualWait == 0:
		w.usualWait = now - since
	case now >= w.resumedAt+mediumHorizon: // Until then the mean has waits that were cut short.
		w.usualWait = min(w.usualWait, max(w.steady.meanWait(), now-since))
	}
}

// forgetRetry ends a request that was answered too soon to have been written. That needs no
// owner, so it says nothing of the shard's speed, and a storm of them is no surge.
func (w *Window) forgetRetry(s Seat) {
	w.offeredRecent.removeOne()
	w.offeredSteady.removeOne()
	w.Withdrawn(s)
}

// Overtaken ends a request that was answered by some other way. That does not show this way to be late.
// But a window that is refusing must learn how soon its seats come free, or it could never grow again.
func (w *Window) Overtaken(s Seat, since, now time.Duration) {
	if s == (Seat{}) || now >= w.refusingUntil {
		w.Withdrawn(s)
		return
	}
	w.activeAt = now
	w.end(s, now-since, now)
}

// Expired ends a request that was given up although there was an owner to answer it.
func (w *Window) Expired(s Seat, since, now time.Duration) {
	if s == (Seat{}) {
		return
	}
	w.refusingUntil = now + memory
	s.place = 0 // It shows no answers in all that time.
	w.end(s, now-since, now)
}

// Withdrawn ends a request whose wait says nothing of the load.
func (w *Window) Withdrawn(s Seat) {
	if s != (Seat{}) {
		w.count(s.flow, -1)
	}
}

func (w *Window) end(s Seat, waited, now time.Duration) {
	w.age(now)
	w.recent.add(s.place, waited)
	w.steady.add(s.place, waited)
	w.count(s.flow, -1)
}

// age forgets the past. It works in steps, which rounding does not swallow.
func (w *Window) age(now time.Duration) {
	elapsed := (now - w.agedAt).Truncate(time.Millisecond)
	if elapsed <= 0 {
		return
	}
	w.agedAt += elapsed
	w.step = elapsed
	w.offeredRecent.decay(shortHorizon, elapsed)
	w.offeredSteady.decay(mediumHorizon, elapsed)
	if w.learnsUsual(now) {
		w.usual.decay(longHorizon, elapsed)
	}
	switch {
	case now >= w.refusingUntil:
		w.raiseUsualWait(longHorizon, elapsed)
	case w.roomToBeQuick() < w.roomForUsual()*9/8:
		w.raiseUsualWait(shrunkHorizon, elapsed)
	default:
		w.raiseUsualWait(surgeHorizon, elapsed)
	}
	if !w.silent(now) { // What the last answers showed is all that is known.
		w.recent.decay(shortHorizon, elapsed)
		w.steady.decay(mediumHorizon, elapsed)
	}
	w.surge = w.measureSurge()
}

func (w *Window) learnsUsual(now time.Duration) bool {
	return !w.InForce(now) && w.surge < fullSurge
}

func (w *Window) raiseUsualWait(horizon, elapsed time.Duration) {
	perMillisecond := max(w.steady.meanWait()-w.usualWait, 0) / (horizon / time.Millisecond)
	w.usualWait += perMillisecond * (min(elapsed, horizon) / time.Millisecond)
}

func (w *Window) count(f Flow, change int32) {
	w.held += int(change)
	w.markets.add(f.Market, change)
	w.tokens.add(f.Token, change)
}
