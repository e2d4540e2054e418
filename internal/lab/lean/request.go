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

	Call client.Request // The same request, for a way that makes calls. A bet needs none.
	Note any            // Comes back with each of its entries.
}

func (r *Request) call() client.Request {
	if r.Op != history.Place {
		return r.Call
	}
	bet := client.Bet{
		Market: r.Market, Account: r.Account, RequestID: r.RequestID, MarketVersion: r.MarketVersion,
		Selection: r.Bet.Selection, Side: client.Side(r.Bet.Side), Price: r.Bet.Price, Stake: r.Bet.Stake,
	}
	if r.NotAfter != 0 {
		bet.NotAfter = time.UnixMicro(r.NotAfter)
	}
	return bet
}

// pending is a request in a sender's care. It has a leg in each region, and a leg carries at most one attempt.
// So a slow shard gets at most two copies of it, however long it holds them.
type pending struct {
	Request
	block        *block
	legs         [2]leg
	sent         time.Duration // When its first attempt left.
	alarm        tick          // Zero if it has none.
	attempts     uint32
	shard        uint16 // Only streams need it.
	failures     uint8
	next         region // The leg to try first.
	resend, live bool   // Its next attempt follows an error; it has no entry yet.
}

type leg struct {
	node    *node // Nil if the leg is free.
	attempt uint32
}

func (p *pending) idle() bool { return p.legs[north].node == nil && p.legs[south].node == nil }

// attempt is one sending of a request to one node. It must end in one call of answered or failed.
type attempt struct {
	*pending
	region region
	number uint32
}

// requests gives out the places of one block after another, and uses a block again once nothing points into it.
// So a request allocates nothing, and lies next to the one before, where the processor expects it.
type requests struct {
	all, free []*block
	filling   *block
	open      int
}

// blockLength is small, since one slow request keeps a whole block.
const blockLength = 32

type block struct {
	// holders counts the block's open requests, the places that it has yet to give out, and the attempts
	// and lines that point into it. An attempt goes on after its request has ended, for the sake of its echo.
	holders int
	used    int
	places  [blockLength]pending
}

func (rs *requests) add(r *Request) *pending {
	if rs.filling == nil || rs.filling.used == blockLength {
		if last := len(rs.free) - 1; last >= 0 {
			rs.filling, rs.free = rs.free[last], rs.free[:last]
		} else {
			rs.filling = new(block)
			rs.all = append(rs.all, rs.filling)
		}
		rs.filling.used, rs.filling.holders = 0, blockLength
	}
	p := &rs.filling.places[rs.filling.used]
	rs.filling.used++
	*p = pending{Request: *r, block: rs.filling, next: regionOf(r.Via), live: true}
	rs.open++
	return p
}

func (p *pending) hold() { p.block.holders++ }

func (rs *requests) release(p *pending) {
	if p.block.holders--; p.block.holders == 0 {
		rs.free = append(rs.free, p.block)
	}
}

// attempt takes the request's leg in a node's region.
func (s *Sender) attempt(p *pending, n *node) attempt {
	if p.attempts == 0 {
		p.sent = s.now
	}
	p.attempts++
	p.hold()
	p.legs[n.region] = leg{node: n, attempt: p.attempts}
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
	for i := 0; i < len(s.requests.all) && s.requests.open > 0; i++ {
		for j := range blockLength {
			s.giveUp(&s.requests.all[i].places[j])
		}
	}
}
