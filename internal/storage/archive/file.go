package archive

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io/fs"
	"path"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// head is a place on a shard's chain, with the first half of its hash.
type head struct {
	index uint64
	hash  [16]byte
}

func headOf(p shardlog.Place) head { return head{p.Index, [16]byte(p.Hash[:])} }

// span is the entries after one head, through another. Files of one span hold the same entries, whatever their bytes.
type span struct{ prev, end head }

func spanOf(s volume.Summary) span { return span{headOf(s.Prev), headOf(s.End)} }

// file is a volume or a piece in a store, as its listing describes it.
type file struct {
	folder string
	span
	sum  [sha256.Size]byte
	kind string // "volume" or "piece".
	size int64
}

const indexFormat, nameFormat = "%013d", "%013d-%013d-%x-%x-%x.%s"

func (f file) name() string {
	return fmt.Sprintf(nameFormat, f.prev.index, f.end.index, f.prev.hash, f.end.hash, f.sum, f.kind)
}

func (f file) path() string { return path.Join(f.folder, f.name()) }

func volumesFolder(cluster string, id topology.ShardID) string {
	return path.Join(cluster, "volumes", volume.Folder(id))
}

func piecesFolder(cluster string, id topology.ShardID, boundary uint64) string {
	return path.Join(cluster, "pieces", volume.Folder(id), fmt.Sprintf(indexFormat, boundary))
}

// listFiles returns a folder's files that begin at an entry or later, in the order in which they begin.
func listFiles(ctx context.Context, s Store, folder string, from uint64) (list []file, _ error) {
	objects, err := s.List(ctx, folder, fmt.Sprintf(indexFormat, from))
	if err != nil {
		err = fmt.Errorf("list %s: %w", folder, err)
	}
	for _, o := range objects {
		f := file{folder: folder, size: o.Size}
		var prev, end, sum []byte
		_, err := fmt.Sscanf(o.Name, nameFormat, &f.prev.index, &f.end.index, &prev, &end, &sum, &f.kind)
		copy(f.prev.hash[:], prev)
		copy(f.end.hash[:], end)
		copy(f.sum[:], sum)
		if err == nil && f.name() == o.Name && f.prev.index < f.end.index {
			list = append(list, f)
		}
	}
	slices.SortStableFunc(list, byStart)
	return list, err
}

func byStart(a, b file) int { return cmp.Compare(a.prev.index, b.prev.index) }

// ErrDamaged is wrapped by the error for a store that answers, and lacks what it was given.
var ErrDamaged = errors.New("the store is damaged")

func damaged(format string, args ...any) error {
	return fmt.Errorf("%w: %s", ErrDamaged, fmt.Sprintf(format, args...))
}

const (
	// readBytes is how much of a file one request fetches.
	readBytes = 4 << 20
	// maxFileBytes is more than any volume. A file is read to its end, whatever size was listed, but no further than this.
	maxFileBytes = 2 * volume.MaxBytes
)

// download reads a file a step at a time, and holds it to the hash in its name.
type download struct {
	file
	offset int64
	sofar  hash.Hash
}

func newDownload(f file) *download { return &download{file: f, sofar: sha256.New()} }

// next returns more of the file. None of it may be relied on until it is done.
func (d *download) next(ctx context.Context, s Store) (part []byte, done bool, err error) {
	part, err = s.Read(ctx, d.path(), d.offset, readBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, false, damaged("%s is missing", d.path())
	} else if err != nil {
		return nil, false, fmt.Errorf("read %s: %w", d.path(), err)
	}
	d.sofar.Write(part)
	d.offset += int64(len(part))
	if done = len(part) < readBytes || d.offset > maxFileBytes; done && [sha256.Size]byte(d.sofar.Sum(nil)) != d.sum {
		return nil, false, damaged("%s, with entries %d to %d, fails its checksum", d.path(), d.prev.index+1, d.end.index)
	}
	return part, done, nil
}

// fetch shows all of a file to take, and then says whether it was sound.
func fetch(ctx context.Context, s Store, f file, take func([]byte)) error {
	for d := newDownload(f); ; {
		part, done, err := d.next(ctx, s)
		if take(part); done || err != nil {
			return err
		}
	}
}
