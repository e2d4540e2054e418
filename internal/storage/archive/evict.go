package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// A region evicts only what its own store holds. So a store counts as one more disk of its region, the
// regions' copies stay independent, and North's disks stay bounded while South is down.

const (
	// DefaultKeepLocal outlasts nearly every retry and settlement, and an outage of three weeks.
	DefaultKeepLocal = 30 * 24 * time.Hour
	// Forever is the Options.KeepLocal that evicts nothing, and recalls whatever has been.
	Forever = time.Duration(math.MaxInt64)

	// maxAsked is how many of a shard's volumes may fail to be recalled in one round, and so be asked of peers.
	maxAsked = 4
	// recallBytesPerSecond is of entries. It takes about half of a core.
	recallBytesPerSecond = 64 << 20
)

// errNotRecalled stops no other file's upload or eviction. Otherwise one volume that was lost for good would fill the disks.
var errNotRecalled = errors.New("cannot get back an evicted volume")

// pastKeeping goes by when a volume's last record was decided, which is the same on every replica and after any rebuild.
func (h *holding) pastKeeping(v ownVolume) bool {
	return h.Now().Sub(time.UnixMicro(int64(v.newest))) > h.KeepLocal
}

// tidy evicts some of the volumes that are past keeping, and recalls some of those that are not. It does so
// up to any that is being mended: the node may be fetching more history than its disk can hold at once.
func (h *holding) tidy(ctx context.Context, horizon uint64) (more bool, _ error) {
	own, err := h.ownVolumes(horizon)
	if err != nil && !errors.Is(err, ledger.ErrMending) {
		return false, err
	}
	var due, wanted []ownVolume
	for _, v := range own {
		if past := h.pastKeeping(v); past && !v.name.Stub {
			due = append(due, v)
		} else if !past && v.name.Stub {
			wanted = append(wanted, v)
		}
	}
	if len(due) > 0 {
		return h.evictSome(ctx, due)
	}
	some := oneTurnOf(h.inTurn(wanted))
	for _, v := range some {
		err = cmp.Or(err, h.recall(ctx, v))
	}
	return len(some) < len(wanted), err
}

// inTurn puts the volumes that failed to be recalled after the rest, and the latest failure last.
// Otherwise a few that are lost for good would be tried in every round, and none after them.
func (h *holding) inTurn(volumes []ownVolume) []ownVolume {
	return slices.SortedStableFunc(slices.Values(volumes), func(a, b ownVolume) int {
		return h.notRecalledAt[a.name].Compare(h.notRecalledAt[b.name])
	})
}

// oneTurnOf returns the first of some volumes, up to turnBytes.
func oneTurnOf(volumes []ownVolume) []ownVolume {
	count := 0
	for bytes := int64(0); count < len(volumes) && bytes < turnBytes; count++ {
		bytes += max(volumes[count].size, leastBytes)
	}
	return volumes[:count]
}

// evictSome trusts neither the listing nor the replica that uploaded a file. It reads each in full, and then the store's
// identity again: meanwhile the store may have been emptied, or taken by the other region.
func (h *holding) evictSome(ctx context.Context, due []ownVolume) (more bool, failure error) {
	// A boot replays the log from the index's last checkpoint, and must need no store for that.
	indexed, err := h.Disk.Indexed(h.id, due[len(due)-1].name.Last+1)
	if err != nil {
		return false, err
	}
	held := h.heldVolumes()
	due = slices.DeleteFunc(due, func(v ownVolume) bool {
		_, ok := held[v.span]
		return !ok || v.name.Last >= indexed
	})
	storeID, some := h.storeID, oneTurnOf(due)
	var checked []ownVolume
	for _, v := range some {
		switch flaw, err := h.examine(ctx, func() error { return h.checkInFull(ctx, held[v.span], v) }); {
		case err != nil:
			return false, err
		case flaw != nil:
			h.noteDamage(held[v.span], flaw)
		default:
			checked = append(checked, v)
		}
	}
	if len(checked) == 0 {
		return false, nil
	} else if err := h.identify(ctx); err != nil || h.storeID != storeID {
		return false, err
	}
	for _, v := range checked {
		if err := h.Disk.Evict(h.id, v.name); err != nil {
			failure = cmp.Or(failure, err)
		} else {
			h.evictedBytes += v.size
			h.Log.Info("evicted a volume that the store holds", "shard", h.id, "last_entry", v.name.Last, "bytes", v.size)
		}
	}
	return len(some) < len(due), failure
}

