package generation

import (
	"crypto/sha256"

	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

// Flanks has the sums of the nearest batches before and after a hole, or zero where there is none from before the chain.
// A backup of that time has only batches, with no index. Those that it has between these two are the hole's.
type Flanks struct{ Before, After shardlog.Hash }

// SumOfBatch is as in Flanks. No two batches are the same, since each has its records' positions.
func SumOfBatch(batch []byte) shardlog.Hash { return sha256.Sum256(batch) }

// FindFlanks answers Flank, for a log that ends at an entry.
func FindFlanks(req Request, end uint64, read func(index uint64) (shardlog.Entry, error)) (f Flanks, _ error) {
	for index := max(req.First, 1) - 1; index > 0 && !f.Before.Known(); index-- {
		e, err := read(index)
		if err != nil {
			return f, err
		} else if len(e.Batch()) > 0 {
			f.Before = SumOfBatch(e.Batch())
		}
	}
	for index := req.Last + 1; index <= end && !f.After.Known(); index++ {
		e, err := read(index)
		if err != nil || e.Chained() {
			return f, err
		} else if len(e.Batch()) > 0 {
			f.After = SumOfBatch(e.Batch())
		}
	}
	return f, nil
}
