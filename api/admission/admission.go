// Package admission is Homeward's one rule for load. A replica applies it to the writes that
// wait for their records, and the SDK to the bets that it sends, so that a node need not
// spend its cores on refusing them.
//
// The rule needs no knowledge of the bottleneck, which may be a core, a disk or a link. By
// Little's law, a request will wait for as long as it takes to answer those that are held
// already. While answers are late, a request is admitted only if that wait fits a budget.
//
// Refusing shortens a queue, and does nothing for a long path, such as a distant witness with a slow
// disk. So a window that is refusing measures its path, and keeps its budget well above that.
//
// All of that rests on estimates. A client's window also has a ceiling, which rests on a count of answers.
//
// The package is pure: it has no lock, and is told the time.
package admission

import "time"

const (
	// slack is held on top of what the budget allows. It covers the chance bunching of a quiet
	// shard's requests, and lets a window that has shut find out that answers come again.
	slack = 16
	// Present rates are averages over shortHorizon, and the usual one over longHorizon.
	shortHorizon = 100 * time.Millisecond
	longHorizon  = 1500 * time.Millisecond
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
	flow    Flow
	place   int32 // How many were held, with this one.
	probe   bool  // It was admitted while the queue was drained, so its wait measures the path.
	bounced bool  // See Window.Bounced.
}

// Window admits the requests of one shard. Each Seat that it gives must end in one call of
// Answered, Overtaken, Expired or Withdrawn. Times count from any fixed moment in the past.
type Window struct {
	// Budget is the longest wait that a request may expect, unless the path is long. It must be set.
	Budget time.Duration
	// Capped gives the window a ceiling. A replica needs none, since it gives a request up after 2 s.
	// A client cannot take back what it has sent, and all that it sends later waits behind that.
	//
	// So it is off by default, and to be turned on in a client, as the SDK does. In a
	// simulated overload on a starved core, it took the longest wait from 20 s to 6
	// (journal/bugs/overload-on-starved-cores.md).
	Capped bool

	path    path
	ceiling ceiling

	held            int
	markets, tokens sketch

	// A request that took the nth place and waited for t shows that the shard answers n in t.
	// Unlike a count of answers, that is true from the first, and however they are bunched.
	ended, places, waits sum // Of the requests that have lately ended. The waits are in milliseconds.
	offered              sum
	usual                sum // Like offered, but it stands still while requests are being refused.

	usualWait     time.Duration // The mean over longHorizon. It stands still when usual does.
	learningUntil time.Duration
	agedAt        time.Duration

	activeAt      time.Duration // The last answer, or the request that ended an idle time.
	resumedAt     time.Duration // When answers began again after a silence.
	excusedUntil  time.Duration // Until then, no further silence is excused.
	lateUntil     time.Duration // The last late answer, plus memory.
	slowerUntil   time.Duration // The last answer that took half as long again as usual, plus memory.
	overdueUntil  time.Duration // The last answer that took half of the budget, plus memory.
	hopelessUntil time.Duration // The last answer that took twice the budget, plus memory.
	refusingUntil time.Duration // The last refusal, plus memory.
	relapseUntil  time.Duration // Until then, an overdue answer shows that the last overload is not over.
}

// Admit reports whether a new request may go ahead, and if so holds it.
func (w *Window) Admit(f Flow, now time.Duration) (Seat, bool) {
	w.offer(now)
	return w.AdmitAgain(f, now)
}

// AdmitAhead is Admit for a request that must get its turn however many others are offered. It counts
// only what is held under the same Market, and the rest then have to make room for it.
func (w *Window) AdmitAhead(f Flow, now time.Duration) (Seat, bool) {
	w.offer(now)
	return w.admit(f, w.markets.estimate(f.Market), now)
}

func (w *Window) offer(now time.Duration) {
	w.age(now)
	w.offered.add(1)
	if w.usual == 0 {
		w.learningUntil = now + learningTime
	}
	if now < w.learningUntil {
		w.usual = w.offered * sum(longHorizon/shortHorizon)
		w.ceiling.presume(w.offered, now)
	} else if now >= w.refusingUntil {
		w.usual.add(1)
	}
}

// AdmitAgain is Admit for a request that it has refused before, and which is no new load.
func (w *Window) AdmitAgain(f Flow, now time.Duration) (Seat, bool) {
	return w.admit(f, w.held, now)
}

