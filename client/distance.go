package client

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

const (
	// longestRoundTrip is well above the 600 ms of a satellite's link. An answer that takes longer was held up by something else.
	longestRoundTrip = time.Second
	// roundTripLasts is how long a measurement stands against longer ones, so that a path may grow.
	roundTripLasts = 30 * time.Second
	// tripsToFirstPage is how many round trips a new connection may need for a page of the feed: four to open it and ask, and eight for TCP's slow start.
	tripsToFirstPage = 12
)

// roundTrip is the shortest recent time in which a node has answered. A busy node's
// slow answers therefore lengthen no time-out, which would only keep the client with it.
type roundTrip struct {
	mu       sync.Mutex
	shortest time.Duration // Zero until it is known.
	at       time.Time
}

// note takes an answer that has just come.
func (r *roundTrip) note(asked time.Time) {
	now := time.Now()
	took := min(now.Sub(asked), longestRoundTrip)
	r.mu.Lock()
	defer r.mu.Unlock()
	if took <= r.shortest || now.Sub(r.at) > roundTripLasts {
		r.shortest, r.at = took, now
	}
}

func (r *roundTrip) get() time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.shortest
}

// distance is the round trips to the nearest and the farthest of the nodes that answer.
type distance struct{ nearest, farthest time.Duration }

func (t *table) measureDistance() *distance {
	var d distance
	for _, e := range slices.Concat(t.endpoints[:]...) {
		if trip := e.session.Load().roundTrip.get(); trip > 0 && e.healthy() {
			d.nearest, d.farthest = min(cmp.Or(d.nearest, trip), trip), max(d.farthest, trip)
		}
	}
	return &d
}

// distance is zero until a node has answered.
func (c *Client) distance() distance {
	if d := c.router.distance.Load(); d != nil {
		return *d
	}
	return distance{}
}

// orFirstPage lengthens a wait that may include a new connection's first page.
func (d distance) orFirstPage(wait time.Duration) time.Duration {
	return max(wait, tripsToFirstPage*d.farthest)
}
