package shard

import (
	"github.com/kestrel-odds/homeward/internal/base/invariant"
)

// Books is a replica's ledger as its node sees it.
type Books struct {
	*release // Its ledger is nil at the witness, and during a rebuild.
	saver    *saver
}

// Books returns the replica's.
func (s *Shard) Books() Books { return Books{s.release, s.saver} }

// LiveMarkets counts the markets that are open or suspended. A witness knows of none.
func (b Books) LiveMarkets() int {
	if b.ledger == nil {
		return 0
	}
	return b.ledger.LiveMarkets()
}

// CheckpointPast is for an entry that has rotted, and may have no copy anywhere. A restart must not have to replay it.
func (b Books) CheckpointPast(entry uint64) {
	if b.ledger != nil && !b.saver.exhausted {
		invariant.Must(b.ledger.CheckpointPast(entry))
	}
}
