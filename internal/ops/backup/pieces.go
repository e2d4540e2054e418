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

// packer sorts entries into a piece for each shard, and compresses those side by side.
type packer struct {
	heads  []shardlog.Place // Of each shard's last entry that has been written, by slot.
	pieces []*piece         // Nil for a shard that has none open.
	bytes  int64            // Of the entries in those.
	lanes  *lanes
}

type piece struct {
	*volume.Writer
	file    bytes.Buffer
	waiting bundle
}

func newPacker(heads []shardlog.Place) *packer {
	return &packer{heads: slices.Clone(heads), pieces: make([]*piece, len(heads)), lanes: newLanes(len(heads))}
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
	if p.bytes += int64(len(e.Data)); p.pieces[slot].waiting.add(e) && p.compress(slot) != nil {
		return p.lanes.wait()
	}
	return nil
}

// compress starts on the entries that wait for a piece.
func (p *packer) compress(slot int) error {
	open := p.pieces[slot]
	entries := open.waiting.take()
	return p.lanes.add(slot, bundleBytes, func() error {
		for _, e := range entries {
			if err := open.Add(e); err != nil {
				return fmt.Errorf("the cluster sent entries that are not those of its ledger (%w): try the other region, with --via", err)
			}
		}
		return nil
	})
}

// writeTo ends the open pieces.
func (p *packer) writeTo(part io.Writer) error {
	for slot, open := range p.pieces {
		if open != nil {
			_, _ = p.compress(slot), p.lanes.add(slot, 0, open.Close) // wait reports any failure.
		}
	}
	if err := p.lanes.wait(); err != nil {
		return err
	}
	for slot, open := range p.pieces {
		if open == nil {
			continue
		}
		p.heads[slot] = open.End
		size := binary.LittleEndian.AppendUint64(nil, uint64(open.file.Len()))
		if _, err := io.Copy(part, io.MultiReader(bytes.NewReader(size), &open.file)); err != nil {
			return err
		}
		p.pieces[slot] = nil
	}
	p.bytes = 0
	return nil
}

// eachPiece opens the pieces of a packed part. They are in memory, and visit may keep them.
func eachPiece(part io.Reader, shards []topology.ShardID, visit func(slot, bytes int, r *volume.Reader) error) error {
	for {
		var size [pieceSizeBytes]byte
		var file bytes.Buffer
		_, err := io.ReadFull(part, size[:])
		if n := binary.LittleEndian.Uint64(size[:]); err == io.EOF {
			return nil
		} else if err == nil {
			file.Grow(int(min(n, maxUnwrittenBytes)) + bytes.MinRead)
			_, err = io.CopyN(&file, part, int64(n))
		}
		if err != nil {
			return damaged("it cannot be read (%v)", err)
		}
		r, err := volume.Open(bytes.NewReader(file.Bytes()), int64(file.Len()))
		if err != nil {
			return asDamage(err)
		}
		slot := slices.Index(shards, r.Shard)
		if slot < 0 {
			return damaged("it holds entries of shard %v, and there are %d shards", r.Shard, len(shards))
		}
		if err := visit(slot, file.Len(), r); err != nil {
			return err
		}
	}
}

// readPiece visits a piece's entries. Their data is good only during the visit.
func readPiece(r *volume.Reader, visit func(shardlog.Entry) error) error {
	prove := func(visit func(shardlog.Entry) error) error { return r.Prove(visit).Run() }
	if err := readAhead(prove, visit); err != nil {
		return asDamage(fmt.Errorf("in entries %d to %d of shard %v: %w", r.Prev.Index+1, r.End.Index, r.Shard, err))
	}
	return nil
}

func asDamage(err error) error {
	if errors.Is(err, volume.ErrCorrupt) {
		return damaged("%v", err)
	}
	return err
}
