package ledgertest

import (
	"cmp"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// Pack packs a record that a test has made up. It first fills in the terms that no stored record of its kind
// is without, so that the test need only give those that it cares about.
func Pack(rec schema.Record) ledger.Packed {
	rec.Bet = cmp.Or(rec.Bet, schema.Bet{Selection: 1, Side: schema.Back, Price: 200, Stake: 1})
	rec.BetRequestID = cmp.Or(rec.BetRequestID, "some-bet")
	rec.Status = cmp.Or(rec.Status, schema.Open)
	rec.Op = cmp.Or(rec.Op, schema.Resolve)
	packed := ledger.Pack(&rec) // It leaves out what the kind does not have.
	packed.Unpack()             // If no ledger could hold the record, panic where the test made it.
	return packed
}
