package store

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/durable"
	"github.com/kestrel-odds/homeward/internal/storage/segment"
	"github.com/kestrel-odds/homeward/internal/storage/shelf"
)

// Format makes the data directory of a node of a new cluster, with incarnation
// zero. It refuses a directory that holds anything.
func Format(dir, cluster string, node topology.NodeID, o Options) error {
	return o.at(dir).format(identity{Format: formatVersion, Cluster: cluster, Node: node})
}

// Open takes a node's data directory. It formats one that is missing or empty,
// and repairs one that is damaged; Found tells which. It refuses, and leaves as
// it is, a directory that is not this node's or that another process is using.
func Open(dir, cluster string, node topology.NodeID, o Options) (*Disk, error) {
	return o.at(dir).open(identity{Format: formatVersion, Cluster: cluster, Node: node})
}

// Check refuses a directory that Open would refuse as unusable, as somebody else's, or as being in another
// format, and one that is not all on one volume. It changes nothing, and the directory may be in use.
func Check(dir, cluster string, node topology.NodeID, o Options) error {
	if err := cmp.Or(o.at(dir).checkReachable(), o.at(dir).checkOurs(), o.at(dir).checkOneVolume()); err != nil {
		return err
	}
	id, err := o.at(dir).readIdentity()
	if err != nil {
		return nil // Open knows what to do about that.
	}
	return id.checkMatches(identity{Format: formatVersion, Cluster: cluster, Node: node}, dir)
}

// IsFromFormat reports whether Format made a directory, whether or not it has been used since.
func IsFromFormat(dir string, o Options) bool {
	id, err := o.at(dir).readIdentity()
	return err == nil && id.Incarnation == 0
}

// LogOptions locates the log in a node's data directory, for segment.Inspect.
func LogOptions(dir, cluster string, node topology.NodeID, o Options) segment.Options {
	return o.at(dir).logOptions(identity{Cluster: cluster, Node: node})
}

// LockEmpty keeps nodes out of a directory that is missing or empty, and leaves it empty.
func LockEmpty(dir string, o Options) (io.Closer, error) { return o.at(dir).lockEmpty() }

func (dir directory) format(id identity) error {
	lock, err := dir.lockEmpty()
	if err != nil {
		return err
	}
	defer lock.Close()
	return dir.create(id)
}

