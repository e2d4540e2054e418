package ledger

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// CreditRequest returns the Credit for a release, a payout or a reversal in a shard's log.
func (t *Transfer) CreditRequest(from topology.ShardID) schema.Request {
	return schema.Request{
		Op: schema.Credit, Key: t.Mirror(), Amount: t.Amount,
		BetRequestID: t.BetRequestID, ReleaseTerms: t.ReleaseTerms, AllLeft: t.AllLeft,
		Heard: t.Verdict(schema.Stamp{Shard: from, Epoch: t.Epoch, Serial: t.Serial}),
	}
}
