package shelf

import (
	"cmp"
	"errors"
	"io/fs"
	"math"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"

	lru "github.com/hashicorp/golang-lru/v2"

	"github.com/kestrel-odds/homeward/internal/base/descriptors"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/storage/background"
	"github.com/kestrel-odds/homeward/internal/storage/durable"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/segment"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// cachedFooters take 32 MiB if all are of volumes of the default size.
const cachedFooters = 4096

// Open finds the files that a log relies on, by their names alone, and clears away what a crash or a repair left over.
func Open(log *segment.Log, o Options) (*Shelf, error) {
	o.Tuning = o.Tuning.withDefaults()
	footers, err := lru.New[*file, *volume.Reader](cachedFooters)
	if err != nil {
		return nil, err
	}
	stubs, err := lru.New[*file, *volume.Stub](cachedStubs)
	if err != nil {
		return nil, err
	}
	s := &Shelf{
		Options: o, log: log, footers: footers, stubs: stubs, tasks: background.NewGroup(o.Runner), chains: map[topology.ShardID]chain{},
		wanted: map[topology.ShardID]uint64{}, evicted: map[topology.ShardID]uint64{}, listed: map[topology.ShardID]uint64{},
		strays: map[topology.ShardID]volume.Name{}, holes: map[topology.ShardID]holes{},
	}
	s.picked = files.NewCache(max(descriptors.Share(512)/4, 1), func(f *file) (files.File, error) { return s.FS.Open(s.path(f)) })
	s.worker.init(s)
	s.scrubber.init(s)
	aside := sync.OnceValues(o.NewAside)
	for _, id := range log.Shards() {
		if err := s.load(id, aside); err != nil {
			return nil, err
		}
	}
	return s, s.setAsideUnknownShards(aside)
}

// Start begins the work in the background.
func (s *Shelf) Start() {
	s.scrubber.start()
	s.worker.start()
}

// Survey returns a function that says through which entry each shard has files with no gap. It changes nothing.
func Survey(fsys files.FS, dir string) (func(topology.ShardID) uint64, error) {
	ends := map[string]uint64{}
	folders, err := list(fsys, dir)
	for _, folder := range folders {
		names, failure := listFiles(fsys, filepath.Join(dir, folder))
		for _, name := range names {
			if name.After == ends[folder] {
				ends[folder] = name.Last
			}
		}
		err = errors.Join(err, failure)
	}
	return func(id topology.ShardID) uint64 { return ends[volume.Folder(id)] }, err
}

// list takes a folder that is gone, or that the disk cannot read, for an empty one. What it held is then a hole.
func list(fsys files.FS, dir string) ([]string, error) {
	names, err := fsys.List(dir)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || files.Unreadable(err) {
		return nil, nil
	}
	return names, err
}

// listFiles sorts by the first entry. Of files that share that, it puts first the one that would replace the others.
func listFiles(fsys files.FS, folder string) (names []volume.Name, err error) {
	texts, err := list(fsys, folder)
	for _, text := range slices.Backward(texts) {
		if name, ok := volume.ParseName(text); ok {
			names = append(names, name)
		}
	}
	slices.SortStableFunc(names, func(a, b volume.Name) int { return cmp.Compare(a.After, b.After) })
	return names, err
}

// load builds a shard's chain, as far as the log says that it is packed.
func (s *Shelf) load(id topology.ShardID, aside func() (string, error)) error {
	names, err := listFiles(s.FS, s.folder(id))
	if err != nil {
		return err
	}
	packed, last := s.log.Packed(id), s.log.Stored(id).Last
	var c chain
	var superseded, unplaced []volume.Name
	for _, name := range names {
		switch {
		case name.After >= c.end() && name.After < packed, name.After == c.end() && name.After < s.reach(id):
			if c, err = s.extend(c.withGapTo(id, name.After), &file{Name: name, shard: id}); err != nil {
				return err
			}
		case name.Last <= c.end(), name.After >= packed && name.Last <= last:
			superseded = append(superseded, name) // A file that is kept holds its entries, or segments do.
		default:
			unplaced = append(unplaced, name)
		}
	}
	if c = c.withGapTo(id, packed); len(c) > 0 {
		s.replace(id, volume.Range{First: 1, Last: math.MaxUint64}, c...)
	}
	return errors.Join(s.loadMarks(id), s.removeLeftovers(id, superseded), s.setAside(volume.Folder(id), unplaced, aside))
}

func (s *Shelf) extend(c chain, f *file) (chain, error) {
	info, err := s.FS.Stat(s.path(f))
	if err == nil {
		f.size = info.Size()
	} else if !files.Unreadable(err) { // The scrub will meet that.
		return nil, err
	}
	return append(c, f), nil
}

// withGapTo makes the chain reach an entry, if its files do not.
func (c chain) withGapTo(id topology.ShardID, index uint64) chain {
	if index <= c.end() {
		return c
	}
	name := volume.Name{After: c.end(), Last: index}
	return append(c, newGap(id, name, &damage{examined: true, holes: []volume.Range{name.Range()}}))
}

func newGap(id topology.ShardID, name volume.Name, d *damage) *file {
	gap := &file{Name: name, shard: id, missing: true}
	gap.damage.Store(d)
	return gap
}

func (s *Shelf) removeLeftovers(id topology.ShardID, names []volume.Name) (err error) {
	folder := s.folder(id)
	for _, scratch := range []string{scratchName, archiveScratchName, bridgeName, durable.IncomingName} {
		if _, missing := s.FS.Stat(filepath.Join(folder, scratch)); missing == nil {
			err = errors.Join(err, s.FS.Remove(filepath.Join(folder, scratch)))
		}
	}
	if err == nil && len(names) > 0 {
		err = s.FS.SyncDir(folder) // A process may have been killed just after it had named the file that replaces them.
	}
	for _, name := range names {
		if err == nil {
			err = s.FS.Remove(filepath.Join(folder, name.String()))
		}
	}
	return err
}

// setAsideUnknownShards is for the replicas of which a repair has left nothing in the log.
func (s *Shelf) setAsideUnknownShards(aside func() (string, error)) error {
	folders, err := list(s.FS, s.Dir)
	for _, id := range s.log.Shards() {
		folders = slices.DeleteFunc(folders, func(folder string) bool { return folder == volume.Folder(id) })
	}
	for _, folder := range folders {
		names, failure := listFiles(s.FS, filepath.Join(s.Dir, folder))
		err = errors.Join(err, failure, s.setAside(folder, names, aside))
	}
	return err
}

// setAside moves away files whose entries the log does not have. They were committed, and may be last copies.
func (s *Shelf) setAside(folder string, names []volume.Name, aside func() (string, error)) error {
	if len(names) == 0 {
		return nil
	}
	to, err := aside()
	if err != nil {
		return err
	}
	from := filepath.Join(s.Dir, folder)
	s.Log.Warn("the log ends before some of its volumes, so they are set aside", "folder", from, "files", len(names), "set_aside", to)
	for _, name := range names {
		if err := s.FS.Rename(filepath.Join(from, name.String()), filepath.Join(to, folder+"."+name.String())); err != nil {
			return err
		}
	}
	if err := s.FS.SyncDir(to); err != nil {
		return err
	}
	return s.FS.SyncDir(from)
}

// IsSetAside reports whether a name is that of a volume or piece which Open has set aside.
func IsSetAside(name string) bool {
	_, name, _ = strings.Cut(name, ".")
	_, ok := volume.ParseName(name)
	return ok
}
