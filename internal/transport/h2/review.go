package h2

import (
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
)

// timers is guarded by the connection's mu. One timer serves the connection and all of its calls, so a call sets none.
type timers struct {
	reviewer *time.Timer
	reviewAt time.Time

	heardAt    time.Time // When the last frame arrived.
	usedAt     time.Time // When the last stream closed, or else when the connection began.
	pingedAt   time.Time // When we last pinged the client,
	pingedUsAt time.Time // and it us.
	doneAt     time.Time // When lingering began.

	longestPause atomic.Int64 // A time.Duration, from AllowPauses. The writer reads it without mu.
}

// orPause returns a time limit, or the pause that the client is allowed if that is longer.
func (t *timers) orPause(limit time.Duration) time.Duration {
	return max(limit, time.Duration(t.longestPause.Load()))
}

// settingsWithin is how long after its preface a client must send its settings. It has nothing to wait for.
const settingsWithin = 2 * time.Second

// reviewCallsEvery is how long a call's body may take before the Handler gets it, and with it the rest of ReadTimeout.
func (l *Limits) reviewCallsEvery() time.Duration { return min(l.ReadTimeout, l.SendTimeout) / 4 }

func (c *conn) startTimers() {
	now, wait := time.Now(), min(settingsWithin, c.limits.PingAfter, c.limits.IdleTimeout)
	c.heardAt, c.usedAt, c.reviewAt = now, now, now.Add(wait)
	c.reviewer = time.AfterFunc(wait, func() {
		if !c.review() {
			c.close()
		}
	})
}

func (c *conn) reviewBy(at time.Time) {
	if at.Before(c.reviewAt) {
		c.reviewAt = at
		c.reviewer.Reset(time.Until(at))
	}
}

// review acts on each time limit that has passed, and reports whether the connection lives on.
func (c *conn) review() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	l, now := c.limits, time.Now()
	neverBegan := !c.sawSettings && now.Sub(c.usedAt) >= settingsWithin
	if c.closed || neverBegan || c.hasLingered(now) {
		return false
	}
	if c.reviewAt = c.reviewSilence(now); !now.Before(c.reviewAt) {
		return false
	}
	c.reviewer.Reset(c.reviewAt.Sub(now))

	switch idleAt := c.usedAt.Add(l.IdleTimeout); {
	case c.lingering:
		c.reviewBy(now.Add(lingerFor))
	case len(c.streams) > 0:
		c.reviewBy(now.Add(l.IdleTimeout))
	case now.Before(idleAt):
		c.reviewBy(idleAt)
	default:
		c.goAway(http2.ErrCodeNo)
	}

	if c.calls > 0 {
		c.reviewCalls(now)
		c.reviewBy(now.Add(l.reviewCallsEvery()))
	}
	return true
}

// reviewSilence finds the clients that vanished without closing their streams, and returns how long this one may stay silent.
// Silence alone proves nothing, since it may be this process that was frozen. So there is always a ping first.
func (c *conn) reviewSilence(now time.Time) (until time.Time) {
	pingAt := c.heardAt.Add(c.limits.PingAfter)
	if now.Before(pingAt) {
		return pingAt
	}
	if c.pingedAt.Before(pingAt) {
		c.pingedAt = now
		c.sent(c.framer.WritePing(false, [8]byte{}))
	}
	return c.pingedAt.Add(c.orPause(c.limits.PingAfter / 2))
}

// hasLingered gives the last frames as long to leave as any others have.
func (c *conn) hasLingered(now time.Time) bool {
	limit := lingerFor
	if c.backlog() > 0 || c.writing.Load() {
		limit += c.limits.SendTimeout
	}
	return c.lingering && now.Sub(c.doneAt) >= limit
}

func (c *conn) reviewCalls(now time.Time) {
	for _, st := range c.streams {
		switch waited := now.Sub(st.since); {
		case st.call == nil:
		case st.phase == arriving && waited >= c.limits.reviewCallsEvery():
			st.startHandler()
		case st.phase == answering && waited >= c.limits.SendTimeout:
			c.reset(st.id, http2.ErrCodeInternal, os.ErrDeadlineExceeded)
		}
	}
}
