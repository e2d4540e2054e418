package store

import (
	"fmt"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/shelf"
)

// VolumesDir names the folder of volumes in a node's data directory.
func VolumesDir(dir string) string { return directory{path: dir}.join(volumesName) }

func (d *Disk) openShelf() (err error) {
	dir, newAside := d.dir, d.dir.newAside
	if d.found == Intact { // No repair has shortened the log, so a salvage may have, just before a crash.
		newAside = dir.newLastingAside
	}
	d.shelf, err = shelf.Open(d.log, shelf.Options{
		FS: dir.fs, Runner: background.Gate{Runner: dir.runner, Shut: &d.preserved}, Log: dir.logger, Tuning: dir.volumes, Dir: dir.join(volumesName), Stores: dir.stores,
		Space: d.Space, Packs: d.identity.Load().Node.Site().IsRegion(), Record: d.recordPacked,
		NewAside: newAside, NewLastingAside: dir.newLastingAside,
	})
	if err != nil {
		return fmt.Errorf("cannot open the volumes in %s: %w; check the disk", dir.path, err)
	}
	return nil
}

// Preserve stops or resumes the packing of the log, and with that the deleting of segments and pieces.
func (d *Disk) Preserve(asItIs bool) { d.preserved.Store(asItIs) }

// Preserved reports what Preserve was last told.
func (d *Disk) Preserved() bool { return d.preserved.Load() }

// recordPacked shares the sync of whatever else is being written.
func (d *Disk) recordPacked(id topology.ShardID, through shardlog.Point, done func(error)) {
	if err := d.allowVolumes(); err != nil {
		done(err)
		return
	}
	d.log.Pack(id, through)
	d.queue.add(nil, done)
}

// StaleCommits lists the replicas that keep an old segment only because
// their saved states do not know its entries to be committed, with the last such entry.
func (d *Disk) StaleCommits() (stale []Hole) { return d.shelf.StaleCommits() }

func (d *Disk) allowVolumes() error {
	if d.identity.Load().Format == formatWithVolumes {
		return nil
	}
	return d.changeIdentity(func(id *identity) { id.Format = formatWithVolumes })
}

// Shelf returns the volumes, for a rebuild to copy from or to.
func (d *Disk) Shelf() *shelf.Shelf { return d.shelf }

// Graft is segment.Log's. It waits for a sync.
func (d *Disk) Graft(id topology.ShardID, base shardlog.Point, epochs []shardlog.Point) error {
	if err := d.allowVolumes(); err != nil {
		return err
	}
	defer d.shelf.Wake()
	return d.log.Graft(id, base, epochs)
}

// SyncBase returns once the log has durably forgotten the start of a replica's entries, or fails if it has yet to be told to.
func (d *Disk) SyncBase(id topology.ShardID) error {
	if d.log.Stored(id).Base.Index == 0 {
		return fmt.Errorf("the log still needs the files of shard %v", id)
	}
	return d.log.Append(nil) // Stored includes an append that is under way.
}
