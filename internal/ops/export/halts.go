package export

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/jackc/pgx/v5"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/codec"
	"github.com/kestrel-odds/homeward/internal/storage/durable"
	"github.com/kestrel-odds/homeward/internal/storage/files"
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

func (f *file) haltsPath() string { return f.path + ".halts" }

// addHalts returns the new length of the file of halts, which has a line of JSON for each. It is small, so it is
// replaced whole. What follows the bookmark's part is from a write that never finished, and comes again.
func (f *file) addHalts(halts []*client.HaltRecord) (length int, err error) {
	kept := f.bookmark.HaltBytes
	if len(halts) == 0 {
		return kept, nil
	}
	text, err := os.ReadFile(f.haltsPath())
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return 0, err
	}
	if len(text) < kept {
		return 0, fmt.Errorf("%s is missing, or shorter than the last export left it: put it back", f.haltsPath())
	}
	text = text[:kept]
	for _, h := range halts {
		h.AfterRecords = 0 // It counts from the start of a message, which no export shows.
		line, err := codec.AppendJSON(nil, h)
		if err != nil {
			return 0, err
		}
		text = append(append(text, bytes.ReplaceAll(line, []byte(" "), nil)...), '\n') // See Format.lines.
	}
	return len(text), durable.Replace(files.OS, f.haltsPath(), f.haltsPath()+".tmp", text)
}
