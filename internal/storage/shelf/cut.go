package shelf

import (
	"errors"
	"io"
	"path/filepath"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/storage/files"
	"github.com/kestrel-odds/homeward/internal/storage/space"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

// keepCutVolume sets aside a copy of the volume in the middle of which a salvage has ended a log. The log needs its first part, so
// the file stays until it is replaced by only that. A salvage cuts through one that is damaged, but most of the rest may be sound.
func (w *worker) keepCutVolume(id topology.ShardID, reach uint64, aside func() (string, error)) error {
	if reach >= w.reachAtOpen[id] { // Only a salvage takes a log back, and does so as its node starts.
		return nil
	}
	delete(w.reachAtOpen, id)
	f := w.find(id, reach)
	if f == nil || f.missing || f.Stub || f.Last == reach {
		return nil
	}
	to, err := aside()
	if err != nil {
		return err
	}
	name := f.Name.String()
	return errors.Join(w.copyReadable(filepath.Join(w.folder(id), name), filepath.Join(to, volume.Folder(id)+"."+name)), w.FS.SyncDir(to))
}

// copyReadable puts zeros in place of what cannot be read.
func (s *Shelf) copyReadable(from, to string) error {
	source, err := s.FS.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	size, err := source.Size()
	if err != nil {
		return err
	} else if !space.Of(s.FS, s.Dir).Affords(size) {
		return errors.New("the disk has no room for it")
	}
	target, err := s.FS.Create(to)
	if err != nil {
		return err
	}
	buffer := make([]byte, 64<<10)
	for offset := int64(0); offset < size && err == nil; offset += int64(len(buffer)) {
		part := buffer[:min(size-offset, int64(len(buffer)))]
		clear(part)
		if _, err = source.ReadAt(part, offset); err == nil || err == io.EOF || files.Unreadable(err) {
			_, err = target.Write(part)
		}
	}
	return errors.Join(err, target.Sync(), target.Close())
}
