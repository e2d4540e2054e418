package driver

import (
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// idleMarkEvery is how often the mark of an idle disk moves.
const idleMarkEvery = 2 * time.Second

// keepMarkMoving runs for as long as the node does. Peers know an old disk by its mark, which counts its syncs.
// If that stood still, a copy from a quiet spell would pass for the disk itself, however long they had run beside it since.
func (d *Driver) keepMarkMoving() {
	for {
		_, before := d.host.Disk.Mark()
		if pause.For(d.stopping, idleMarkEvery) != nil {
			return
		}
		if _, now := d.host.Disk.Mark(); now == before && mayMoveMark(d.host.Status()) {
			synced := make(chan struct{})
			d.host.Disk.MoveMark(func() { close(synced) })
			select {
			case <-synced:
			case <-d.stopping.Done():
			}
		}
	}
}

// mayMoveMark is false of a disk that may itself be old. It would otherwise overtake the mark that its peers remember.
func mayMoveMark(st *node.Status) bool {
	isUnvouched := func(r shard.Status) bool { return r.Role == shard.Unvouched }
	caughtUp := st.Plan != nil && len(st.MayBeOld) == 0 && !slices.ContainsFunc(st.Replicas, isUnvouched)
	return caughtUp && !st.Stopped && !st.Disk.Full
}