// checkInFull holds every byte of a file to its name, and its footer to the node's own volume.
func (h *holding) checkInFull(ctx context.Context, f file, v ownVolume) error {
	if err := h.readBack(ctx, f); err != nil {
		return err
	}
	r, err := openVolume(ranges{ctx, h.Store, f.path()}, h.id, f)
	if err == nil && (r.End != v.last || !r.Whole) {
		return damaged("%s is not the node's %v", f.path(), v.name)
	}
	return err
}

func (h *holding) recall(ctx context.Context, v ownVolume) error {
	err := h.Disk.Recall(h.id, v.name, func(bytes int) error { return h.pace(ctx, bytes, recallBytesPerSecond) })
	if err != nil {
		h.notRecalledAt[v.name] = h.Now()
		return fmt.Errorf("%w: %w", errNotRecalled, err)
	}
	delete(h.notRecalledAt, v.name)
	return nil
}

// uploadLacking sends the oldest volumes that the store lacks. It first recalls any that has been evicted, in effect from the other
// region's store. If that has lost it too, or is a folder that only its own region can reach, the peers are asked for the entries.
func (h *holding) uploadLacking(ctx context.Context) (notRecalled error) {
	asked, lacking := 0, h.inTurn(h.lacking)
	for i, sent := 0, int64(0); i < len(lacking) && sent < turnBytes; i++ {
		v := lacking[i]
		if v.name.Stub && asked == maxAsked {
			continue
		} else if v.name.Stub {
			err := h.recall(ctx, v)
			if errors.Is(err, shardlog.ErrNoStore) {
				h.Disk.AskPeers(h.id, v.name, err)
			}
			if err != nil {
				notRecalled, asked = cmp.Or(notRecalled, err), asked+1
				continue
			}
		}
		if err := h.uploadVolume(ctx, v.name.AsStub(false)); err != nil {
			return err
		}
		sent += max(v.size, leastBytes)
	}
	return notRecalled
}

// reportListing tells the disk how far the last survey has found the volumes of its stubs, and spares the library a listing.
func (h *holding) reportListing(own []ownVolume) {
	var through uint64
	if i := slices.IndexFunc(h.lacking, func(v ownVolume) bool { return v.name.Stub }); i >= 0 {
		through = h.lacking[i].name.After
	} else if len(own) > 0 {
		through = own[len(own)-1].name.Last
	}
	h.Library.sources[0].catalog(h.id).files.Store(new(slices.Clone(h.sound(h.volumes))))
	h.Library.sources[0].failure.Store(nil)
	h.Disk.Listed(h.id, through)
	h.lost, h.inSight = nil, true
	for _, v := range h.lacking {
		if v.name.Stub {
			h.lost = append(h.lost, v.name)
		}
	}
}

// loseSight takes the last listing back. A store that cannot be listed may have been destroyed, so it is no copy of what has been evicted.
func (h *holding) loseSight(roundBegan time.Time) {
	if h.volumes.wholeAt.Before(roundBegan) { // Its age would say that the store answers, and has lost the volumes.
		h.volumes.wholeAt = time.Time{}
	}
	h.Disk.Listed(h.id, 0)
	h.surveyed, h.volumes.doubted = 0, true
	names, err := h.Disk.Volumes(h.id)
	if err != nil {
		names = []volume.Name{{Last: h.Disk.Evicted()[h.id], Stub: true}}
	}
	h.lost = slices.DeleteFunc(slices.Clone(names), func(name volume.Name) bool { return !name.Stub })
}
