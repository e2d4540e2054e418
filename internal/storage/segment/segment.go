package segment

import (
	"errors"
	"fmt"
	"math"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-odds/homeward/internal/storage/files"
)

const (
	// maxSegmentBytes is what a table's offsets can reach.
	maxSegmentBytes = math.MaxUint32
	// scanBytes is how much a pass over a whole segment reads at a time.
	scanBytes = 128 << 10
)

// segment is one file of the log.
type segment struct {
	number uint64
	salt   uint64
	// badFrames means that some frame is known to be bad, although every entry that is
	// still held is good, or will be healed. Such a segment is read only through its footer.
	badFrames bool

	// The log's mutex guards the rest.
	end       int64 // Where the synced frames stop. It is fixed once the next segment begins.
	spans     int   // How many replicas have entries here. At zero, the file can go.
	finalized bool
}

// directory is the directory of segments.
type directory struct{ Options }

const suffix = ".segment"

// IsFileName reports whether name is that of a segment's file.
func IsFileName(name string) bool { return strings.HasSuffix(name, suffix) }

func fileName(number uint64) string { return fmt.Sprintf("%012d%s", number, suffix) }

// parseName is the inverse of fileName.
func parseName(name string) (number uint64, ok bool) {
	number, err := strconv.ParseUint(strings.TrimSuffix(name, suffix), 10, 63)
	return number, err == nil && fileName(number) == name
}

func (d directory) path(number uint64) string { return filepath.Join(d.Dir, fileName(number)) }

// list returns the numbers of the segments in order, and the paths of any other files.
func (d directory) list() (numbers []uint64, others []string, err error) {
	names, err := d.FS.List(d.Dir)
	for _, name := range names {
		if n, ok := parseName(name); ok {
			numbers = append(numbers, n)
		} else {
			others = append(others, filepath.Join(d.Dir, name))
		}
	}
	slices.Sort(numbers)
	return numbers, others, err
}

// create durably makes an empty file, in place of any that has its number.
func (d directory) create(number uint64) (files.File, error) {
	f, err := d.FS.Create(d.path(number))
	if err != nil {
		return nil, err
	}
	if err := syncError(errors.Join(f.Sync(), d.FS.SyncDir(d.Dir))); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

// read opens a segment's file, calls use, and adds the segment's number to any error.
func (d directory) read(number uint64, use func(files.File) error) error {
	f, err := d.FS.Open(d.path(number))
	if err == nil {
		defer f.Close()
		err = use(f)
	}
	return d.readError(number, err)
}

func (d directory) readError(number uint64, err error) error {
	if err == nil {
		return nil
	}
	return Classify(fmt.Errorf("segment %d: %w", number, err))
}

// change opens a segment's file for writing, and calls use.
func (d directory) change(number uint64, use func(files.File) error) error {
	f, err := d.FS.OpenReadWrite(d.path(number))
	if err != nil {
		return err
	}
	return errors.Join(use(f), f.Close())
}

func (d directory) finalize(s *segment, extents []extent) error {
	return d.change(s.number, func(f files.File) error { return writeFooter(f, s, extents) })
}

func writeAndSync(f files.File, b []byte, offset int64) error {
	if _, err := f.WriteAt(b, offset); err != nil {
		return err
	}
	return syncError(f.SyncData())
}

// errSync marks a failed sync. The kernel may have dropped the data, and would report a second sync as a success.
var errSync = errors.New("a sync failed")

// syncError marks what a sync returned, unless that never began.
func syncError(err error) error {
	if err == nil || files.OutOfDescriptors(err) {
		return err
	}
	return fmt.Errorf("%w: %w", errSync, err)
}
