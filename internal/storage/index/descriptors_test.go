package index

import (
	"errors"
	"syscall"
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// limitedFS can open only so many more files for reading.
type limitedFS struct {
	files.FS
	left int
}

type countedFile struct {
	files.File
	fs *limitedFS
}

func (l *limitedFS) Open(path string) (files.File, error) {
	if l.left == 0 {
		return nil, syscall.EMFILE
	}
	f, err := l.FS.Open(path)
	if err != nil {
		return nil, err
	}
	l.left--
	return countedFile{f, l}, nil
}

func (f countedFile) Close() error {
	f.fs.left++
	return f.File.Close()
}

func TestAnIndexOpensWithMoreRunsThanDescriptors(t *testing.T) {
	known := knownissue.Open(t, "an-index-outgrows-the-descriptors")
	d := newDisk(t, 0)
	x, _ := d.start()
	d.grow(x, mergeWidth-1, 100)
	x = d.open()
	d.store.FS = &limitedFS{FS: d.fs, left: mergeWidth - 2}
	restored, err := x.Restore()
	if err == nil {
		err = findAll(t, x, restored.Applied)
	}
	if err != nil {
		known.Miss(errors.Is(err, syscall.EMFILE), "%v", err)
	}
}
