package export

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/kestrel-odds/homeward/client"
)

// Halts go into a table or a file of their own, so that no reader takes one for a record.

func copyHalts(ctx context.Context, tx pgx.Tx, halts []*client.HaltRecord) error {
	if len(halts) == 0 {
		return nil
	}
	columns := []string{"halt", "shard", "resume", "epoch", "decided_at", "asked_by", "leap"}
	_, err := tx.CopyFrom(ctx, pgx.Identifier{"halts"}, columns, pgx.CopyFromSlice(len(halts), func(i int) ([]any, error) {
		h := halts[i]
		return []any{h.Halt, h.Shard, h.Resume, int64(h.Epoch), h.DecidedAt.AsTime(), unlessZero(h.AskedBy), int64(h.Leap)}, nil
	}))
	return err
}

// haltLines returns a line of JSON for each halt, whatever the format of the records.
func haltLines(halts []*client.HaltRecord) ([]byte, error) {
	for _, h := range halts {
		h.AfterRecords = 0 // It counts from the start of a message, which no export shows.
	}
	return linesOf(JSON, halts, false, nil, 0, nil, 0)
}
