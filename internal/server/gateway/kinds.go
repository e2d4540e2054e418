package gateway

import (
	"fmt"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// kindGuard keeps cancels, releases, payouts and reversals from a reader of pages that did not set allKinds. Each has
// an account and an outcome, so such a reader would take it for a bet. Leaving them out would leave gaps in
// the positions, and an escrow that does not add up.
//
// It wraps the backend so that it covers every way in which a read can arrive. For the same reason it holds back what is too new.
type kindGuard struct{ Backend }

// Submit implements Backend.
func (g kindGuard) Submit(calls []call.Call) {
	calls = withoutTooNew(g.Backend, calls)
	for i := range calls {
		if c := &calls[i]; c.Request.BetsOnly {
			c.Caller = betsOnly{c.Caller}
		}
	}
	g.Backend.Submit(calls)
}

type betsOnly struct{ call.Caller }

// Answer implements call.Caller.
func (c betsOnly) Answer(tag uint64, a *call.Answer) {
	if a.Code == call.OK {
		for i := range a.Reading.Records {
			if r := &a.Reading.Records[i]; r.Kind() > schema.KindChange {
				c.Caller.Answer(tag, &call.Answer{Code: call.OtherKind, Detail: fmt.Sprintf(
					"the record at position %d is a cancel, a release, a payout or a reversal: look at each record's kind, and set allKinds", r.Position)})
				return
			}
		}
	}
	c.Caller.Answer(tag, a)
}
