package volume

import (
	"time"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
)

const (
	// DefaultBytes is the size of the entries at which a volume ends, unless a cluster chooses another.
	// Writing one takes memory for its keys, and mending one may take memory for its entries.
	DefaultBytes = 256 << 20
	// MinBytes and MaxBytes bound that choice.
	MinBytes, MaxBytes = 4 << 10, 4 << 30

	// DailyBytes is the least that is worth a file a day. A quieter shard's volume goes on for more days.
	DailyBytes = 1 << 20
)

// Cutter finds the next boundary of a log. A volume ends once its entries come to Limit bytes. It also ends,
// if it has DailyBytes, before a batch that was decided on another day (UTC) than the batch before.
//
// That depends on nothing but committed entries. So replicas agree on it with no message, and so does
// a backup, even for a log that was written before there were volumes.
type Cutter struct {
	Limit int64

	bytes  int64 // Since the last boundary.
	newest schema.Micros
}

// Pass counts a piece as Add would count each of its entries.
func (c *Cutter) Pass(piece Summary) { c.count(piece.Bytes, piece.Newest) }

// Add counts the next entry.
func (c *Cutter) Add(e shardlog.Entry) {
	c.count(int64(len(e.Data)), ledger.DecidedAt(e.Epoch, e.Batch()))
}

func (c *Cutter) count(bytes int64, newest schema.Micros) {
	if c.bytes += bytes; newest != 0 {
		c.newest = newest
	}
}

// Bytes returns the size of the entries since the last boundary.
func (c *Cutter) Bytes() int64 { return c.bytes }

// CutsBefore reports whether a boundary lies just before the next entry.
func (c *Cutter) CutsBefore(next shardlog.Entry) bool {
	if c.bytes < min(c.Limit, DailyBytes) {
		return false
	}
	at := ledger.DecidedAt(next.Epoch, next.Batch())
	anotherDay := at != 0 && c.newest != 0 && dayOf(at) != dayOf(c.newest)
	return c.bytes >= c.Limit || anotherDay
}

func dayOf(t schema.Micros) time.Duration { return t.SinceUnixEpoch().Truncate(24 * time.Hour) }