// admit decides on a request that competes for room with so many of those that are held.
func (w *Window) admit(f Flow, rivals int, now time.Duration) (Seat, bool) {
	w.age(now)
	if w.held == 0 {
		w.activeAt = now
	}
	if w.Capped && w.atCeiling(f, now) || w.InForce(now) && w.inEarnest(now) && !w.fits(f, rivals, now) {
		w.refuse(now)
		return Seat{}, false
	}
	probe := w.path.draining(now) && w.held <= 3*w.room(now)/reserved
	w.count(f, 1)
	w.ceiling.queued++
	return Seat{flow: f, place: int32(w.held), probe: probe}, true
}

func (w *Window) refuse(now time.Duration) {
	w.refusingUntil = now + memory
	w.relapseUntil = now + drainEvery + memory
	if wait := w.meanWait(); w.path.due(wait, w.budget(now), now) {
		w.path.drain(w.answersIn(time.Second), wait, now)
	}
}

// InForce is false until answers are late, so a burst need not wait for the window to grow.
// It stays true for as long as it has to refuse, or the excess would rush in all at once.
//
// An overloaded shard answers late, and one that fails over does not answer at all. That is
// worth waiting for, so the rule comes into force only while late answers keep coming. Prompt ones
// say nothing either way: a replica answers retries at once, with or without an owner.
func (w *Window) InForce(now time.Duration) bool {
	return now < w.refusingUntil || w.answeringLate(now)
}

func (w *Window) answeringLate(now time.Duration) bool { return w.Late(now + memory - w.lateAfter()) }

// Late reports whether the shard has lately answered late.
func (w *Window) Late(now time.Duration) bool { return now < w.lateUntil }

// inEarnest keeps a hiccup or a longer path from beginning the refusals. A late shard that keeps up with
// its load has no growing queue. While the load is rising, though, the first late answers had early
// places, and make the shard look far slower than it is. So the wait must have grown too.
func (w *Window) inEarnest(now time.Duration) bool {
	if now < max(w.hopelessUntil, w.refusingUntil, min(w.overdueUntil, w.relapseUntil)) {
		return true
	}
	fallingBehind := w.offeredFarMoreThan(w.answersIn(time.Second))
	surging := w.offeredFarMoreThan(w.usual.perSecond(longHorizon))
	return fallingBehind && now < w.slowerUntil && (surging || now < w.overdueUntil)
}

func (w *Window) fits(f Flow, rivals int, now time.Duration) bool {
	room := w.room(now)
	if min(rivals, w.markets.side(f.Market, w.held), w.tokens.side(f.Token, w.held)) < room/reserved {
		return true
	}
	own := w.markets.estimate(f.Market) + w.tokens.estimate(f.Token)
	return rivals+own/ownShare < room && !w.path.draining(now)
}

// room returns how many requests the shard can answer within the budget.
func (w *Window) room(now time.Duration) int {
	budget := w.budget(now)
	if w.path.draining(now) { // Or a queue that was once taken for the path would never be drained.
		budget = w.Budget
	}
	return slack + max(w.answersIn(budget), w.path.answersIn(budget, now))
}

// budget leaves a window on a long path room to grow. One that the path alone used up would
// shrink the window in every round trip, until only the slack was left.
func (w *Window) budget(now time.Duration) time.Duration {
	return max(w.Budget, pathsPerBudget*w.path.length(now))
}

func (w *Window) offeredFarMoreThan(perSecond int) bool {
	return w.offered.perSecond(shortHorizon) > perSecond*3/2
}

func (w *Window) answersIn(d time.Duration) int {
	return int(int64(w.places) * d.Milliseconds() / int64(max(w.waits, 1)))
}

func (w *Window) meanWait() time.Duration {
	return time.Duration(w.waits/max(w.ended, 1)) * time.Millisecond
}

// lateAfter is above the wait for a healthy shard, and leaves time to act before the budget is spent.
func (w *Window) lateAfter() time.Duration { return w.Budget / 5 }

func (w *Window) silent(now time.Duration) bool { return now-w.activeAt > w.lateAfter() }

// Answered ends a request that began at since, and got its answer.
func (w *Window) Answered(s Seat, since, now time.Duration) {
	if s == (Seat{}) {
		return
	}
	// A queue grows by degrees, so an overdue answer with no late ones before it ends a silence too.
	resumed := w.silent(now) || now-since > w.Budget/2 && !w.answeringLate(now)
	if resumed && now >= max(w.excusedUntil, w.refusingUntil) {
		// The wait for a new owner says nothing of how fast that owner is.
		w.resumedAt = now
		w.excusedUntil = now + excuseEvery
	}
	w.activeAt = now
	w.ceiling.countAnswer(now)
	waited := now - max(since, w.resumedAt)
	if waited > w.lateAfter() {
		w.lateUntil = now + memory
	}
	if waited > w.usualWait*3/2 {
		w.slowerUntil = now + memory
	}
	if waited > w.budget(now)/2 {
		w.overdueUntil = now + memory
	}
	if waited > 2*w.budget(now) {
		w.hopelessUntil = now + memory
	}
	w.end(s, since, waited, now)
}

