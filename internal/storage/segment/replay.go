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

// replayed is what one segment says by itself: its head, brought up to date by
// its frames. The replicas have spans in this segment only.
type replayed struct {
	head
	segment *segment
	frames  uint32 // How many were good, the head among them.
	last    int64  // Where the last of them starts.

	applied func(record, *replica) // If not nil, it is told of each record once that is applied.
}

// replay reads a segment until a frame is bad, or up to limit. It returns an
// error that wraps errNoFrame if even the head is bad.
func (d folder) replay(number uint64, limit int64) (p *replayed, err error) {
	err = d.read(number, func(f files.File) error {
		p, err = d.replayFrom(f, number, limit)
		return err
	})
	return p, err
}

func (d folder) replayFrom(f readable, number uint64, limit int64) (*replayed, error) {
	size, err := f.Size()
	if err != nil {
		return nil, err
	}
	frames := newFrameReader(f, 0, min(size, limit), scanBytes)
	body, err := frames.next(headSalt(d.Stamp, number), headFrame)
	if err != nil {
		return nil, err
	}
	h, err := parseHead(body)
	if err != nil {
		return nil, err
	}
	p := &replayed{head: h, segment: &segment{number: number, salt: h.salt, end: frames.offset}, frames: 1}
	return p, p.applyFrames(frames)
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

// replayNewest passes over a file that has no head, because a crash can leave
// one. If it once had a head, the seal of the segment before it gives that away.
func (d folder) replayNewest(numbers []uint64) (*replayed, error) {
	for _, number := range slices.Backward(numbers) {
		if p, err := d.replay(number, maxSegmentBytes); !errors.Is(err, errNoFrame) {
			return p, err
		}
	}
	return nil, Damaged("no segment of this node's has a head")
}

// checkEnd returns an error unless a crash can explain where the newest
// segment's frames stop.
func (d folder) checkEnd(p *replayed) error {
	if p.mark < d.Floor {
		return Damaged("the log ends at mark %d, but had reached %d", p.mark, d.Floor)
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

// settle makes durable what a replay has read. The last frame may have come
// from the kernel's cache alone, and if its sync failed, the kernel believes
// it clean. So it is written again first.
func (d folder) settle(p *replayed) error {
	return d.change(p.segment.number, func(f files.File) error {
		frame := make([]byte, p.segment.end-p.last)
		if _, err := f.ReadAt(frame, p.last); err != nil {
			return err
		}
		return writeAndSync(f, frame, p.last)
	})
}

// assemble gives p's replicas their spans in older segments too. runs must be
// in the order of their segments, so that later entries replace earlier ones.
func (p *replayed) assemble(runs []run) {
	runs = append(runs, p.replicas.runsIn(p.segment)...)
	for _, r := range p.replicas {
		r.dropAfter(0)
	}
	for _, run := range runs {
		p.replicas.of(run.shard).addSpan(run.span)
	}
	for _, r := range p.replicas {
		r.clip()
	}
}
