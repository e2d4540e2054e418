package line

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
)

const (
	// pushback is the soonest that a refused write is asked back. By then a quarter of the line has gone.
	pushback = Longest / 4
	// Refused writes are asked back at one part in returnShare of their queue's rate, since new ones keep coming too.
	returnShare = 2
)

var (
	// overloaded has an answer for each multiple of pushback, so that a refusal allocates nothing.
	overloaded = func() (answers [Longest / pushback]call.Answer) {
		for i := range answers {
			answers[i] = call.Answer{Code: call.Overloaded, RetryAfter: time.Duration(i+1) * pushback,
				Detail: "too many of this token's writes are waiting for this shard: send it again"}
		}
		return answers
	}()
	// Without an owner the load is not the cause, and to report an overload would send an operator looking for capacity.
	ownerless = &call.Answer{Code: call.Unavailable, RetryAfter: pushback / 4, Detail: call.WhyNoMoreCanWait}
	stopping  = &call.Answer{Code: call.Unavailable, Detail: "this node is shutting down: send this to another"}
)

// askBack returns how long a write that the queue refuses should stay away, from pushback to Longest.
//
// Each is given a turn after those that were refused before it. If all came back after the same short time, a large
// backlog would be refused several times for each write that got in, on the cores that should be working it off.
func (q *queue) askBack(now time.Duration) time.Duration {
	turn := returnShare * Longest / time.Duration(q.room())
	q.backAt = min(max(q.backAt+turn, now+pushback), now+Longest)
	return q.backAt - now
}

// refusal asks a write back after about so long.
func (g *gate) refusal(after time.Duration) *call.Answer {
	if g.owner == 0 {
		return ownerless
	}
	return &overloaded[after/pushback-1]
}
