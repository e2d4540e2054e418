package host

import (
	"slices"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/api/admission"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/credit"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// credits stands in front of the inbox. A write that finds no credit is refused on the goroutine
// that brought it, so it waits in no queue, and costs the node's turns nothing.
type credits struct {
	config *node.Config

	mu   sync.Mutex
	pool *credit.Pool
}

// refusal is a call that found no credit.
type refusal struct {
	call.Ticket
	why *call.Answer
}

var noPlace = &call.Answer{
	Code:       call.Overloaded,
	Detail:     "this token has too many changes of this kind unanswered at this node: send it again",
	RetryAfter: 200 * time.Millisecond,
}

// admit answers the calls that it refuses. It returns the rest in the same slice, each with its loan.
func (c *credits) admit(calls []call.Call) []call.Call {
	admitted, refused := c.lend(calls)
	for _, r := range refused {
		r.Caller.Answer(r.Tag, r.why)
	}
	return admitted
}

func (c *credits) lend(calls []call.Call) (admitted []call.Call, refused []refusal) {
	c.mu.Lock()
	defer c.mu.Unlock()
	var why *call.Answer
	for i := range calls {
		call, ok := &calls[i], true
		if need, needed := c.config.NeedOf(&call.Request); needed {
			flow := c.pool.Offer(need)
			if call.Loan, ok = c.pool.Lend(call.Token, flow); !ok {
				why = c.whyNot(call.Token, flow, why)
			}
		} else if call.Request.Op.Writes() {
			flow := c.config.FlowOf(&call.Request)
			if call.Loan, ok = c.pool.LendPlace(call.Token, shard.KindOfChange(&call.Request), flow); !ok && c.pool.Silent(flow) {
				why = c.whyNot(call.Token, flow, why)
			} else if !ok {
				why = noPlace
			}
		}
		if !ok {
			refused = append(slices.Grow(refused, len(calls)-i), refusal{call.Ticket, why})
		} else if len(refused) > 0 {
			calls[i-len(refused)] = *call
		}
	}
	return calls[:len(calls)-len(refused)], refused
}

// whyNot returns the last refusal's answer again, if that will do. Without an owner the load
// is not the cause, and to report an overload would send an operator looking for capacity.
func (c *credits) whyNot(token uint16, flow admission.Flow, last *call.Answer) *call.Answer {
	code, detail, wait := call.Unavailable, shard.WhyNoMoreCanWait, c.pool.Pushback()
	if !c.pool.Silent(flow) {
		code, detail, wait = call.Overloaded, "this node has no credit left for this market or token: send it again", c.pool.TurnAway(token)
	}
	if last != nil && last.Code == code && last.RetryAfter == wait {
		return last
	}
	return &call.Answer{Code: code, Detail: detail, RetryAfter: wait}
}

// settle takes in a turn's effects. It comes before the replies go out, so that a client which has its answer finds the credit free.
func (c *credits) settle(e *node.Effects, now shard.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pool.Tick(time.Duration(now.Mono))
	for i := range e.Replies {
		c.pool.Repay(e.Replies[i].Loan, !e.Replies[i].Answer.Code.Undecided())
	}
	if e.Status == nil {
		return
	}
	var silent []uint32
	for slot := range e.Status.Routes {
		if e.Status.Routes[slot].Owner == 0 {
			silent = append(silent, uint32(slot))
		}
	}
	c.pool.SetSilent(silent)
	c.pool.SetPath(e.Status.Path)
}

// Statement says how a token stands for credits.
func (h *Host) Statement(token uint16) credit.Statement {
	h.credits.mu.Lock()
	defer h.credits.mu.Unlock()
	return h.credits.pool.Statement(token)
}

// Credits says how the node stands for them.
func (h *Host) Credits() credit.Usage {
	h.credits.mu.Lock()
	defer h.credits.mu.Unlock()
	return h.credits.pool.Usage()
}
