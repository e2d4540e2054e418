package export

import (
	"cmp"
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
	"golang.org/x/sync/errgroup"
)

// file is a sink that keeps a bookmark beside its outputs. A write is announced in the bookmark, appended
// and synced, and only then does the bookmark move. So the next run knows what a crash may have left
// half written, and cuts off nothing else.
// The lock keeps out only other exports.
type file struct {
	path     string
	lock     io.Closer
	bookmark bookmark
}

type bookmark struct {
	Format Format `json:"format"`
	extent        // Of the records.
	settled
	// Unfinished takes the place of that in the saved form, while a write is announced. The files may then reach beyond the
	// cursor, and another that began after it would repeat their records. With no columns, an earlier release refuses the bookmark.
	Unfinished *unfinished `json:"unfinished,omitempty"`
	// Entries is zero until the first entry, since a ledger with no funds needs no file for them.
	Entries extent `json:"entries,omitzero"`
	Halts   extent `json:"halts,omitzero"` // Likewise.
	// HaltBytes is all that an earlier release kept of Halts.
	HaltBytes int64 `json:"halt_bytes,omitempty"`
}

type settled struct {
	Cursor string `json:"cursor,omitempty"`
	// Columns is how many a CSV file was begun with. It cannot gain any.
	Columns int `json:"columns"`
}

// unfinished is settled under other names, which no search for the cursor finds.
type unfinished struct {
	Cursor  string `json:"export_to_this_file_again_from"`
	Columns int    `json:"with_columns"`
}

func (b bookmark) encode() ([]byte, error) {
	if b.Writing+b.Entries.Writing+b.Halts.Writing > 0 {
		b.Unfinished, b.settled = new(unfinished(b.settled)), settled{}
	}
	return json.Marshal(b)
}

func (b *bookmark) decode(text []byte) error {
	err := json.Unmarshal(text, b)
	if b.Unfinished != nil {
		b.settled, b.Unfinished = settled(*b.Unfinished), nil
	}
	return err
}

// ToFile returns a sink that carries on where the last export to path stopped. Only an empty file may begin after a cursor.
func ToFile(path string, format Format, after string) (Sink, error) {
	lock, err := files.OS.Lock(path + ".lock")
	if err != nil {
		return nil, fmt.Errorf("cannot lock %s (%w): check its folder, and that no other export writes to it", path, err)
	}
	f := &file{path: path, lock: lock}
	if err := f.resume(format, after); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}

func (f *file) bookmarkPath() string { return f.path + ".cursor" }

func (f *file) records() output { return output{f.path, f.bookmarkPath(), f.bookmark.Bytes} }

func (f *file) entries() output {
	return output{f.path + ".entries", f.bookmarkPath(), f.bookmark.Entries.Bytes}
}

func (f *file) halts() output {
	return output{f.path + ".halts", f.bookmarkPath(), f.bookmark.Halts.Bytes}
}

// part is an output, and its place in a bookmark.
type part struct {
	output
	at *extent
}

// parts returns the records, the entries and the halts.
func (f *file) parts(b *bookmark) []part {
	return []part{{f.records(), &b.extent}, {f.entries(), &b.Entries}, {f.halts(), &b.Halts}}
}

