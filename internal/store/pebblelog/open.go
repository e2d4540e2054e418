package pebblelog

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/kestrel-odds/homeward/internal/store/engine"
	"github.com/kestrel-odds/homeward/internal/topology"
	"github.com/kestrel-odds/homeward/internal/wire"
)

const (
	memTableBytes = 32 << 20
	cacheBytes    = 128 << 20
	// copyBytes is how much a repair holds in memory at a time.
	copyBytes = 4 << 20
)

// Engine is the engine.Engine of this package.
type Engine struct{}

// Create implements engine.Engine.
func (Engine) Create(o engine.Options) error {
	l, err := create(o)
	if err != nil {
		return err
	}
	return errors.Join(l.commit(l.db.NewBatch(), nil, 0), l.Close())
}

func create(o engine.Options) (*log, error) {
	if err := engine.MakeDir(o.FS, o.Dir); err != nil {
		return nil, err
	}
	db, err := pebble.Open(o.Dir, options(o))
	if err != nil {
		return nil, err
	}
	return &log{db: db, stamp: o.Stamp, outlines: make(map[topology.ShardID]engine.Outline)}, nil
}

// Open implements engine.Engine.
func (Engine) Open(o engine.Options) (engine.Log, error) {
	l, err := open(o, options(o))
	if err != nil {
		return nil, err
	}
	if l.mark < o.Floor {
		return nil, errors.Join(engine.Damaged("the log ends at mark %d, but had reached %d", l.mark, o.Floor), l.Close())
	}
	return l, nil
}

func open(o engine.Options, opts *pebble.Options) (l *log, err error) {
	defer func() {
		if cause := recover(); cause != nil {
			l, err = nil, engine.Damaged("pebble: %v", cause)
		}
	}()
	opts.ErrorIfNotExists = true
	db, err := pebble.Open(o.Dir, opts)
	if err != nil {
		return nil, engine.Classify(err)
	}
	l = &log{db: db, stamp: o.Stamp, outlines: make(map[topology.ShardID]engine.Outline)}
	if err := errors.Join(l.loadHead(), l.loadOutlines()); err != nil {
		return nil, errors.Join(engine.Classify(err), db.Close())
	}
	return l, nil
}

func (l *log) loadHead() error {
	value, closer, err := l.db.Get([]byte{headTag})
	if err != nil {
		return err
	}
	defer closer.Close()
	r := wire.NewReader(value)
	if r.Word() != l.stamp {
		return errors.New("the log belongs to another node")
	}
	l.mark = topology.Mark(r.Word())
	return r.Close()
}

func (l *log) loadOutlines() error {
	it, err := l.db.NewIter(&pebble.IterOptions{LowerBound: []byte{outlineTag}, UpperBound: []byte{outlineTag + 1}})
	if err != nil {
		return err
	}
	for ok := it.First(); ok; ok = it.Next() {
		r := wire.NewReader(it.Value())
		o := engine.ReadOutline(&r)
		if r.Close() != nil || len(it.Key()) != len(outlineKey(0)) {
			return errors.Join(wire.ErrMalformed, it.Close())
		}
		l.outlines[topology.ShardID(binary.BigEndian.Uint16(it.Key()[1:]))] = o
	}
	return it.Close()
}

// Repair implements engine.Engine. Pebble keeps no history, so the only
// prefixes to be had are all of a replica and none of it. Those replicas that
// can be read whole are copied to a new log.
func (e Engine) Repair(o engine.Options, aside string) error {
	if err := engine.Move(o.FS, o.Dir, aside); errors.Is(err, fs.ErrNotExist) {
		return e.Create(o)
	} else if err != nil {
		return err
	}
	moved := o
	moved.Dir, moved.OnDamage = o.FS.PathJoin(aside, o.FS.PathBase(o.Dir)), func(error) {}
	opts := options(moved)
	opts.ReadOnly = true
	from, err := open(moved, opts)
	if errors.Is(err, engine.ErrDamaged) {
		return e.Create(o)
	} else if err != nil {
		return err
	}
	defer from.Close()
	to, err := create(o)
	if err != nil {
		return err
	}
	return errors.Join(copyLog(from, to), to.Close())
}

// copyLog writes the outlines last. Until then the new log holds nothing.
func copyLog(from, to *log) error {
	whole := make(map[topology.ShardID]engine.Outline)
	for id, o := range from.outlines {
		if err := copyEntries(from, to, id, o.Base.Index+1, o.Last+1); err == nil {
			whole[id] = o
		} else if !errors.Is(err, engine.ErrDamaged) {
			return err
		}
	}
	return to.commit(to.db.NewBatch(), whole, from.mark)
}

func copyEntries(from, to *log, id topology.ShardID, lo, hi uint64) error {
	for lo < hi {
		entries, err := from.Entries(id, lo, hi, copyBytes)
		if err != nil {
			return err
		}
		batch := to.db.NewBatch()
		if err := errors.Join(setEntries(batch, id, entries), to.sync(batch)); err != nil {
			return err
		}
		lo += uint64(len(entries))
	}
	return nil
}

func options(o engine.Options) *pebble.Options {
	opts := &pebble.Options{
		FS:                          orderedFS{o.FS},
		Logger:                      logger{o.Log},
		FormatMajorVersion:          pebble.FormatNewest,
		CacheSize:                   cacheBytes,
		MemTableSize:                memTableBytes,
		MemTableStopWritesThreshold: 4,
		L0CompactionThreshold:       4,
		L0StopWritesThreshold:       1000, // A stalled write costs a lease; a slow read does not.
		LBaseMaxBytes:               256 << 20,
		CompactionConcurrencyRange:  func() (int, int) { return 1, 2 },
		EventListener: &pebble.EventListener{
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				o.OnDamage(engine.Damaged("%s: %w", info.Path, info.Details))
			},
		},
	}
	opts.TargetFileSizes[0] = 16 << 20
	return opts
}

// orderedFS syncs the directory before each marker is made. Pebble makes a
// manifest and the marker that names it with no such sync between them, so a
// loss of power could keep the marker alone, and the log would not open.
type orderedFS struct{ vfs.FS }

func (o orderedFS) Create(path string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(o.PathBase(path), "marker.") {
		if err := engine.SyncDir(o.FS, o.PathDir(path)); err != nil {
			return nil, err
		}
	}
	return o.FS.Create(path, category)
}

type logger struct{ *slog.Logger }

func (l logger) Infof(format string, args ...any)  { l.Debug(fmt.Sprintf(format, args...)) }
func (l logger) Errorf(format string, args ...any) { l.Error(fmt.Sprintf(format, args...)) }
func (l logger) Fatalf(format string, args ...any) { panic(fmt.Errorf(format, args...)) }
