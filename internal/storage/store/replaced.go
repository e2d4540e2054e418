package store

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"syscall"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/storage/durable"
)

// A new owner rightly replaces entries that were never committed. But the saved commit index lags by up to a second, so
// just after a boot a replica cannot tell those from its last committed ones. If old disks in several sites have started
// a second ledger, its owner replaces these too, and they may be the only copies of bets that were answered.
// So the records in entries from before this boot are copied out before they are replaced.

const (
	replacedName = "replaced.jsonl"
	// maxReplacedBytes bounds that file, but for the last tails that were added to it. A full one takes the place of the one before.
	maxReplacedBytes = 32 << 20
)

// replacedRecord is one line of that file.
type replacedRecord struct {
	Shard string
	Entry uint64
	*schema.Record
	Unreadable string `json:",omitempty"` // In place of a record: why the entry's, or the rest of them, are missing.
}

// keepReplaced must succeed before ws is stored. The records are nearly always a
// deposed owner's, but the node cannot tell, so it stops rather than destroy them.
func (d *Disk) keepReplaced(ws []shardlog.Write) error {
	var lines bytes.Buffer
	for _, w := range ws {
		if len(w.Entries) == 0 {
			continue
		}
		last, known := d.inherited[w.Shard]
		if !known {
			last = d.log.Stored(w.Shard).Last
		}
		first := w.Entries[0].Index
		if d.inherited[w.Shard] = min(last, first-1); first <= last && !w.Reset {
			d.describe(&lines, w.Shard, first, last)
		}
	}
	if lines.Len() == 0 {
		return nil
	}
	path := filepath.Join(d.dir.join(asideName), replacedName)
	d.logger.Info("an owner replaces entries that this node did not know to be committed, so their records are copied out", "file", path)
	if err := d.appendReplaced(path, lines.Bytes()); err != nil {
		return fmt.Errorf("cannot copy the records that an owner replaces to %s: %w; check the disk and its free space", path, err)
	}
	return nil
}

// describe gives each record a line, and each entry that cannot be read.
func (d *Disk) describe(lines *bytes.Buffer, id topology.ShardID, first, last uint64) {
	encoder := json.NewEncoder(lines)
	for index := first; index <= last; index++ {
		entries, err := d.log.Entries(id, index, index+1, 0)
		if err == nil && entries[0].Batch() != nil {
			err = ledger.Scan(entries[0].Epoch, entries[0].Batch(), func(r *schema.Record) {
				_ = encoder.Encode(replacedRecord{Shard: id.String(), Entry: index, Record: r})
			})
		}
		if err != nil {
			_ = encoder.Encode(replacedRecord{Shard: id.String(), Entry: index, Unreadable: err.Error()})
		}
	}
}

func (d *Disk) appendReplaced(path string, lines []byte) error {
	dir := d.dir
	if !d.Space().Fits(int64(len(lines))) {
		return syscall.ENOSPC
	}
	if err := durable.MakeDir(dir.fs, filepath.Dir(path)); err != nil {
		return err
	}
	open, size := dir.fs.OpenReadWrite, int64(0)
	switch info, err := dir.fs.Stat(path); {
	case errors.Is(err, fs.ErrNotExist):
		open = dir.fs.Create
	case err != nil:
		return err
	case info.Size() >= maxReplacedBytes:
		if err := dir.fs.Rename(path, path+".1"); err != nil {
			return err
		}
		open = dir.fs.Create
	default:
		size = info.Size()
	}
	f, err := open(path)
	if err != nil {
		return err
	}
	_, err = f.WriteAt(lines, size)
	if err = errors.Join(err, f.Sync(), f.Close()); err != nil || size > 0 {
		return err
	}
	return dir.fs.SyncDir(filepath.Dir(path))
}
