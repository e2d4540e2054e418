package service

import (
	"strings"

	"github.com/kestrel-odds/homeward/internal/base/fifo"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// maxParkedPerAccount keeps one account from taking every place, and bounds the cost of looking through its requests.
const maxParkedPerAccount = 4 << 10

// parked holds, at an owner, the requests whose answers turn on their accounts' open debits.
// Any of those may yet be refunded, so it is too soon to decide. See Draft.MustWait.
//
// A request that the account can pay for never waits behind these. If it did, one debit that is open
// on a stopped shard would slow the account's bets on every other. The price is that a parked request
// can expire, undecided, if the money that it needs is held for one rejected bet after another.
type parked struct {
	lines   map[string]*line // By account.
	stirred []*line
	due     fifo.Queue[parkedUntil]
	count   int
}

// line is one account's requests, oldest first. Their calls wait where they came in.
type line struct {
	account  string
	requests []queued
	stirred  bool // One of them may be able to leave.
}

type parkedUntil struct {
	line *line
	at   lease.Instant
}

func (p *parked) add(c *calls, req *schema.Request, from topology.NodeID) {
	q, l := queued{Call: call.Call{Request: *req}, since: c.now, from: from}, p.lines[req.Account]
	if p.count >= maxHeld || l != nil && len(l.requests) >= maxParkedPerAccount {
		c.refuse(&q, call.Overloaded, "too many requests are waiting for their accounts' earlier bets to be decided")
		return
	}
	if l == nil {
		if l = (&line{account: strings.Clone(req.Account)}); p.lines == nil {
			p.lines = map[string]*line{}
		}
		p.lines[l.account] = l
	}
	l.requests = append(l.requests, q)
	p.due.Push(parkedUntil{l, c.now.Add(parkFor)})
	p.count++
	setAside(c, &q)
}

// stir is told of each account that may have gained money, or lost a debit or the right to spend.
func (p *parked) stir(account string) { p.stirLine(p.lines[account]) }

func (p *parked) stirLine(l *line) {
	if l != nil && !l.stirred && len(l.requests) > 0 {
		l.stirred, p.stirred = true, append(p.stirred, l)
	}
}

// resume lets go of the requests that can now be decided, or have waited too long. The replica must be deciding.
func (p *parked) resume(c *calls) {
	for p.due.Len() > 0 && p.due.At(0).at <= c.now {
		p.stirLine(p.due.Pop().line)
	}
	stirred := p.stirred
	p.stirred = nil
	for _, l := range stirred {
		leaving := p.sift(c, l)
		for i := range leaving {
			// It starts again as a new request would. Its key may have been decided meanwhile, or its token revoked.
			c.start(&leaving[i])
		}
	}
}

// sift refuses the requests of a line that have expired, and takes out those that need wait no longer.
func (p *parked) sift(c *calls, l *line) (leaving []queued) {
	staying := l.requests[:0]
	for i := range l.requests {
		switch q := &l.requests[i]; {
		case !c.host.mustWait(&q.Request):
			leaving = append(leaving, *q)
		case c.now.Since(q.since) >= parkFor:
			c.refuse(q, call.Unavailable, "the answer turns on whether some of the account's earlier bets are refunded, and those are still undecided")
		default:
			staying = append(staying, *q)
		}
	}
	p.count -= len(l.requests) - len(staying)
	clear(l.requests[len(staying):])
	if l.requests, l.stirred = staying, false; len(staying) == 0 {
		l.requests = nil
		delete(p.lines, l.account)
	}
	return leaving
}
