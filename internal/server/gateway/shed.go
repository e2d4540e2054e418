package gateway

import (
	"math/bits"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/transport/h2"
)

// To read a single call and write its answer is half the work of deciding it. So at twice its capacity a node cannot
// even refuse calls as fast as they come. They queue in its sockets, where credits do not reach, until all are late.
// A connection that has fallen behind therefore refuses bets unread, for a fraction of the work, until it has caught up.
//
// As in CoDel, a queue must stand for long before anything is shed, since a burst clears by itself. After that it is kept short.
const (
	standingFor, standingBytes = 400 * time.Millisecond, 256 << 10
	shortQueue                 = 20 * time.Millisecond
	// A token's spell of shedding is over once none of its bets has been shed for spellGap.
	spellGap = time.Second
	// shedPerRequest is how many bets that are shed count as one request, for the quota.
	shedPerRequest = 4
)

// socketQueue is what a connection's reader can tell of the bytes that wait for it. Only that reader uses it.
type socketQueue struct {
	since time.Time // When a read first left bytes behind. Zero if the last emptied the socket.
	bytes int       // Read since then.
	shed  int
}

func (q *socketQueue) noteRead(n, room int) {
	if n < room {
		q.since, q.bytes = time.Time{}, 0
	} else if q.bytes += n; q.since.IsZero() {
		q.since = time.Now()
	}
}

// spell is the time in which one token's bets have been shed, in Unix nanoseconds.
type spell struct{ began, lasted atomic.Int64 }

// sheds reports whether a bet that has come through a queue is to be refused unread, and for how long it should stay away.
func (s *spell) sheds(q *socketQueue, now time.Time) (pushback time.Duration, shed bool) {
	if q.since.IsZero() || now.Sub(q.since) < shortQueue {
		return 0, false
	}
	if underWay := now.Sub(time.Unix(0, s.lasted.Load())).Abs() < spellGap; !underWay {
		if now.Sub(q.since) < standingFor || q.bytes < standingBytes {
			return 0, false
		}
		s.began.Store(now.UnixNano())
	}
	s.lasted.Store(now.UnixNano())
	// The longer it lasts, the more clients have a bet to send again. The pushback doubles, up to 3.2 s.
	halves := now.Sub(time.Unix(0, s.began.Load())).Abs() / (time.Second / 2)
	return defaultRetryAfter << min(bits.Len(uint(halves)), 5), true
}

// shedCall is a bet that is refused unread. It is charged as any other, since its client may leave the refusal unread too.
type shedCall struct {
	server   *Server
	account  *account
	cost     int64
	format   *format
	reply    h2.Reply
	pushback time.Duration
}

// shed returns nil unless a token's bet is to be refused unread.
func (s session) shed(a *account, plain *plainCall, reply h2.Reply, now time.Time) h2.Call {
	pushback, shed := a.shedding.sheds(&s.queue, now)
	if !shed || !a.memory.take(plain.cost(), forRequests) {
		return nil
	}
	if s.queue.shed++; s.queue.shed%shedPerRequest != 0 {
		a.quota.used.Add(-1)
	}
	return &shedCall{server: s.server, account: a, cost: plain.cost(), format: plain.format, reply: reply, pushback: pushback}
}

// Start implements h2.Call.
func (c *shedCall) Start([]byte) bool {
	c.reply.Ready()
	return true
}

// Respond implements h2.Call.
func (c *shedCall) Respond(r *h2.Response) {
	why := undecided(connect.CodeResourceExhausted, "bets are arriving faster than this node can read them: send it again", c.pushback)
	_ = c.format.writeRefusal(r, c.server.errors, why) // That error is the refusal itself.
	c.server.metrics.requestsOf(schema.Place, why.code).Inc()
}

// End implements h2.Call.
func (c *shedCall) End(error) { c.account.memory.release(c.cost) }
