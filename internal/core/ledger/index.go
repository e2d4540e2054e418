package ledger

import (
	"errors"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// ErrMending is wrapped by the error of a read of the log or the index that met damage
// which is being mended. The same read will succeed later. If Find or Read returns
// it, the ledger is unharmed and may still be used.
var ErrMending = errors.New("a damaged part of the disk is being mended")

// Batches reads a shard's log back.
type Batches interface {
	// Batch returns the epoch and batch of an applied entry. The bytes must
	// never change afterwards.
	Batch(entry uint64) (topology.Epoch, []byte, error)
}

// Index remembers where in a shard's log its records are, and saves the ledger
// from replaying the whole log after a restart. It serves one Ledger, and is
// called on that ledger's goroutine, so it leaves slow work to another.
//
// It knows only hashes. The ledger checks every link against the record itself,
// so a link too many costs a read of the log. A link too few would let a bet be
// placed twice: an index that is in any doubt must return an error.
type Index interface {
	// Restore returns what the index held when it was opened. It is called
	// once, before anything else.
	Restore() (Restored, error)

	// Add files a link under a hash, beside any that are there.
	Add(hash uint64, link Link)

	// Lookup appends to links, in any order, all that are filed under hash.
	// It may append others too.
	Lookup(hash uint64, links []Link) ([]Link, error)

	// Warm says that these hashes are about to be looked up. It may do nothing.
	Warm(hashes []uint64)

	// Due reports whether it is time for a checkpoint, given how much work a
	// restart would now repeat. The unit is the work of applying one record.
	Due(work int) bool

	// Checkpoint starts to save, all or nothing, the links added so far, the
	// entry that they reach, and one more piece of the ledger's state, which
	// the index keeps. After a crash the index is as it was at some checkpoint.
	Checkpoint(applied uint64, state []byte) error
}

// Link points into a shard's log.
type Link struct {
	Entry uint64 // The entry that holds the record.
	// Previous is the entry that holds the same market's record before it,
	// or zero. Following it spares the index a second link for each position.
	Previous uint64
}

// Restored is an index's last checkpoint.
type Restored struct {
	// Seed keys the hashes, so that a client cannot choose request ids that
	// collide. It is a secret, drawn when the index is first made.
	Seed    uint64
	Applied uint64
	// States holds the state of every checkpoint, oldest first. The index may
	// replace any that are consecutive with their [Fold].
	States [][]byte
}