func (f *file) resume(format Format, after string) error {
	f.bookmark = bookmark{Format: format, settled: settled{Columns: firstColumns}}
	text, err := os.ReadFile(f.bookmarkPath())
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return f.begin(after)
	case err != nil:
		return err
	case f.bookmark.decode(text) != nil || min(f.bookmark.Bytes, f.bookmark.Entries.Bytes, f.bookmark.HaltBytes) < 0:
		return fmt.Errorf("%s is damaged: export again, to another file", f.bookmarkPath())
	case f.bookmark.Format != format:
		return fmt.Errorf("%s was begun with --format %s: keep to that, or choose another file", f.path, f.bookmark.Format)
	case f.bookmark.Columns < firstColumns || f.bookmark.Columns > len(columns):
		return fmt.Errorf("%s was begun by a newer homeward: run that, or choose another file", f.path)
	case after != "" && f.bookmark.Bytes+f.bookmark.Entries.Bytes+f.bookmark.HaltBytes > 0:
		return fmt.Errorf("%s has begun, and keeps its own cursor: leave out --after", f.path)
	case after != "": // The one that it was first given may have been refused.
		f.bookmark.Cursor = after
	}
	next := f.bookmark
	if next.Halts.Bytes != next.HaltBytes {
		next.Halts = extent{Bytes: next.HaltBytes}
	}
	// An earlier release announced no halts, so it may have been killed just after it wrote its first.
	_, err = os.Lstat(f.halts().path)
	begun := []bool{true, next.Entries != extent{}, next.Halts != extent{} || err == nil && next.Sum == nil}
	for i, p := range f.parts(&next) {
		if !begun[i] {
			continue
		}
		if *p.at, err = p.cutBack(*p.at); err != nil {
			return err
		}
	}
	return f.save(next)
}

// begin starts an export in a file that is new or empty.
func (f *file) begin(after string) error {
	empty, err := f.records().create()
	if err != nil {
		return err
	}
	for _, beside := range []string{f.halts().path, f.entries().path} {
		if _, err := os.Lstat(beside); err == nil {
			return fmt.Errorf("%s is left from an earlier export: move it away too", beside)
		}
	}
	return f.save(bookmark{Format: f.bookmark.Format, extent: empty, settled: settled{after, len(columns)}})
}

func (f *file) Cursor() string { return f.bookmark.Cursor }

func (f *file) Write(_ context.Context, page *client.FeedPage) error {
	at := f.bookmark
	records, badRecord := at.Format.lines(page.Records, at.Bytes == 0, at.Columns)
	entries, badEntry := at.Format.entryLines(page.Entries, at.Entries.Bytes == 0 && len(page.Entries) > 0, at.Columns)
	err := cmp.Or(badRecord, badEntry)
	if errors.Is(err, errNoColumn) {
		return fmt.Errorf("%s %w: keep the file, and carry on in a new one, with --format csv --out NEW.csv --after %s", f.path, err, at.Cursor)
	}
	if err != nil {
		return err
	}
	halts, err := haltLines(page.Halts)
	if err != nil {
		return err
	}
	texts := [][]byte{records, entries, halts}
	if err := f.announce(texts); err != nil {
		return err
	}
	if err = f.add(texts, page.Cursor); err == nil {
		return nil
	}
	// The operator may carry on in another file, after this one's cursor. So nothing may stay beyond that.
	if f.resume(at.Format, "") != nil {
		return fmt.Errorf("%w\n%s may hold records beyond its cursor, until an export to it has cut them off", err, f.path)
	}
	return err
}

// announce saves the lengths that are about to be appended to the parts. It looks at them first, or
// the next run would take what another program had added for half of this write, and cut it off.
func (f *file) announce(texts [][]byte) (err error) {
	next := f.bookmark
	for i, p := range f.parts(&next) {
		if *p.at != (extent{}) {
			*p.at, err = p.check(*p.at)
		} else if len(texts[i]) > 0 {
			*p.at, err = p.create()
		}
		if err == nil {
			err = p.at.announce(texts[i])
		}
		if err != nil {
			return err
		}
	}
	return f.save(next)
}

// add makes the write that has been announced.
func (f *file) add(texts [][]byte, cursor string) error {
	next := f.bookmark
	var writes errgroup.Group
	for i, p := range f.parts(&next) {
		if len(texts[i]) > 0 {
			writes.Go(func() (err error) {
				*p.at, err = p.add(*p.at, texts[i])
				return err
			})
		}
	}
	if err := writes.Wait(); err != nil {
		return err
	}
	next.Cursor, next.HaltBytes = cursor, next.Halts.Bytes
	return f.save(next)
}

func (f *file) save(b bookmark) error {
	text, err := b.encode()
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
