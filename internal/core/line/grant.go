package line

import "math"

// A stream that asks is told how many writes it may have unanswered: its credits. One that keeps to them is seldom refused,
// and so is seldom read more slowly. What the line has no room for then waits in the client, and is not in doubt.

// mostAllowed keeps a token's streams within the memory that the gateway gives it.
const mostAllowed = 288 << 10

// supply is what all tokens' credits are worked out from.
type supply struct {
	// Allowance is about twice what the windows hold, so that writes are always at hand when a place comes free.
	Allowance int
	// Room is for more writes at the shards that have a line. It goes by the fullest of them, less a margin, and may be negative.
	Room int

	overloaded []*gate
}

func supplyOf(gates []*gate) supply {
	s := supply{Allowance: 2 * unproven}
	lines, least := 0, math.MaxInt
	for _, g := range gates {
		s.Allowance += 2*g.earned() + g.spares
		if g.overloaded {
			s.overloaded = append(s.overloaded, g)
		}
		if g.waiting > 0 {
			lines, least = lines+1, min(least, g.room*3/4-g.waiting)
		}
	}
	s.Allowance, s.Room = min(s.Allowance, mostAllowed), lines*least
	return s
}

// Statement is how one token stands with a node.
type Statement struct {
	Allowance, Room int // See supply.
	Unanswered      int
	Silent          []uint32 // The shards that have no owner. The caller must not change it.
}

// Statement returns a token's.
func (l *Line) Statement(token uint16) Statement {
	unanswered := l.unanswered[token]
	// Writes that are set aside must not use up a stream's credits, any more than a window's places.
	allowance := min(l.allowanceOf(token)+l.aside[token], mostAllowed)
	return Statement{allowance, min(l.supply.Room, mostAllowed-unanswered), unanswered, l.silent}
}

// allowanceOf is the node's, unless a market of the token's floods a shard that has no room for so much. A stream's credits all
// end up there, since the others come back sooner. Each refusal would free one for the next, at half of the cost of a decision.
func (l *Line) allowanceOf(token uint16) int {
	// A client keeps half of its credits for its other markets, and they must be able to grow.
	const perWriteElsewhere = 3
	room, elsewhere := l.supply.Allowance, l.unanswered[token]-l.aside[token]
	for _, g := range l.supply.overloaded {
		for q := range g.queues {
			switch {
			case q.sender.token != token:
			case q.market != 0 && q.spare.overloaded:
				room, elsewhere = min(room, q.sent+q.room()*3/4), elsewhere-q.unanswered()
			default:
				elsewhere -= q.waiting
			}
		}
	}
	return min(max(room, perWriteElsewhere*elsewhere, leastUnproven), l.supply.Allowance)
}

// Grant returns the credits of one of so many streams of the token, which has so many writes unanswered.
//
// Equal parts alone would waste most of the allowance on idle streams, so a stream may also grow into what is free.
// Streams seldom burst together, but in a surge they all do. As with a router's buffer, the square root of their number is the middle way.
//
// Beyond the allowance it grows into the line, by at most half at a time. A client hedges only while
// half of its credits are free, so it then does not, and the line is not filled with copies.
func (s Statement) Grant(streams, unanswered int) int {
	partOf := func(free int) int { return int(float64(free) / math.Sqrt(float64(streams))) }
	inWindows := min(unanswered+partOf(s.Allowance-s.Unanswered), s.Allowance)
	inLine := 0
	if s.Room != 0 {
		inLine = unanswered + min(partOf(s.Room), unanswered/2)
	}
	return max(inWindows, inLine, s.Allowance/streams, 1)
}
