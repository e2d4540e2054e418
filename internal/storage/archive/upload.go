package archive

import (
	"bytes"
	"context"
	"crypto/md5"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"

	"github.com/kestrel-odds/homeward/internal/storage/volume"
)

const (
	stepBytes = 256 << 10
	// A node's shards write under a third of the slower pace at their peak.
	copyBytesPerSecond, packBytesPerSecond = 128 << 20, 24 << 20
	// maxPieceBytes bounds the entries of a piece, which is put together in memory.
	maxPieceBytes = 16 << 20
)

// uploadVolume checks the node's file after it has hashed it. Rot that came earlier would otherwise get a name that vouched for it.
func (h *holding) uploadVolume(ctx context.Context, name volume.Name) error {
	handle, r, err := h.Disk.OpenVolume(h.id, name)
	if err != nil {
		return err
	}
	defer handle.Close()
	f := file{folder: h.volumes.folder, span: spanOf(r.Summary), kind: "volume"}
	if f.size, err = handle.Size(); err != nil {
		return err
	}
	sum, forS3 := sha256.New(), md5.New()
	if _, err := io.CopyBuffer(io.MultiWriter(sum, forS3), h.paced(ctx, io.NewSectionReader(handle, 0, f.size)), make([]byte, stepBytes)); err != nil {
		return err
	}
	sum.Sum(f.sum[:0])
	for check, done := r.Scrub(), false; !done; {
		var read int64
		read, done = check.Step(stepBytes)
		if err := errors.Join(check.Err, h.pace(ctx, int(read), 4*copyBytesPerSecond)); err != nil {
			return fmt.Errorf("the node's own %v: %w", name, err)
		}
	}
	return h.upload(ctx, f, Content{io.NewSectionReader(handle, 0, f.size), f.size, [md5.Size]byte(forS3.Sum(nil))})
}

// uploadPiece sends the entries that follow the store's reach.
func (h *holding) uploadPiece(ctx context.Context, horizon uint64) error {
	var content bytes.Buffer
	w := volume.NewWriter(&content, h.id, h.reach, false)
	for w.End.Index < horizon && w.Bytes < maxPieceBytes {
		entries, err := h.Disk.Entries(h.id, w.End.Index+1, horizon+1, stepBytes/4)
		if err != nil {
			return err
		}
		before := w.Bytes
		for _, e := range entries {
			if err := w.Add(e); err != nil {
				return err
			}
		}
		if err := h.pace(ctx, int(w.Bytes-before), packBytesPerSecond); err != nil {
			return err
		}
	}
	if err := w.Close(); err != nil {
		return err
	}
	f := file{folder: h.pieces.folder, span: spanOf(w.Summary), sum: sha256.Sum256(content.Bytes()), kind: "piece", size: int64(content.Len())}
	return h.upload(ctx, f, Bytes(content.Bytes()))
}

// upload counts a file as spoiled until it has read it back. Even a write that fails may leave one, which the scrub then reads first.
func (h *holding) upload(ctx context.Context, f file, content Content) error {
	content.Reader = &faithful{h.paced(ctx, content.Reader), f, sha256.New()}
	if err := h.Store.Write(ctx, f.path(), content); err != nil {
		h.scrubber.suspect(h.id, f)
		return fmt.Errorf("write to %s: %w", f.folder, err)
	}
	h.counts.UploadedBytes += f.size
	h.spoiled[f.path()] = true
	if err := h.readBack(ctx, f); err != nil {
		return err
	}
	delete(h.spoiled, f.path())
	return nil
}

func (h *holding) readBack(ctx context.Context, f file) error {
	// If ctx has ended, the next read says so.
	return fetch(ctx, h.Store, f, func(part []byte) { _ = h.pace(ctx, len(part), copyBytesPerSecond) })
}

// faithful withholds the end of a file unless all of it has the hash in its name. So a sound file in a store is never replaced by a bad one.
type faithful struct {
	from  io.Reader
	rest  file // Its size is what has yet to be read.
	sofar hash.Hash
}

func (r *faithful) Read(p []byte) (int, error) {
	n, err := r.from.Read(p)
	r.sofar.Write(p[:n])
	r.rest.size -= int64(n)
	if ended := r.rest.size <= 0 || err == io.EOF; ended && [sha256.Size]byte(r.sofar.Sum(nil)) != r.rest.sum {
		return 0, errors.New("the node's own file changed as it was read")
	}
	return n, err
}

func (a *Archiver) paced(ctx context.Context, from io.Reader) io.Reader {
	owed := 0
	return readerFunc(func(p []byte) (int, error) {
		if owed >= stepBytes {
			if err := a.pace(ctx, owed, copyBytesPerSecond); err != nil {
				return 0, err
			}
			owed = 0
		}
		n, err := from.Read(p)
		owed += n
		return n, err
	})
}

type readerFunc func([]byte) (int, error)

func (f readerFunc) Read(p []byte) (int, error) { return f(p) }
