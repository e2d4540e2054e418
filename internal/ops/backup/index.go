package backup

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/copies"
)

// indexedFolder is a backup as package copies takes it: each piece by itself, so that damage to one costs no other.
type indexedFolder struct {
	copies.Source
	folder   Folder
	manifest *Manifest
	files    map[topology.ShardID][]copies.File
	flaws    []error
}

// index reads the footer of every piece, and all of any parts from before there were pieces.
func (f Folder) index(ctx context.Context) (*indexedFolder, error) {
	m, ends, err := f.readFinished()
	if err != nil {
		return nil, err
	} else if m.Format < chainedFormat {
		return nil, errors.New("it is from before the hash chain, and does not say where its records lay in the logs: it can only be restored alone, and whole")
	}
	x := &indexedFolder{folder: f, manifest: m, files: map[topology.ShardID][]copies.File{}}
	x.Source = copies.Source{Name: f.path, Cluster: m.Cluster, ShardsPerHome: ends.ShardsPerHome(), OneHistory: len(m.Trims) == 0}
	x.List = func(_ context.Context, id topology.ShardID, _ uint64) ([]copies.File, error) { return x.files[id], nil }
	heads, err := x.addUnpacked(ctx)
	if m.Heads == nil && err != nil {
		return nil, err
	} else if m.Heads != nil {
		heads = m.Heads
	}
	x.note(err)
	for index, part := range m.Parts {
		if part.Packed {
			x.note(x.addPieces(ctx, partName(index), part.Bytes))
		}
	}
	for slot, id := range topology.Shards(len(heads) / 2) {
		x.Claims = append(x.Claims, copies.Claim{Shard: id, End: heads[slot], Through: m.CompleteBefore, Lineage: m.lineage()})
	}
	x.Unplaced = x.flaws
	return x, ctx.Err()
}

func (x *indexedFolder) note(flaw error) {
	if flaw != nil {
		x.flaws = append(x.flaws, flaw)
	}
}

func (x *indexedFolder) addPieces(ctx context.Context, name string, partBytes int64) error {
	for offset := int64(0); offset < partBytes && ctx.Err() == nil; {
		var size [pieceSizeBytes]byte
		if _, err := (section{x.folder, name, offset, pieceSizeBytes}).ReadAt(size[:], 0); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		piece := section{x.folder, name, offset + pieceSizeBytes, int64(binary.LittleEndian.Uint64(size[:]))}
		if piece.size <= 0 || piece.size > partBytes-piece.offset {
			return fmt.Errorf("%s is damaged at byte %d", name, offset)
		}
		id, file, err := copies.OpenVolume(ctx, piece)
		if x.note(err); err == nil {
			x.files[id] = append(x.files[id], file)
		}
		offset = piece.offset + piece.size
	}
	return nil
}

// section is a piece within a part. It implements copies.Bytes.
type section struct {
	folder       Folder
	part         string
	offset, size int64
}

func (s section) String() string                   { return fmt.Sprintf("%s, from byte %d", s.part, s.offset) }
func (s section) Size() int64                      { return s.size }
func (s section) Open(context.Context) io.ReaderAt { return s }

func (s section) ReadAt(p []byte, offset int64) (int, error) {
	file, err := s.folder.fs.Open(s.folder.join(s.part))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	return io.NewSectionReader(file, s.offset, s.size).ReadAt(p, offset)
}

func (s section) All(context.Context) ([]byte, error) {
	content := make([]byte, s.size)
	if _, err := s.ReadAt(content, 0); err != nil {
		return nil, fmt.Errorf("%v: %w", s, err)
	}
	return content, nil
}

// addUnpacked takes the parts from before there were pieces as one file for each shard, and returns where those end.
func (x *indexedFolder) addUnpacked(ctx context.Context) ([]shardlog.Place, error) {
	old := *x.manifest
	if packed := slices.IndexFunc(old.Parts, func(p Part) bool { return p.Packed }); packed >= 0 {
		old.Parts = old.Parts[:packed]
	}
	ends := slices.Repeat([]shardlog.Place{shardlog.Root}, 2*x.ShardsPerHome)
	err := x.folder.eachEntry(ctx, &old, func(slot int, e shardlog.Entry) error {
		ends[slot] = e.Place()
		return nil
	})
	for slot, id := range topology.Shards(x.ShardsPerHome) {
		if err == nil && ends[slot].Index > 0 {
			file := copies.File{Name: partName(0), Prev: copies.HeadOf(shardlog.Root), End: copies.HeadOf(ends[slot]), Content: &unpacked{folder: x.folder, manifest: &old, slot: slot}}
			x.files[id] = append(x.files[id], file)
		}
	}
	return ends, err
}

// unpacked is one shard's entries in such parts, which can be read only from their beginning. It implements copies.Content.
type unpacked struct {
	folder   Folder
	manifest *Manifest
	slot     int
	ahead    []shardlog.Entry // Those after the last that were asked for.
}

// aheadBytes spares a salvage a reading of the parts for each lot of entries that it copies.
const aheadBytes = 64 << 20

func (u *unpacked) Each(ctx context.Context, visit func(shardlog.Entry) error) error {
	return u.folder.eachEntry(ctx, u.manifest, func(slot int, e shardlog.Entry) error {
		if slot != u.slot {
			return nil
		}
		return visit(e)
	})
}

func (u *unpacked) Entries(ctx context.Context, first, last uint64) ([]shardlog.Entry, error) {
	if len(u.ahead) == 0 || u.ahead[0].Index != first {
		if err := u.readAhead(ctx, first, last); err != nil {
			return nil, err
		}
	}
	count := 0
	for size := 0; count < len(u.ahead) && u.ahead[count].Index <= last && size < generation.MaxReadBytes/2; count++ {
		size += len(u.ahead[count].Data)
	}
	entries := u.ahead[:count]
	u.ahead = u.ahead[count:]
	return entries, nil
}

func (u *unpacked) readAhead(ctx context.Context, first, last uint64) error {
	var entries []shardlog.Entry
	size := 0
	err := u.Each(ctx, func(e shardlog.Entry) error {
		if e.Index >= first {
			entries, size = append(entries, shardlog.Entry{Point: e.Point, Data: bytes.Clone(e.Data)}), size+len(e.Data)
		}
		if e.Index == last || size >= aheadBytes {
			return errEnough
		}
		return nil
	})
	if !errors.Is(err, errEnough) {
		return errors.Join(err, fmt.Errorf("%s no longer has entry %d", partName(0), last))
	}
	u.ahead = entries
	return nil
}
