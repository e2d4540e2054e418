package durable

import (
	"errors"
	"path/filepath"

	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// IncomingName is the file that is being received in a folder. There is one at a time.
const IncomingName = "incoming.tmp"

// writeBackBytes is the most of an incoming file that a sync of the log finds queued ahead of it.
const writeBackBytes = 1 << 20

// Incoming is a file that arrives from elsewhere, in any order. It has no name until it is whole.
type Incoming struct {
	// Check, unless nil, is shown the synced file as the disk has it. Installed, unless nil, is called once it has its name.
	Check     func(files.File) error
	Installed func()

	fs    files.FS
	path  string
	file  files.File
	dirty int
}

// Receive begins the file that is to be at path, and makes its folder if need be.
func Receive(fs files.FS, path string) (*Incoming, error) {
	in := &Incoming{fs: fs, path: path}
	err := MakeDir(fs, filepath.Dir(path))
	if err == nil {
		in.file, err = fs.Create(in.scratch())
	}
	return in, err
}

func (in *Incoming) scratch() string { return filepath.Join(filepath.Dir(in.path), IncomingName) }

// WriteAt implements io.WriterAt.
func (in *Incoming) WriteAt(p []byte, offset int64) (int, error) {
	n, err := in.file.WriteAt(p, offset)
	if in.dirty += n; err == nil && in.dirty >= writeBackBytes {
		in.dirty, err = 0, in.file.WriteBack()
	}
	return n, err
}

// Install durably gives the file its name. If it cannot, it discards the file.
func (in *Incoming) Install() error {
	err := errors.Join(in.file.Sync(), in.file.Close())
	if err == nil && in.Check != nil {
		err = in.readBack()
	}
	if err == nil {
		err = in.fs.Rename(in.scratch(), in.path)
	}
	if err == nil {
		err = in.fs.SyncDir(filepath.Dir(in.path))
	}
	if err != nil {
		return errors.Join(err, in.fs.RemoveAll(in.scratch()), in.fs.RemoveAll(in.path))
	}
	if in.Installed != nil {
		in.Installed()
	}
	return nil
}

func (in *Incoming) readBack() error {
	file, err := in.fs.OpenUncached(in.scratch())
	if err != nil {
		return err
	}
	return errors.Join(in.Check(file), file.Close())
}

// Discard gives the file's room back. If that fails, the next file takes its place.
func (in *Incoming) Discard() { _, _ = in.file.Close(), in.fs.RemoveAll(in.scratch()) }
