package line

import "math"

// A client that has a line of its own, as the Go SDK does, can keep an excess there. That costs the node no memory, and a
// write which was never sent is never in doubt. So a stream that asks is told how many writes it may have unanswered: its credits.

// mostAllowed keeps a token's streams within the memory that the gateway gives it.
const mostAllowed = 192 << 10

// allowanceOf is about twice what the windows hold, so that writes are always at hand when a place comes free.
func allowanceOf(gates []*gate) int {
	allowance := 2 * unproven
	for _, g := range gates {
		allowance += 2*g.earned() + g.spares
	}
	return min(allowance, mostAllowed)
}

// Statement is how one token stands with a node.
type Statement struct {
	Allowance, Unanswered int
	Silent                []uint32 // The shards that have no owner. The caller must not change it.
}

// Statement returns a token's.
func (l *Line) Statement(token uint16) Statement {
	return Statement{Allowance: l.allowance, Unanswered: l.unanswered[token], Silent: l.silent}
}

// Grant returns the credits of one of so many streams of the token, which has so many writes unanswered.
//
// Equal parts alone would waste most of the allowance on idle streams, so a stream may also grow into what is free.
// Streams seldom burst together, but in a surge they all do. As with a router's buffer, the square root of their number is the middle way.
func (s Statement) Grant(streams, unanswered int) int {
	growth := float64(s.Allowance-s.Unanswered) / math.Sqrt(float64(streams))
	return max(min(unanswered+int(growth), s.Allowance), s.Allowance/streams, 1)
}
