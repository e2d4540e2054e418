package credit

import "time"

const (
	// longestPushback is under the 5 s for which the SDKs heed one.
	longestPushback = 4 * time.Second
	// Refused writes are asked back at 1/returnShare of the rate at which credits come free.
	returnShare = 2
)

// Pushback is the least time that a refused write should stay away: until half of those that got in have been answered.
func (p *Pool) Pushback() time.Duration { return min(p.supply.horizon()/2, time.Second) }

// TurnAway notes that one of a token's writes found no credit, and returns how long it should stay away.
//
// A refusal costs the node half of what a decision does. If every refused write came back after
// the same time, a large backlog would take all of the node's time, and so never shrink. So the
// refused queue up at their clients: each is due back a moment after the one before it.
func (p *Pool) TurnAway(token uint16) time.Duration {
	gap := returnShare * p.supply.horizon() / time.Duration(p.supply.credits())
	queue := min(p.turnedAway[token]+gap, longestPushback)
	p.turnedAway[token] = queue
	if a := p.accounts[token]; a != nil && queue > p.supply.horizon() { // More were refused than a hiccup would explain.
		a.surgesUntil = p.reviewedAt + longestPushback
	}
	// It goes up in steps, since a refusal that is the same as the last costs much less to write.
	wait := p.Pushback()
	for wait < queue {
		wait += wait / 4
	}
	return min(wait, longestPushback)
}

// callBack lets time pass for the writes that have been turned away.
func (p *Pool) callBack(elapsed time.Duration) {
	for token := range p.turnedAway {
		if p.turnedAway[token] -= elapsed; p.turnedAway[token] <= 0 {
			delete(p.turnedAway, token)
		}
	}
}
