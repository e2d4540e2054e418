package peers

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// The line would take what is missing for a queue, and narrow its windows just when the node is busiest.
func TestALongTurnDoesNotShortenThePath(t *testing.T) {
	const trip = 35 * ms
	now := Time{Mono: lease.Instant(time.Hour), Awake: lease.Instant(time.Hour)}
	v := NewView(n1, settle, now)
	p := v.Peer(s1)
	pass := func(real, awake time.Duration) {
		now.Mono, now.Awake = now.Mono.Add(real), now.Awake.Add(awake)
		v.Observe(now, now.Mono)
	}
	probe := func(held, stall time.Duration) {
		pass(ms, ms)
		sent := v.Probe(p).SentAt
		pass(trip+held, trip+held-stall)
		v.HeardProbe(p, Probe{Echo: sent, Held: held})
	}
	probe(10*ms, 0)
	probe(40*ms, 50*ms)
	if got := p.bareTrip(); got != trip {
		t.Errorf("a round trip of %v reads as %v", trip, got)
	}
}
