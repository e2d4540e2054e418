package archive

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

const (
	// A Library caches 32 MiB of pages, and 8 MiB of footers if all are of volumes of the default size.
	pageBytes, cachedPages, cachedFooters = 8 << 10, 4096, 1024
	// A miss within nearBytes of a file's last fetch is taken for part of a scan, which goes forwards for the feed and
	// backwards for a page of a market. It prefetches out to multiples of scanBytes. A retry fetches only its block.
	nearBytes, scanBytes = 32 << 10, 256 << 10
)

type openKey struct {
	*source
	file
}

// pageKey names an opening, and not a file. So wrong bytes leave the cache when their file is closed.
type pageKey struct {
	*openFile
	offset int64
}

// openFile is a volume in a store, read through the cache.
type openFile struct {
	openKey
	library            *Library
	reader             *volume.Reader
	lastFrom, lastUpTo atomic.Int64 // Of the last fetch.
}

func (l *Library) read(s *source, id topology.ShardID, f file, read func(*volume.Reader) error) (err error) {
	key := openKey{s, f}
	o, cached := l.opened.Get(key)
	if !cached {
		o = &openFile{openKey: key, library: l}
		if o.reader, err = openVolume(o, id, f); err != nil {
			return err
		}
		l.opened.Add(key, o)
	}
	if err = read(o.reader); isOfFile(err) {
		l.opened.Remove(key)
	}
	return err
}

// openVolume refuses a sound file that is not the one which its name promises.
func openVolume(content io.ReaderAt, id topology.ShardID, f file) (*volume.Reader, error) {
	r, err := volume.Open(content, f.size)
	if err == nil && (r.Shard != id || spanOf(r.Summary) != f.span) {
		return nil, damaged("%s holds other entries than its name says", f.path())
	}
	return r, err
}

// ReadAt implements io.ReaderAt, with at most one request.
func (o *openFile) ReadAt(p []byte, offset int64) (n int, _ error) {
	for n < len(p) {
		at := offset + int64(n)
		from := at - at%pageBytes
		content, cached := o.library.pages.Get(pageKey{o, from})
		if !cached {
			var err error
			if from, content, err = o.fetch(at, offset+int64(len(p))); err != nil {
				return n, err
			}
		}
		if at-from >= int64(len(content)) {
			return n, io.EOF
		}
		n += copy(p[n:], content[at-from:])
	}
	return n, nil
}

// fetch reads and caches whole pages around some bytes, and returns them with their offset.
func (o *openFile) fetch(from, upTo int64) (_ int64, content []byte, _ error) {
	unit := int64(pageBytes)
	if last := o.lastUpTo.Load(); last > 0 && from < last+nearBytes && upTo > o.lastFrom.Load()-nearBytes {
		unit = scanBytes
	}
	from, upTo = from/unit*unit, (upTo+unit-1)/unit*unit
	o.lastFrom.Store(from)
	o.lastUpTo.Store(upTo)
	err := o.library.call(o.source, func(ctx context.Context) (err error) {
		content, err = o.store.Read(ctx, o.path(), from, upTo-from)
		return err
	})
	if err != nil {
		return 0, nil, err
	}
	for at := 0; at < len(content); at += pageBytes {
		o.library.pages.Add(pageKey{o, from + int64(at)}, bytes.Clone(content[at:min(at+pageBytes, len(content))]))
	}
	return from, content, nil
}
