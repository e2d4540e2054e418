package backup

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// A packed part is a sequence of files of package volume, each after its size in 8 bytes. A run adds a piece for each shard
// that has grown. With a file of its own for each, a backup that ran every minute would soon have millions.

const (
	pieceSizeBytes = 8
	// maxUnwrittenBytes bounds the entries that wait in memory, compressed, for their pieces to end.
	maxUnwrittenBytes = 64 << 20
)

// packer sorts entries into a piece for each shard.
type packer struct {
	heads  []shardlog.Place // Of each shard's last entry, by slot.
	pieces []*piece         // Nil for a shard that has none open.
	bytes  int64            // Of the entries in those.
}

type piece struct {
	*volume.Writer
	file bytes.Buffer
}

func newPacker(heads []shardlog.Place) *packer {
	return &packer{heads: slices.Clone(heads), pieces: make([]*piece, len(heads))}
}

func (p *packer) add(slot int, e shardlog.Entry) error {
	if slot >= len(p.heads) {
		return fmt.Errorf("the cluster sent an entry of shard number %d, and has %d shards", slot, len(p.heads))
	}
	if p.pieces[slot] == nil {
		open := new(piece)
		open.Writer = volume.NewWriter(&open.file, topology.Shards(len(p.heads) / 2)[slot], p.heads[slot], false)
		p.pieces[slot] = open
	}
	if err := p.pieces[slot].Add(e); err != nil {
		return fmt.Errorf("the cluster sent entries that are not those of its ledger (%w): try the other region, with --via", err)
	}
	p.heads[slot], p.bytes = e.Place(), p.bytes+int64(len(e.Data))
	return nil
}

// writeTo ends the open pieces.
func (p *packer) writeTo(part io.Writer) error {
	for slot, open := range p.pieces {
		if open == nil {
			continue
		}
		if err := open.Close(); err != nil {
			return err
		}
		size := binary.LittleEndian.AppendUint64(nil, uint64(open.file.Len()))
		if _, err := io.Copy(part, io.MultiReader(bytes.NewReader(size), &open.file)); err != nil {
			return err
		}
		p.pieces[slot] = nil
	}
	p.bytes = 0
	return nil
}

// readPieces visits the entries of a packed part. Their data is good only during the visit.
func readPieces(part io.Reader, shards []topology.ShardID, visit visitor) error {
	var file bytes.Buffer
	for {
		var size [pieceSizeBytes]byte
		_, err := io.ReadFull(part, size[:])
		if file.Reset(); err == io.EOF {
			return nil
		} else if err == nil {
			_, err = io.CopyN(&file, part, int64(binary.LittleEndian.Uint64(size[:])))
		}
		if err != nil {
			return damaged("it cannot be read (%v)", err)
		}
		if err := readPiece(file.Bytes(), shards, visit); errors.Is(err, volume.ErrCorrupt) {
			return damaged("%v", err)
		} else if err != nil {
			return err
		}
	}
}

func readPiece(file []byte, shards []topology.ShardID, visit visitor) error {
	r, err := volume.Open(bytes.NewReader(file), int64(len(file)))
	if err != nil {
		return err
	}
	slot := slices.Index(shards, r.Shard)
	if slot < 0 {
		return damaged("it holds entries of shard %v, and there are %d shards", r.Shard, len(shards))
	}
	if err := r.Prove(func(e shardlog.Entry) error { return visit(slot, e) }).Run(); err != nil {
		return fmt.Errorf("in entries %d to %d of shard %v: %w", r.Prev.Index+1, r.End.Index, r.Shard, err)
	}
	return nil
}