// Overtaken ends a request that was answered by some other way. That does not show this way to be late.
// But a window that is refusing must learn how soon its seats come free, or it could never grow again.
func (w *Window) Overtaken(s Seat, since, now time.Duration) {
	if s == (Seat{}) {
		return
	}
	w.ceiling.countAnswer(now)
	if now >= w.refusingUntil {
		w.Withdrawn(s)
		return
	}
	w.activeAt = now
	w.end(s, since, now-since, now)
}

// Expired ends a request that was given up although there was an owner to answer it.
func (w *Window) Expired(s Seat, since, now time.Duration) {
	if s == (Seat{}) {
		return
	}
	w.refusingUntil = now + memory
	s.place = 0 // It shows no answers in all that time.
	w.end(s, since, now-since, now)
}

// Withdrawn ends a request whose wait says nothing of the load.
func (w *Window) Withdrawn(s Seat) {
	if s != (Seat{}) {
		w.leave(s)
	}
}

// Bounced notes that a request was turned away, and will be sent again. It keeps its seat, which is returned,
// but no longer counts toward the ceiling. Or requests that cannot be decided would shut out those that can.
func (w *Window) Bounced(s Seat) Seat {
	if s != (Seat{}) && !s.bounced {
		s.bounced = true
		w.ceiling.dequeue()
	}
	return s
}

func (w *Window) leave(s Seat) {
	w.count(s.flow, -1)
	if !s.bounced {
		w.ceiling.dequeue()
	}
}

func (w *Window) end(s Seat, since, waited, now time.Duration) {
	w.age(now)
	w.leave(s)
	w.path.saw(s, now-since, now)
	w.ended.add(1)
	w.places.add(int64(s.place))
	w.waits.add(waited.Milliseconds() + 1)
}

// age forgets the past. It works in steps, which rounding does not swallow.
func (w *Window) age(now time.Duration) {
	elapsed := (now - w.agedAt).Truncate(time.Millisecond)
	if elapsed <= 0 {
		return
	}
	w.agedAt += elapsed
	w.offered.decay(shortHorizon, elapsed)
	if now >= w.refusingUntil {
		w.usual.decay(longHorizon, elapsed)
		share := min(elapsed, longHorizon).Milliseconds()
		w.usualWait += (w.meanWait() - w.usualWait) * time.Duration(share) / time.Duration(longHorizon.Milliseconds())
	}
	if !w.silent(now) { // What the last answers showed is all that is known.
		w.ended.decay(shortHorizon, elapsed)
		w.places.decay(shortHorizon, elapsed)
		w.waits.decay(shortHorizon, elapsed)
	}
}

func (w *Window) count(f Flow, change int32) {
	w.held += int(change)
	w.markets.add(f.Market, change)
	w.tokens.add(f.Token, change)
}

// sum is a total that fades, so that it is about that of the last horizon. It counts in fractions,
// but is a whole number, because floating point may round differently between machines.
type sum int64

const fractions = 1 << 12

func (s *sum) add(n int64) { *s += sum(n * fractions) }

func (s *sum) decay(horizon, elapsed time.Duration) {
	*s = *s * sum(horizon.Milliseconds()) / sum((horizon + elapsed).Milliseconds())
}

func (s sum) perSecond(horizon time.Duration) int {
	return int(int64(s) * time.Second.Milliseconds() / horizon.Milliseconds() / fractions)
}

// sketch counts what each flow holds in fixed space: a count-min sketch, with a row for
// each byte of the hash. A flow is taken for another only if both bytes are the same.
type sketch struct {
	rows    [2][256]int32
	largest uint16 // The flow that held the most when it last grew.
}

func (s *sketch) add(hash uint16, change int32) {
	s.rows[0][byte(hash)] += change
	s.rows[1][byte(hash>>8)] += change
	if s.estimate(hash) > s.estimate(s.largest) {
		s.largest = hash
	}
}

func (s *sketch) estimate(hash uint16) int {
	return int(min(s.rows[0][byte(hash)], s.rows[1][byte(hash>>8)]))
}

// side returns what the largest flow holds, if hash is that one, and otherwise what the rest do.
func (s *sketch) side(hash uint16, total int) int {
	if hash == s.largest {
		return s.estimate(hash)
	}
	return total - s.estimate(s.largest)
}
