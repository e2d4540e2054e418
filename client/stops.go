package client

import (
	"slices"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// stopsBeyondBusy is how many stops may be in flight beyond Options.MaxInFlight.
const stopsBeyondBusy = 10_000

// isStop reports whether a request keeps bets out: it suspends or closes markets, halts them all, or restricts an account.
// Bets get in until it is decided, so it waits for none of the program's other traffic. It has a connection
// and an outbox of its own at each node, needs no budget for a retry, and is taken by a Client that is busy.
func isStop(request Request) bool {
	switch r := request.(type) {
	case StatusChange:
		return r.Status != Open
	case statusChanges:
		return slices.ContainsFunc(r, func(change *v1.SetMarketStatusRequest) bool { return change.Status != Open })
	case AccountChange:
		return r.Status != AccountOpen
	case haltRequest:
		return !r.resume
	case statusQuery:
		return r.forGate // An exclusion may be waiting for it.
	case listQuery:
		return r.partial // It finds the markets that a prefix's suspension is for.
	}
	return false
}
