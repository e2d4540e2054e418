package export

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/storage/durable"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// file is a sink that keeps a bookmark beside its output. The output is synced before
// the bookmark moves, and whatever a crash left beyond the bookmark is cut off.
type file struct {
	path     string
	out      *os.File
	lock     io.Closer
	bookmark bookmark
}

type bookmark struct {
	Format Format `json:"format"`
	Bytes  int64  `json:"bytes"`
	Cursor string `json:"cursor"`
	// Columns is how many a CSV file was begun with. It cannot gain any.
	Columns int `json:"columns"`
}

// ToFile returns a sink that carries on where the last export to path stopped.
func ToFile(path string, format Format) (Sink, error) {
	lock, err := files.OS.Lock(path + ".lock")
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s (%w): check its folder, and that no other export writes to it", path, err)
	}
	f := &file{path: path, lock: lock, bookmark: bookmark{Format: format, Columns: firstColumns}}
	if f.out, err = os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o600); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	if err := f.resume(format); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func (f *file) bookmarkPath() string { return f.path + ".cursor" }

func (f *file) resume(format Format) error {
	info, err := f.out.Stat()
	if err != nil {
		return err
	}
	text, err := os.ReadFile(f.bookmarkPath())
	switch {
	case errors.Is(err, fs.ErrNotExist) && info.Size() == 0:
		return f.save(bookmark{Format: format, Columns: len(columns)})
	case errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("%s is not empty, and has no %s to say how far it reaches: choose another file", f.path, f.bookmarkPath())
	case err != nil:
		return err
	case json.Unmarshal(text, &f.bookmark) != nil:
		return fmt.Errorf("%s is damaged: export again, to another file", f.bookmarkPath())
	case f.bookmark.Format != format:
		return fmt.Errorf("%s was begun with --format %s: keep to that, or choose another file", f.path, f.bookmark.Format)
	case f.bookmark.Columns < firstColumns || f.bookmark.Columns > len(columns):
		return fmt.Errorf("%s was begun by a newer homeward: run that, or choose another file", f.path)
	case info.Size() < f.bookmark.Bytes:
		return fmt.Errorf("%s is shorter than the last export left it: put it back, or remove %s too and begin again", f.path, f.bookmarkPath())
	}
	return f.out.Truncate(f.bookmark.Bytes)
}

func (f *file) Cursor() string { return f.bookmark.Cursor }

func (f *file) Write(_ context.Context, records []*client.Record, cursor string) error {
	at := f.bookmark
	text, err := at.Format.lines(records, at.Cursor == "", at.Columns)
	if err != nil {
		return err
	}
	_, err = f.out.WriteAt(text, at.Bytes)
	if err := errors.Join(err, f.out.Sync()); err != nil {
		return err
	}
	at.Bytes += int64(len(text))
	at.Cursor = cursor
	return f.save(at)
}

func (f *file) save(b bookmark) error {
	text, err := json.Marshal(b)
	if err != nil {
		return err
	}
	if err := durable.Replace(files.OS, f.bookmarkPath(), f.bookmarkPath()+".tmp", append(text, '\n')); err != nil {
		return err
	}
	f.bookmark = b
	return nil
}

func (f *file) Close() error { return errors.Join(f.out.Close(), f.lock.Close()) }
