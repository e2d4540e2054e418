package export

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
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

// file is a sink that keeps a bookmark beside its output. A write is announced in the bookmark, appended
// and synced, and only then does the bookmark move. So the next run knows what a crash may have left
// half written, and cuts off nothing else.
//
// The lock keeps out only other exports. Any other program may rotate, replace or add to the output at any
// moment, so it is opened by name for each write, and held to the bookmark both before and after.
type file struct {
	path     string
	lock     io.Closer
	bookmark bookmark
}

type bookmark struct {
	Format Format `json:"format"`
	Bytes  int64  `json:"bytes"`
	Cursor string `json:"cursor"`
	// Columns is how many a CSV file was begun with. It cannot gain any.
	Columns int `json:"columns"`
	// Ending is the SHA-256 of the endingBytes before Bytes. The bookmarks of earlier releases have none.
	Ending string `json:"ending"`
	// Writing is the length of a write that may have begun at Bytes.
	Writing int64 `json:"writing,omitempty"`
	// HaltBytes is how much of the file of halts comes before the cursor.
	HaltBytes int `json:"halt_bytes,omitempty"`
}

// endingBytes covers several records, whose times tell this file from any other.
// A hash of the whole would have every run read all that was ever exported.
const endingBytes = 4096

// ToFile returns a sink that carries on where the last export to path stopped. Only an empty file may begin after a cursor.
func ToFile(path string, format Format, after string) (Sink, error) {
	lock, err := files.OS.Lock(path + ".lock")
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s (%w): check its folder, and that no other export writes to it", path, err)
	}
	f := &file{path: path, lock: lock, bookmark: bookmark{Format: format, Columns: firstColumns}}
	if err := f.resume(format, after); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func (f *file) bookmarkPath() string { return f.path + ".cursor" }

func (f *file) resume(format Format, after string) error {
	text, err := os.ReadFile(f.bookmarkPath())
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return f.begin(after)
	case err != nil:
		return err
	case json.Unmarshal(text, &f.bookmark) != nil || f.bookmark.Bytes < 0:
		return fmt.Errorf("%s is damaged: export again, to another file", f.bookmarkPath())
	case f.bookmark.Format != format:
		return fmt.Errorf("%s was begun with --format %s: keep to that, or choose another file", f.path, f.bookmark.Format)
	case f.bookmark.Columns < firstColumns || f.bookmark.Columns > len(columns):
		return fmt.Errorf("%s was begun by a newer homeward: run that, or choose another file", f.path)
	case after != "" && f.bookmark.Bytes+int64(f.bookmark.HaltBytes) > 0:
		return fmt.Errorf("%s has begun, and keeps its own cursor: leave out --after", f.path)
	case after != "": // The one that it was first given may have been refused.
		f.bookmark.Cursor = after
	}
	out, err := f.open(f.bookmark)
	if err != nil {
		return err
	}
	defer out.Close()
	if err := errors.Join(out.Truncate(f.bookmark.Bytes), out.Sync()); err != nil {
		return err
	}
	return f.settle(out, f.bookmark)
}

// begin starts an export in a file that is new or empty.
func (f *file) begin(after string) error {
	out, err := os.OpenFile(f.path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return err
	}
	defer out.Close()
	switch info, err := out.Stat(); {
	case err != nil:
		return err
	case !info.Mode().IsRegular():
		return fmt.Errorf("%s is not a plain file: leave out --out to write to standard output", f.path)
	case info.Size() > 0:
		return fmt.Errorf("%s is not empty, and has no %s to say how far it reaches: choose another file", f.path, f.bookmarkPath())
	}
	if _, err := os.Lstat(f.haltsPath()); err == nil {
		return fmt.Errorf("%s is left from an earlier export: move it away too", f.haltsPath())
	}
	return f.settle(out, bookmark{Format: f.bookmark.Format, Cursor: after, Columns: len(columns)})
}

// open returns the output if it is as b describes it. It is open for appending, so that a write leaves
// no hole in a file that has just been truncated, and covers nothing that has just been added.
func (f *file) open(b bookmark) (*os.File, error) {
	out, err := os.OpenFile(f.path, os.O_RDWR|os.O_APPEND, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, f.disturbed("has been moved or removed")
	} else if err != nil {
		return nil, err
	}
	if err := f.compare(out, b); err != nil {
		return nil, errors.Join(err, out.Close())
	}
	return out, nil
}

func (f *file) compare(out *os.File, b bookmark) error {
	info, err := out.Stat()
	if err != nil {
		return err
	}
	if info.Size() < b.Bytes {
		return f.disturbed("is shorter than the last export left it")
	}
	if b.Ending == "" {
		return nil // An earlier release announced no write, so whatever follows Bytes counts as half of one.
	}
	switch ending, err := endingOf(out, b.Bytes); {
	case err != nil:
		return err
	case ending != b.Ending:
		return f.disturbed("has been changed or replaced since the export wrote it")
	case info.Size() > b.Bytes+b.Writing:
		return fmt.Errorf("another program has added to %s: take out what follows its first %d bytes, and export again", f.path, f.bookmark.Bytes)
	}
	return nil
}

func (f *file) disturbed(how string) error {
	return fmt.Errorf("%s %s: put it back, or move it and %s away to begin again", f.path, how, f.bookmarkPath())
}

func endingOf(out *os.File, size int64) (string, error) {
	sum, length := sha256.New(), min(size, endingBytes)
	_, err := io.Copy(sum, io.NewSectionReader(out, size-length, length))
	return hex.EncodeToString(sum.Sum(nil)), err
}

func (f *file) Cursor() string { return f.bookmark.Cursor }

func (f *file) Write(_ context.Context, records []*client.Record, cursor string, halts ...*client.HaltRecord) error {
	at := f.bookmark
	if err := f.canTellApart(records); err != nil {
		return err
	}
	text, err := at.Format.lines(records, at.Bytes == 0, at.Columns)
	if err != nil {
		return err
	}
	out, err := f.open(at)
	if err != nil {
		return err
	}
	defer out.Close() // Sync has reported whatever this could.
	at.Writing = int64(len(text))
	if err := f.save(at); err != nil {
		return err
	}
	_, err = out.Write(text)
	if err := errors.Join(err, out.Sync()); err != nil {
		return err
	}
	at.Bytes, at.Cursor = at.Bytes+at.Writing, cursor
	if at.HaltBytes, err = f.addHalts(halts); err != nil {
		return err
	}
	return f.settle(out, at)
}

// canTellApart refuses a record that would look like a bet, in a CSV file that was begun with no column for its kind.
func (f *file) canTellApart(records []*client.Record) error {
	if f.bookmark.Format != CSV || f.bookmark.Columns > columnsBeforeKind {
		return nil
	}
	for _, r := range records {
		if r.Kind > client.KindChange {
			return fmt.Errorf("%s has no column for a record's kind, and a %s comes next: keep the file, and carry on in a new one, with --format csv --out NEW.csv --after %s",
				f.path, word(r.Kind, "RECORD_KIND_"), f.bookmark.Cursor)
		}
	}
	return nil
}

// settle saves b with no write under way, if the file of that name is still out and ends at b.Bytes.
func (f *file) settle(out *os.File, b bookmark) (err error) {
	b.Writing = 0
	if b.Ending, err = endingOf(out, b.Bytes); err != nil {
		return err
	}
	named, err := f.open(b)
	if err != nil {
		return err
	}
	return errors.Join(f.save(b), named.Close())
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

func (f *file) Close() error { return f.lock.Close() }
