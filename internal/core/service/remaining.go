package service

import (
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// answerRemaining is proceed for a GetRemaining. That is an owner's read, since what is left of a bet can change.
func (c *calls) answerRemaining(q *queued, f *finding) {
	if f.presence == ledger.Absent {
		c.reply(q.Ticket, noRecordYet)
		return
	}
	if f.presence == ledger.Present {
		if remaining, ok := c.ledger.Remaining(&f.record); ok {
			c.answerRead(q, schema.View{Position: f.record.Position, Records: []schema.Record{f.record}, Remaining: remaining}, nil)
			return
		}
	}
	c.lookUp(q)
}

var noRecordYet = call.Answer{Code: call.NotFound, Detail: "no record has this key yet; to make that final, resolve it"}
