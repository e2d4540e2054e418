package node

import (
	"errors"
	"syscall"

	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/index"
	"github.com/kestrel-odds/homeward/internal/storage/store"
)

// Repairable reports whether a node that stopped with err should be started
// again, to rebuild what it lost from its own log or from its peers. So should one
// whose disk something else has filled at a stroke, until there is room. A disk that
// fails its writes is not: nothing that the node could do would make it safe.
func Repairable(err error) bool {
	return errors.Is(err, index.ErrDamaged) || errors.Is(err, shard.ErrIndexAhead) ||
		errors.Is(err, store.ErrDamaged) || errors.Is(err, shard.ErrDiverged) || OutOfSpace(err)
}

// OutOfSpace reports whether err comes from a write that found no room.
func OutOfSpace(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// closeStorage closes whatever is open, and clears away what cause condemns. The
// store repairs a damaged log when it is next opened. A damaged index
// deletes the runs at fault as it closes, so that only its shard replays.
func (n *Node) closeStorage(cause error) error {
	if n.disk == nil {
		return nil
	}
	var errs []error
	if n.indexes != nil {
		errs = append(errs, n.indexes.Close())
	}
	if errors.Is(cause, shard.ErrIndexAhead) {
		errs = append(errs, index.Erase(files.OS, n.disk.IndexDir()))
	}
	if errors.Is(cause, store.ErrDamaged) {
		n.disk.GiveUp(cause) // A replica could not wait for the entry to be healed.
	}
	errs = append(errs, n.disk.Close())
	if errors.Is(cause, shard.ErrDiverged) {
		errs = append(errs, store.SetAside(n.dataDir(), store.Options{}))
	}
	return errors.Join(errs...)
}
