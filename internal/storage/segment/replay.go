package segment

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// replayed is the result of replaying one segment: its manifest, updated by its frames.
// The replicas have spans in this segment only.
type replayed struct {
	manifest
	segment *segment
	frames  uint32 // How many were good, the manifest among them.
	last    int64  // Where the last of them starts.

	applied func(record, *replica) // If not nil, it is told of each record once that is applied.
}

// replay reads a segment until a frame is bad, or up to limit. It returns an
// error that wraps errNoFrame if even the manifest is bad.
func (d directory) replay(number uint64, limit int64) (p *replayed, err error) {
	err = d.read(number, func(f files.File) error {
		p, err = d.replayFrom(f, number, limit)
		return err
	})
	return p, err
}

func (d directory) replayFrom(f readable, number uint64, limit int64) (*replayed, error) {
	h, frames, err := d.readManifest(f, number, limit)
	if err != nil {
		return nil, err
	}
	p := &replayed{manifest: h, segment: &segment{number: number, salt: h.salt, end: frames.offset}, frames: 1}
	return p, p.applyFrames(frames)
}

// readManifest also returns a reader of the frames after it, up to limit.
func (d directory) readManifest(f readable, number uint64, limit int64) (manifest, *frameReader, error) {
	size, err := f.Size()
	if err != nil {
		return manifest{}, nil, err
	}
	frames := newFrameReader(f, 0, min(size, limit), scanBytes)
	body, err := frames.next(manifestSalt(d.NodeHash, number), manifestFrame)
	if err != nil {
		return manifest{}, nil, err
	}
	h, err := parseManifest(body)
	return h, frames, err
}

func (p *replayed) applyFrames(frames *frameReader) error {
	for {
		body, err := frames.next(p.salt, p.frames)
		if errors.Is(err, errNoFrame) {
			return nil
		} else if err != nil {
			return err
		}
		if err := p.replicas.applyRecords(body, p.segment, p.segment.end+frameHeaderBytes, p.applied); err != nil {
			return fmt.Errorf("frame %d: %w", p.frames, err)
		}
		p.last, p.segment.end = p.segment.end, frames.offset
		p.frames++
		p.mark++
	}
}

func (rs replicas) applyRecords(body []byte, in *segment, offset int64, applied func(record, *replica)) error {
	for len(body) > 0 {
		rec, size := parseRecord(body)
		if size == 0 || size > len(body) {
			return wire.ErrMalformed
		}
		r := rs.of(rec.shard)
		if err := r.apply(&rec, in, offset); err != nil {
			return err
		}
		if applied != nil {
			applied(rec, r)
		}
		body, offset = body[size:], offset+int64(size)
	}
	return nil
}

// replayNewest replays the newest segment that has a manifest. A crash can leave a newer
// file without one. If that file lost its manifest to damage instead, checkEnd notices,
// because the segment before it has a footer.
func (d directory) replayNewest(numbers []uint64) (*replayed, error) {
	for _, number := range slices.Backward(numbers) {
		if p, err := d.replay(number, maxSegmentBytes); !errors.Is(err, errNoFrame) {
			return p, err
		}
	}
	return nil, Damaged("no segment of this node's has a manifest")
}

// checkEnd returns an error if the newest segment's frames stop at a point that a crash
// cannot explain.
func (d directory) checkEnd(p *replayed) error {
	if p.mark < d.MinMark {
		return Damaged("the log ends at mark %d, but had reached %d", p.mark, d.MinMark)
	}
	return d.read(p.segment.number, func(f files.File) error {
		size, err := f.Size()
		if err != nil {
			return err
		}
		return p.checkRest(f, size)
	})
}

// checkRest returns an error if a good frame lies beyond where the replay stopped.
func (p *replayed) checkRest(f io.ReaderAt, size int64) error {
	if size == p.segment.end {
		return nil
	}
	rest := make([]byte, size-p.segment.end)
	if _, err := f.ReadAt(rest, p.segment.end); err != nil {
		return err
	}
	if allZero := bytes.Count(rest, []byte{0}) == len(rest); !allZero && holdsFrameAfter(rest, p.salt, p.frames) {
		return fmt.Errorf("the log stops after frame %d, but had gone on", p.frames-1)
	}
	return nil
}

// resyncLastFrame makes durable what a replay has read. The last frame may exist only in
// the page cache. If its fsync failed, the kernel has marked those pages clean, and
// another fsync would skip them. So the frame is written again first.
func (d directory) resyncLastFrame(p *replayed) error {
	return d.change(p.segment.number, func(f files.File) error {
		frame := make([]byte, p.segment.end-p.last)
		if _, err := f.ReadAt(frame, p.last); err != nil {
			return err
		}
		return writeAndSync(f, frame, p.last)
	})
}

// assemble gives p's replicas their spans in older segments too. extents must be in the
// order of their segments, so that later entries replace earlier ones.
func (p *replayed) assemble(extents []extent) {
	extents = append(extents, p.replicas.extentsIn(p.segment)...)
	for _, r := range p.replicas {
		r.dropAfter(0)
	}
	for _, extent := range extents {
		p.replicas.of(extent.shard).addSpan(extent.span)
	}
	for _, r := range p.replicas {
		r.trimSpans()
	}
}