func (dir directory) lockEmpty() (io.Closer, error) {
	refuseContents := func() error {
		c, err := dir.listContents()
		if err == nil && len(c.own)+len(c.foreign) > 0 {
			err = fmt.Errorf("%s is not empty, and a new cluster must not start on old data: choose another directory, or remove this one", dir.path)
		}
		return err
	}
	if err := refuseContents(); err != nil {
		return nil, err
	}
	lock, err := dir.lock()
	if err != nil {
		return nil, err
	}
	if err := refuseContents(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// create writes the identity last, so that a half-made directory is never taken for
// intact.
func (dir directory) create(id identity) error {
	err := segment.Create(dir.logOptions(id))
	if err == nil {
		err = dir.resetMarkFile()
	}
	if err == nil {
		err = dir.writeIdentity(id)
	}
	if err != nil {
		return fmt.Errorf("cannot format %s: %w; check the disk and its free space", dir.path, err)
	}
	return nil
}

func (dir directory) open(want identity) (*Disk, error) {
	lock, err := dir.lockIfOurs()
	if err != nil {
		return nil, err
	}
	if err := dir.checkNotHeld(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	d := &Disk{dir: dir, lock: lock, logger: dir.logger, inherited: map[topology.ShardID]uint64{}}
	d.queue = newQueue(dir.runner, d.append)
	d.peerFile = newPeerFile(d)
	if err := d.loadLines(); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	if err := d.load(want); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	d.bootMark = d.log.Mark()
	if err := d.openShelf(); err != nil {
		return nil, errors.Join(err, d.log.Close(), lock.Close())
	}
	if d.markFile, err = dir.openMarkFile(d.log.Mark); err != nil {
		return nil, errors.Join(err, d.log.Close(), lock.Close())
	}
	d.tasks = background.NewGroup(dir.runner)
	d.scrubber = d.tasks.NewJob(d.scrubSmallFiles)
	d.scrubber.Schedule(smallFileScrubInterval)
	d.shelf.Start()
	return d, nil
}

// load opens the log, after formatting or repairing the directory if it must.
func (d *Disk) load(id identity) error {
	c, err := d.dir.listContents()
	if err != nil {
		return err
	}
	if err := d.dir.syncExisting(c); err != nil {
		return fmt.Errorf("cannot sync %s: %w; check the disk", d.dir.path, err)
	}
	d.identity.Store(&id)
	if len(c.own) == 0 {
		d.found, id.Incarnation = Empty, d.dir.newIncarnation()
		if err := d.dir.create(id); err != nil {
			return err
		}
	}
	if err = d.openLog(); errors.Is(err, ErrDamaged) {
		d.logger.Warn("repairing the data directory", "dir", d.dir.path, "err", err)
		d.found, err = PartlyDamaged, d.cutBack()
		if errors.Is(err, ErrDamaged) {
			d.logger.Warn("the damage cannot be pinned down, so every replica goes back to before it", "err", err)
			d.found, err = Damaged, d.repair()
		}
		if err != nil {
			return fmt.Errorf("cannot repair %s: %w; check the disk, or start the node on an empty one and keep this one until homeward status shows that every shard has every copy", d.dir.path, err)
		}
		err = d.openLog()
	}
	return err
}

// syncExisting syncs what Open finds. An operator's copy may be only in the page cache,
// and so may a new identity that a killed process wrote. It skips the index, which can be
// rebuilt, and the volumes, which are many: their first scrub syncs them.
func (dir directory) syncExisting(c contents) (err error) {
	for _, name := range c.own {
		if name != indexName && name != volumesName {
			err = errors.Join(err, durable.SyncAll(dir.fs, dir.join(name)))
		}
	}
	return errors.Join(err, dir.fs.SyncDir(dir.path))
}

func (d *Disk) openLog() error {
	id, err := d.dir.readIdentity()
	if err != nil {
		return err
	}
	if err := id.checkMatches(*d.identity.Load(), d.dir.path); err != nil {
		return err
	}
	d.identity.Store(&id)
	if id.NeedsRepair {
		return segment.Damaged("found so by an earlier run")
	}
	minMark, err := d.dir.readMarkFile()
	if err != nil {
		return err
	}
	if d.log, err = segment.Open(d.logOptions(minMark)); err != nil {
		return fmt.Errorf("cannot open the log in %s: %w", d.dir.path, err)
	}
	return nil
}

// cutBack truncates only the replicas whose entries an earlier process found to be bad, or
// returns ErrDamaged if that is not enough. The index drops their runs by itself, because
// those are then ahead of the log.
func (d *Disk) cutBack() error {
	if !d.identity.Load().NeedsRepair {
		return segment.Damaged("it is in a part that all replicas depend on")
	}
	minMark, err := d.dir.readMarkFile()
	if err != nil {
		return err
	}
	plan, err := segment.PlanCutBack(d.logOptions(minMark))
	if err != nil {
		return err
	}
	aside, err := d.dir.newAside()
	if err != nil {
		return err
	}
	d.logger.Warn("only the replicas with bad entries go back to before them", "shards", plan.Shards, "set_aside", aside)
	// NeedsRepair is cleared first. After a crash here the damage is simply found again,
	// whereas a flag that outlived the damage would force a repair of the whole disk.
	if err := d.changeIdentity(func(id *identity) { id.NeedsRepair = false }); err != nil {
		return err
	}
	return plan.Apply(aside)
}

// repair takes the new incarnation before it discards anything, so that no crash can leave
// a shortened log under the old one. It removes the index too, because that was on the
// same failing disk.
func (d *Disk) repair() error {
	err := d.changeIdentity(func(id *identity) { id.Incarnation, id.NeedsRepair = d.dir.newIncarnation(), true })
	if err != nil {
		return err
	}
	if err := d.dir.fs.RemoveAll(d.IndexDir()); err != nil {
		return err
	}
	aside, err := d.dir.newAside()
	if err != nil {
		return err
	}
	o := d.logOptions(0)
	if o.InVolumes, err = shelf.Survey(d.dir.fs, d.dir.join(volumesName)); err != nil {
		return err
	}
	if err := segment.Repair(o, aside); err != nil {
		return err
	}
	if err := d.dir.resetMarkFile(); err != nil {
		return err
	}
	return d.changeIdentity(func(id *identity) { id.NeedsRepair = false })
}

func (d *Disk) logOptions(minMark topology.Mark) segment.Options {
	o := d.dir.logOptions(*d.identity.Load())
	o.MinMark, o.HasPeers, o.OnDamage = minMark, !d.dir.alone, d.GiveUp
	return o
}

func (dir directory) logOptions(id identity) segment.Options {
	return segment.Options{
		FS: dir.fs, Runner: dir.runner, Random: dir.random, Log: dir.logger, Tuning: dir.tuning,
		Dir: dir.join(logName), NodeHash: id.nodeHash(),
	}
}
