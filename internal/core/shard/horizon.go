package shard

import "github.com/kestrel-odds/homeward/internal/core/lease"

// horizon returns the last entry that others may read straight from the disk.
// Entries up to it are synced and released, so no write will touch them, and they
// are the same on every replica. One that is not vouched for has no horizon: its
// disk may hold entries that a recovery has given up.
func (s *Shard) horizon() Point {
	if s.ledger == nil || s.trust != lease.Vouched {
		return Point{}
	}
	return s.log.point(min(s.applied(), s.released))
}

// Batch returns the entry's records, in the ledger's format, if it has any.
func (e Entry) Batch() []byte { return batchOf(e.Data) }
