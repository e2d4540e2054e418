package credit

import "time"

// Equal shares alone do not protect a token from another's surge. They are counted at each node, and where its
// busiest market enters, a token may need most of the node although it is small in the cluster.
// So a token can also count on the rate that it had before the surge, and the others share what that leaves.
const (
	// habitPeriod is the time over which a token's answers are counted.
	habitPeriod = 500 * time.Millisecond
	// However much the others usually need, a token can count on one part in newcomersPart of its fair share.
	newcomersPart = 4
	// A flood must leave floodsMargin times what the others need. It overdraws the rest, and its queue would make their writes late.
	floodsMargin = 3
)

// habit counts one token's answers: in this period, in the last, and in a usual one, before the node was overloaded.
type habit struct{ current, last, usual int }

// habits are by token. One that has had no answer for two periods is dropped.
type habits struct {
	byToken    map[uint16]habit
	periodEnds time.Duration
	overloaded bool // At any time in this period.
}

func (h *habits) note(token uint16, answers int) {
	habit := h.byToken[token]
	habit.current += answers
	h.byToken[token] = habit
}

func (h *habits) age(now time.Duration, overloaded bool) {
	if h.overloaded = h.overloaded || overloaded; now < h.periodEnds {
		return
	}
	for token, was := range h.byToken {
		next := habit{last: was.current, usual: was.usual}
		if !h.overloaded {
			next.usual = min(was.current, was.last) // The very start of a surge does not look like an overload yet.
		}
		if h.byToken[token] = next; was.current+was.last == 0 {
			delete(h.byToken, token)
		}
	}
	h.periodEnds, h.overloaded = now+habitPeriod, false
}

// needs returns the credits that a token holds at its usual rate, if writes wait so long.
func (h *habits) needs(token uint16, wait time.Duration) int {
	return int(time.Duration(h.byToken[token].usual) * wait / habitPeriod)
}

// reviewHabits works out what each token can count on for its usual rate, and how much of that the others must leave it.
func (p *Pool) reviewHabits(now time.Duration) {
	horizon := p.supply.horizon()
	p.reserved = 0
	for token, a := range p.accounts {
		p.habits.note(token, a.answers)
		a.answers, a.usualShare = 0, 0
		if len(p.accounts) > 1 { // Its writes wait in the flood's queue, which at first is well over the horizon.
			a.usualShare = p.habits.needs(token, horizon*7/2)
		}
		a.reserved = min(a.Held(), p.habits.needs(token, horizon*5/4))
		if keepsToHabit := a.Held() < p.habits.needs(token, 2*horizon); keepsToHabit && p.supply.overloaded() {
			a.reserved *= floodsMargin
		}
		p.reserved += a.reserved
	}
	p.habits.age(now, p.supply.overloaded())
}
