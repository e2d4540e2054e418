package ledger

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// CreditRequest returns the Credit for a release, a payout or a reversal in a shard's log.
func (t *Transfer) CreditRequest(from topology.ShardID) schema.Request {
	rec := t.Record()
	return schema.Request{
		Op: schema.Credit, Key: t.Mirror(), Amount: t.Amount,
		BetRequestID: rec.BetRequestID, ReleaseTerms: rec.ReleaseTerms, AllLeft: rec.AllLeft,
		Heard: t.verdictOf(&rec, from),
	}
}
