package shard

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

const (
	// maxHeld bounds the calls that one replica holds. Resolves have urgentRoom more, and
	// changes of status have changeRoom on top of that.
	maxHeld    = 128 << 10
	urgentRoom = 32 << 10
	changeRoom = 4 << 10
	// maxUrgentQueue is how many urgent calls may be queued before resolves are refused. Any
	// bettor can send those, and a flood must not fill the replica or delay a suspension for long.
	maxUrgentQueue = 16 << 10
	// minWindow is how many bets a congested replica may always hold.
	minWindow = 64
)

// limiter is a replica's admission control. Every call passes it once, as it enters the
// queue, whether it comes from a client, from another node or from another replica.
//
// The bottleneck may be the owner's CPU, a disk or a link, and a replica need not know which.
// If bets wait longer than congestedAfter although the owner is alive, the replica is
// congested. It then holds only as many calls as it finished in the last congestedAfter: at
// 40,000 a second, that is 10,000. This keeps the bottleneck busy and the wait short. A silent
// owner does not count as congestion, so calls wait out a failover.
type limiter struct {
	finished  int // Writes that were finished since countedAt.
	countedAt lease.Instant
	window    int // Writes that were finished in the period before that.
	congested bool
	needed    bool // Since countedAt, a call was late or the limit was nearly reached.
}

// admits is the one admission rule. held is how many calls the replica has, urgent how many
// urgent ones are queued, and queueDelay how long the oldest ordinary one has waited.
func (l *limiter) admits(op ledger.Op, held, urgent int, queueDelay time.Duration) bool {
	switch {
	case op == ledger.SetStatus:
		return held < maxHeld+urgentRoom+changeRoom
	case op == ledger.Resolve:
		return held < maxHeld+urgentRoom && urgent < maxUrgentQueue
	case queueDelay > maxQueueDelay:
		return false
	case op == ledger.Place && l.congested:
		room := min(max(l.window, l.finished, minWindow), maxHeld)
		l.needed = l.needed || held >= room*7/8
		return held < room
	}
	return held < maxHeld
}

// judge updates the congestion state on every tick. late says whether the oldest bet is
// overdue.
func (l *limiter) judge(now lease.Instant, late bool) {
	if now.Since(l.countedAt) >= congestedAfter {
		// The limit lifts only after a whole period in which it was not needed, or the
		// queue would swing from empty to huge.
		l.congested, l.needed = l.congested && l.needed, false
		l.window, l.finished, l.countedAt = l.finished, 0, now
	}
	l.congested, l.needed = l.congested || late, l.needed || late
}
