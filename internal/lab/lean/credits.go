package lean

import (
	"math"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/api/admission"
	"github.com/kestrel-odds/homeward/internal/base/fifo"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// This file is all that a sender knows of the credits in docs/overload.md. It shares them out as the SDK does.

const (
	// firstGrant is what a stream may send before the node's first answer has told it.
	firstGrant = 4096
	// noGrant stands for the grant of a node whose answers name none.
	noGrant = math.MaxInt32
)

type credit = admission.Credit

// credits keeps one stream to what its node has granted. A write that finds none waits in a line, and has no alarm meanwhile.
type credits struct {
	grant
	account   *admission.Account
	roundEnds time.Duration
	// All the writes of one line would get a credit if the first did. So each shard has three: see join.
	lines   [][3]fifo.Queue[waiter]
	waiting int
}

type waiter struct {
	*pending
	since time.Duration
}

func newCredits(shards int) credits {
	return credits{grant: grant{allowance: firstGrant}, account: admission.NewAccount(shards), lines: make([][3]fifo.Queue[waiter], shards)}
}

// askForCredits ends a PlaceBetsRequest.
func askForCredits(message []byte) []byte { return appendNumber(message, 2, 1) }

// grant is what a PlaceBetsResponse says beside its answers.
type grant struct {
	allowance int
	silent    []uint32 // The shards for which the node hears no owner.
}

func (g *grant) take(f *fields) {
	switch f.key {
	case numberKey(2):
		g.allowance = int(uint32(f.number))
	case bytesKey(3):
		for list := (fields{rest: f.bytes}); len(list.rest) > 0; {
			g.silent = append(g.silent, uint32(list.varint()))
		}
	}
}

func (c *credits) update(told grant, now time.Duration) {
	if c.grant = told; c.allowance == 0 {
		c.allowance = noGrant
	}
	if now >= c.roundEnds {
		c.roundEnds = now + silence
		c.account.EndRound(c.allowance)
	}
	for _, shard := range c.silent {
		c.account.Park(int(shard) % len(c.lines))
	}
}

// take gives a hedge a credit only while half of them are free. A read needs none, but for a hedge:
// a node that is behind would otherwise be sent all of the other region's reads too, and never catch up.
func (c *credits) take(p *pending, hedging bool) (credit, bool) {
	if p.Op.Reads() && !hedging {
		return credit{}, true
	}
	if hedging && c.account.Held() >= c.allowance/2 {
		return credit{}, false
	}
	return c.account.Take(flowOf(p), c.allowance, slices.Contains(c.silent, uint32(p.shard)))
}

func flowOf(p *pending) admission.Flow {
	return admission.Flow{Market: uint16(xxh3.HashString(p.Market)), Shard: p.shard, Resolve: p.Op == history.Resolve}
}

func (c *credits) giveBack(held credit, final bool) { c.account.Return(held, final) }

// join puts a request at the end of its line: that of resolves, of heavy markets, or of the rest.
func (c *credits) join(p *pending, now time.Duration) {
	line := 0
	if flow := flowOf(p); flow.Resolve {
		line = 1
	} else if c.account.IsHeavy(flow.Market, c.allowance) {
		line = 2
	}
	p.hold()
	c.waiting++
	c.lines[p.shard][line].Push(waiter{p, now})
}

// serveLines has the lines take turns, until none can move.
func (st *stream) serveLines() {
	const perTurn = 16
	c := &st.credits
	for before := math.MaxInt; c.waiting > 0 && c.waiting < before; {
		before = c.waiting
		for shard := range c.lines {
			for i := range c.lines[shard] {
				line := &c.lines[shard][i]
				for n := 0; n < perTurn && line.Len() > 0 && st.serve(*line.At(0)); n++ {
					c.waiting--
					st.sender.requests.release(line.Pop().pending)
				}
			}
		}
	}
}

// serve reports whether a request has left its line. It waits for its region as long as
// it would for an answer. After that it may use credits that the other has to spare.
func (st *stream) serve(w waiter) bool {
	p, r := w.pending, st.conn.node.region
	switch {
	case !p.live:
		return true
	case st.streams.streamFor(p, r) != st: // The node is silent, or no longer the shard's entrance.
		st.sender.wake(p, 0)
		return true
	case st.send(p, false):
		return true
	case st.sender.now-w.since < silence:
		return false
	}
	across := st.streams.streamFor(p, r.other())
	return across != nil && across.send(p, true)
}

// dismiss has every request in the lines look for another stream.
func (c *credits) dismiss(s *Sender) {
	for shard := range c.lines {
		for i := range c.lines[shard] {
			for line := &c.lines[shard][i]; line.Len() > 0; c.waiting-- {
				w := line.Pop()
				if w.live {
					s.backOff(w.pending, 0)
				}
				s.requests.release(w.pending)
			}
		}
	}
}
