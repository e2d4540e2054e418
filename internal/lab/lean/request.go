package lean

import (
	"math/rand/v2"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// Request is what a sender needs to send a request, and to make its entry. Most fields are those of a history.Entry.
type Request struct {
	history.Key
	Bet           history.Bet
	Details       history.Packed
	MarketVersion uint64
	NotAfter      int64
	Due           time.Duration
	Row           uint32
	Op            history.Op
	Via           history.Sites
	Retry         bool

	Call client.Request // The same request, for a way that makes calls.
	Note any            // Comes back with each of its entries.
}

// pending is a request in a sender's care. It has a leg in each region, and a leg carries at most one attempt.
// So a slow shard gets at most two copies of it, however long it holds them.
type pending struct {
	Request
	legs     [2]leg
	sent     time.Duration // When its first attempt left.
	alarm    tick          // Zero if it has none.
	attempts uint32
	// holders counts the attempts and the lines that point here. An attempt goes on
	// after the request has ended, so the place is not used again while any is left.
	holders      uint32
	shard        uint16 // Only streams need it.
	failures     uint8
	next         region // The leg to try first.
	resend, live bool   // Its next attempt follows an error; it has no entry yet.
}

type leg struct {
	node    *node // Nil if the leg is free.
	attempt uint32
	since   time.Duration
}

func (p *pending) idle() bool { return p.legs[north].node == nil && p.legs[south].node == nil }

// attempt is one sending of a request to one node. It must end in one call of answered or failed.
type attempt struct {
	*pending
	region region
	number uint32
}

// requests keeps the places of requests that have ended for later ones, so that a request allocates nothing.
type requests struct {
	blocks [][]pending
	free   []*pending
	open   int
}

func (rs *requests) add(r *Request) *pending {
	const blockLength = 256
	if len(rs.free) == 0 {
		block := make([]pending, blockLength)
		rs.blocks = append(rs.blocks, block)
		for i := range block {
			rs.free = append(rs.free, &block[i])
		}
	}
	p := rs.free[len(rs.free)-1]
	rs.free = rs.free[:len(rs.free)-1]
	*p = pending{Request: *r, next: regionOf(r.Via), live: true, holders: 1} // It holds itself until it ends.
	rs.open++
	return p
}

func (rs *requests) release(p *pending) {
	if p.holders--; p.holders == 0 {
		rs.free = append(rs.free, p)
	}
}

// attempt takes the request's leg in a node's region.
func (s *Sender) attempt(p *pending, n *node) attempt {
	if p.attempts == 0 {
		p.sent = s.now
	}
	p.attempts++
	p.holders++
	p.legs[n.region] = leg{node: n, attempt: p.attempts, since: s.now}
	p.next, p.resend = n.region.other(), false
	return attempt{p, n.region, p.attempts}
}

// freeLeg reports whether the leg still carried this attempt.
func (a attempt) freeLeg() bool {
	carried := a.legs[a.region].attempt == a.number
	if carried {
		a.legs[a.region] = leg{}
	}
	return carried
}

// entryOf begins a request's entry, as of now. It is good until the next.
func (s *Sender) entryOf(p *pending) *history.Entry {
	e := &s.entry
	*e = history.Entry{}
	e.Op, e.Key, e.Bet, e.Details, e.MarketVersion, e.NotAfter = p.Op, p.Key, p.Bet, p.Details, p.MarketVersion, p.NotAfter
	e.Row, e.Via, e.Retry, e.Echo = p.Row, p.Via, p.Retry, !p.live
	e.Due, e.Sent, e.Answered = p.Due, p.sent+s.shift, s.now+s.shift
	if p.attempts == 0 {
		e.Sent = e.Answered // It never found a node, so it was in doubt for no time.
	}
	return e
}

// answered ends an attempt with its final answer.
func (s *Sender) answered(a attempt, e *history.Entry) {
	a.freeLeg()
	e.From = a.region.site()
	s.enter(a.pending, e)
	s.requests.release(a.pending)
}

func (s *Sender) enter(p *pending, e *history.Entry) {
	s.options.Ended(e, p.Note)
	if p.live {
		p.live, p.alarm = false, 0
		s.requests.open--
		s.requests.release(p)
	}
}

// finalErrors holds the codes that record nothing. Any other leaves a request undecided.
var finalErrors = map[connect.Code]history.Result{
	connect.CodeAlreadyExists:    history.AlreadyExists,
	connect.CodeInvalidArgument:  history.Refused,
	connect.CodeUnauthenticated:  history.Refused,
	connect.CodePermissionDenied: history.Refused,
	connect.CodeNotFound:         history.NotFound,
}

// refused ends an attempt with an error that the node sent.
func (s *Sender) refused(a attempt, code connect.Code, wait time.Duration) {
	result, final := finalErrors[code]
	denied := code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied
	switch {
	case !final:
		s.failed(a, wait)
	case denied && a.attempts > 1: // Another attempt may have been accepted.
		s.giveUp(a.pending)
		s.failed(a, wait)
	default:
		e := s.entryOf(a.pending)
		e.Result = result
		s.answered(a, e)
	}
}

// failed ends an attempt that leaves its request undecided. The next waits at least as long as the node has asked.
func (s *Sender) failed(a attempt, asked time.Duration) {
	switch p := a.pending; {
	case !a.freeLeg() || !p.live:
	case !s.options.NoResend:
		p.next, p.resend = a.region.other(), true
		s.backOff(p, asked)
	case p.idle():
		s.giveUp(p)
	default:
		p.alarm = 0 // The attempt in the other region may yet be answered.
	}
	s.requests.release(a.pending)
}

// backOff waits for a random time whose range doubles with each failure, up to a bound.
func (s *Sender) backOff(p *pending, asked time.Duration) {
	const (
		leastForCalls, leastForStreams = 20 * time.Millisecond, 10 * time.Millisecond
		doublings                      = 5
		maxAsked                       = 5 * time.Second
	)
	asked = min(max(asked, 0), maxAsked)
	random := func(least time.Duration) time.Duration {
		limit := least << p.failures
		p.failures = min(p.failures+1, doublings)
		return limit/2 + rand.N(limit/2)
	}
	if s.options.Way.Streams() { // The SDK adds its own wait to the node's.
		s.wake(p, asked+random(leastForStreams))
	} else {
		s.wake(p, max(asked, random(leastForCalls)))
	}
}

// wake has a request advance after a wait, and replaces any earlier alarm.
func (s *Sender) wake(p *pending, after time.Duration) { s.alarms.set(p, s.now+after) }

func (s *Sender) giveUp(p *pending) {
	if p.live {
		e := s.entryOf(p)
		e.Shed = s.options.NoResend && s.now < s.deadline
		s.enter(p, e)
	}
}

func (s *Sender) giveUpAll() {
	for _, block := range s.requests.blocks {
		for i := 0; i < len(block) && s.requests.open > 0; i++ {
			s.giveUp(&block[i])
		}
	}
}
