package backup

import (
	"bufio"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"syscall"

	"google.golang.org/protobuf/encoding/protodelim"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/durable"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

const bufferBytes = 256 << 10

func partName(index int) string { return fmt.Sprintf("%06d.part", index+1) }

// partWriter is a part that no manifest names yet.
type partWriter struct {
	file  files.File
	out   *bufio.Writer
	sum   hash.Hash
	bytes int64
}

func (f Folder) createPart(index int) (*partWriter, error) {
	file, err := f.fs.Create(f.join(partName(index)))
	if err != nil {
		return nil, err
	}
	p := &partWriter{file: file, sum: sha256.New()}
	p.out = bufio.NewWriterSize(io.MultiWriter(p.sum, files.WriteThrough{File: file}), bufferBytes)
	return p, nil
}

func (p *partWriter) add(b *pb.LogEntry) error {
	_, err := protodelim.MarshalTo(p, b)
	return err
}

func (p *partWriter) Write(b []byte) (int, error) {
	p.bytes += int64(len(b))
	return p.out.Write(b)
}

// finishPart makes a part durable, and its name too.
func (f Folder) finishPart(p *partWriter) (Part, error) {
	err := errors.Join(p.out.Flush(), p.file.Sync(), p.file.Close(), f.fs.SyncDir(f.path))
	return Part{Bytes: p.bytes, SHA256: fmt.Sprintf("%x", p.sum.Sum(nil))}, err
}

// visitor takes an entry of the shard that has a slot in topology.Shards. It must keep none of its memory.
type visitor = func(slot int, e shardlog.Entry) error

// errEnough is for a visitor that wants no more entries. It comes back only if those that it has had are sound.
var errEnough = errors.New("no more entries are wanted")

// eachEntry visits every entry of a backup, each shard's in order. A part's checksum is known only
// at its end, so nothing that visit did may be relied on until eachEntry has returned nil or errEnough.
func (f Folder) eachEntry(ctx context.Context, m *Manifest, visit visitor) error {
	return f.eachEntryIn(ctx, nil, m, visit)
}

// eachEntryIn is eachEntry, but unless l is nil it visits different shards' entries side by side.
func (f Folder) eachEntryIn(ctx context.Context, l *lanes, m *Manifest, visit visitor) error {
	if m.Format < chainedFormat {
		return f.eachRenumbered(ctx, m, visit)
	}
	first := 0
	if m.BareParts > 0 {
		if err := f.eachCompleted(ctx, m, visit); err != nil {
			return err
		}
		first = m.BareParts + 1
	}
	return f.readPartsIn(ctx, l, m, first, len(m.Parts), func(e *pb.LogEntry) error { return visit(int(e.Shard), decodeEntry(e)) })
}

func decodeEntry(e *pb.LogEntry) shardlog.Entry {
	return shardlog.Entry{Point: shardlog.Point{Index: e.Index, Epoch: topology.Epoch(e.Epoch)}, Data: e.Data}
}

// readParts visits what is stored in the parts from lo up to hi, all of which is of the manifest's shards.
func (f Folder) readParts(ctx context.Context, m *Manifest, lo, hi int, visit func(*pb.LogEntry) error) error {
	return f.readPartsIn(ctx, nil, m, lo, hi, visit)
}

func (f Folder) readPartsIn(ctx context.Context, l *lanes, m *Manifest, lo, hi int, visit func(*pb.LogEntry) error) error {
	ends, err := m.ends()
	shards := topology.Shards(ends.ShardsPerHome())
	for index := lo; index < hi && err == nil; index++ {
		if err = ctx.Err(); err != nil {
			break
		}
		err = f.readPart(l, partName(index), m.Parts[index], shards, func(e *pb.LogEntry) error {
			if int(e.Shard) >= len(ends.Places) {
				return damaged("it holds an entry of shard number %d, and there are %d shards", e.Shard, len(ends.Places))
			}
			if m.trims(index, int(e.Shard), e.Index) {
				return nil
			}
			return visit(e)
		})
	}
	if l != nil {
		return cmp.Or(l.wait(), err)
	}
	return err
}

// readPart may leave some pieces to l, unless that is nil.
func (f Folder) readPart(l *lanes, name string, part Part, shards []topology.ShardID, visit func(*pb.LogEntry) error) error {
	inPart := func(err error) error {
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		return nil
	}
	if l != nil && !part.Packed && l.wait() != nil { // Its entries must not overtake any.
		return errLaneFailed
	}
	return inPart(f.readChecked(name, part, func(in *bufio.Reader) error {
		if !part.Packed {
			return readUnpacked(in, visit)
		}
		return eachPiece(in, shards, func(slot, bytes int, r *volume.Reader) error {
			read := func() error {
				stored := &pb.LogEntry{Shard: uint32(slot)}
				return readPiece(r, func(e shardlog.Entry) error {
					stored.Index, stored.Epoch, stored.Data = e.Index, uint64(e.Epoch), e.Data
					return visit(stored)
				})
			}
			if l == nil {
				return read()
			}
			return l.add(slot, bytes, func() error { return inPart(read()) })
		})
	}))
}

// readChecked lets decode read some of a part, and then holds all of it to its checksum.
func (f Folder) readChecked(name string, part Part, decode func(*bufio.Reader) error) error {
	file, err := f.fs.Open(f.join(name))
	if errors.Is(err, fs.ErrNotExist) {
		return damaged("it is missing")
	} else if err != nil {
		return err
	}
	defer file.Close()
	sum := sha256.New()
	in := bufio.NewReaderSize(io.TeeReader(file, sum), bufferBytes)
	if err = decode(in); err != nil && !errors.Is(err, errEnough) {
		return err
	}
	if _, err := io.Copy(io.Discard, in); err != nil {
		return err
	}
	if fmt.Sprintf("%x", sum.Sum(nil)) != part.SHA256 {
		return damaged("it fails its checksum")
	}
	return err
}

func readUnpacked(part *bufio.Reader, visit func(*pb.LogEntry) error) error {
	for {
		b := new(pb.LogEntry)
		if err := protodelim.UnmarshalFrom(part, b); err == io.EOF {
			return nil
		} else if err != nil {
			return damaged("it cannot be read (%v)", err)
		}
		if err := visit(b); err != nil {
			return err
		}
	}
}

// checkSomeParts looks at the size of each part, since no later one can be restored without it. It also holds them to their
// checksums, up to checkBytes, and notes where to go on. To read years of them in each run would leave hours between two.
func (f Folder) checkSomeParts(ctx context.Context, m *Manifest) error {
	first, read := max(m.NextChecked, 0), int64(0)
	for i := range m.Parts {
		index := (first + i) % len(m.Parts)
		name, part := partName(index), m.Parts[index]
		if info, err := f.fs.Stat(f.join(name)); err != nil || info.Size() != part.Bytes {
			return damaged("%s is missing, or not of the size that was written", name)
		} else if f.checkBytes > 0 && read >= f.checkBytes {
			continue
		}
		if err := f.readChecked(name, part, func(*bufio.Reader) error { return ctx.Err() }); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		read, m.NextChecked = read+part.Bytes, (index+1)%len(m.Parts)
	}
	m.Unchecked = m.Bytes() - read
	return nil
}

// syncCopy makes durable a backup that another program may just have copied here. cp, mv and rsync do
// not sync, so a power cut could otherwise ruin a backup that had been called good.
func (f Folder) syncCopy(m *Manifest) error {
	for index := range m.Parts {
		file, err := f.fs.Open(f.join(partName(index)))
		if err != nil {
			return err
		}
		if err := errors.Join(unlessReadOnly(file.Sync()), file.Close()); err != nil {
			return err
		}
	}
	return errors.Join(unlessReadOnly(durable.SyncAll(f.fs, f.join(manifestName))), unlessReadOnly(f.fs.SyncDir(f.path)))
}

// unlessReadOnly passes over a medium that cannot be written, and so has nothing to sync.
func unlessReadOnly(err error) error {
	if errors.Is(err, syscall.EROFS) || errors.Is(err, syscall.EINVAL) {
		return nil
	}
	return err
}
