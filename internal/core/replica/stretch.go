package replica

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
)

// BehindEntries is about a second of a busy shard's log. That slack keeps a replica in use through a hiccup. But one that is
// coming back from far behind would be sent calls, and be waited for by its owner, while it still lacked that second.
// So there is hysteresis: it goes on counting as behind until it applies what is released within caughtUpIn.
//
// No safety rule depends on this. It only holds while an owner is heard, so it delays no election.

const (
	// caughtUpIn is short enough that a bet which waits so much longer is not hedged.
	caughtUpIn = 30 * time.Millisecond
	// longestStretch is how long a replica may try to get that close. A slow path or disk may never let it, and it is then as good as it gets.
	longestStretch = 2 * time.Second
)

// lastStretch is the end of a catch-up. Its instants are of Time.Awake.
type lastStretch struct {
	on      bool
	beganAt lease.Instant // When the replica was last far behind, or not vouched for.
	aim     stamp         // What was released at some moment, until that is applied.
}

// watchStretch is called each time that the ledger has had the chance to apply.
func (r *release) watchStretch(hearsOwner bool, now lease.Instant) {
	s := &r.stretch
	switch {
	case r.ledger == nil || !hearsOwner:
		*s = lastStretch{}
	case r.farBehind() || !r.trust.vouched():
		*s = lastStretch{on: true, beganAt: now, aim: stamp{r.released, now}}
	case !s.on:
	case now.Since(s.beganAt) >= longestStretch:
		s.on = false
	case r.applied() < s.aim.index:
	case r.applied() >= r.released || now.Since(s.aim.at) <= caughtUpIn:
		s.on = false
	default:
		s.aim = stamp{r.released, now}
	}
}
