// Package diskview tells a checker what a simulated disk durably holds. It goes by the
// bytes that would survive a loss of power, and asks the store that wrote them nothing.
package diskview

import (
	"maps"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/files/memfs"
	"github.com/kestrel-odds/homeward/internal/storage/segment"
	"github.com/kestrel-odds/homeward/internal/storage/store"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// View follows the log in one node's data directory.
type View struct {
	// Saw is that of segment.Contents. Set it before the first Look.
	Saw func(topology.ShardID, shardlog.Entry)
	// Stored returns the entries of a stub's volume, if a store was seen to hold them when it was evicted.
	Stored func(volume.Summary) []shardlog.Entry

	log      segment.Options
	contents *segment.Contents
	seen     []memfs.Snapshot // The files that contents came from.
	spare    []memfs.Snapshot

	volumesDir string
	volumes    map[topology.ShardID]*volumes
}

// New returns a view of the directory that store.Open would open with the same arguments.
func New(dir, cluster string, node topology.NodeID) *View {
	return &View{log: store.LogOptions(dir, cluster, node, store.Options{}), volumesDir: store.VolumesDir(dir), volumes: map[topology.ShardID]*volumes{}}
}

// Look returns what disk durably holds now. The result is good until the next call,
// and the images that it gives out are good for ever.
//
// Look changes nothing, draws no random numbers, and works on a disk that has halted.
// It reads only what has changed, so it is cheap enough to call after every sync. disk
// may be a different one each time, such as what a crash left or an earlier copy.
func (v *View) Look(disk *memfs.FS) *segment.Contents {
	now := disk.DurableFiles(v.spare[:0], v.log.Dir)
	afresh := v.contents == nil || !v.contents.Refresh(changes(v.seen, now))
	if afresh {
		v.log.FS = disk.Durable()
		v.contents = segment.Inspect(v.log)
		v.contents.Saw = v.Saw
	}
	v.seen, v.spare = now, v.seen
	shards := v.contents.Shards()
	// A disk may go back to before a replica, and then forward again to the very files that were last seen.
	maps.DeleteFunc(v.volumes, func(id topology.ShardID, _ *volumes) bool { return !slices.Contains(shards, id) })
	for _, id := range shards {
		v.lookAtVolumes(disk, id, afresh)
	}
	return v.contents
}

// changes compares two lists of files that are sorted by name.
func changes(before, after []memfs.Snapshot) (list []segment.Change) {
	for len(before) > 0 || len(after) > 0 {
		if len(after) == 0 || len(before) > 0 && before[0].Name < after[0].Name {
			list, before = append(list, segment.Change{Name: before[0].Name}), before[1:]
			continue
		}
		file, from, differ := &after[0], int64(0), true
		if len(before) > 0 && before[0].Name == file.Name {
			from, differ = file.Compare(&before[0])
			before = before[1:]
		}
		if differ {
			list = append(list, segment.Change{Name: file.Name, From: from, File: file, Size: file.Size()})
		}
		after = after[1:]
	}
	return list
}
