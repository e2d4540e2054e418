package segment

import (
	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

const (
	// footerStepBytes is how much of a table is written for one sync, so that no
	// append has to wait for the disk behind all of it.
	footerStepBytes = 128 << 10
	// summaryReadBytes is enough for the summary of some 400 shards at one read.
	summaryReadBytes = 4 << 10
)

// summary is the first part of a footer. It lies where the frames end.
type summary struct {
	tableChecksum uint64
	extents       []extent
}

func appendSummary(b []byte, s summary) []byte {
	b = wire.Uint(wire.Word(b, s.tableChecksum), len(s.extents))
	for _, r := range s.extents {
		b = wire.Uint(wire.Uint(wire.Uint(b, r.shard), r.first), r.last-r.first)
	}
	return b
}

func parseSummary(b []byte, in *segment) (summary, error) {
	r := wire.NewReader(b)
	s := summary{tableChecksum: r.Word()}
	for range r.Count() {
		id, first := topology.ShardID(r.UintUpTo(1<<16-1)), r.Uint()
		last := first + r.UintUpTo(maxSegmentBytes)
		if first == 0 || last < first {
			r.Fail()
			break
		}
		s.extents = append(s.extents, extent{id, span{segment: in, first: first, last: last}})
	}
	return s, r.Close()
}

// placeExtents lays out the table of a segment whose frames stop at end, and
// returns where the table stops.
func placeExtents(extents []extent, end int64) int64 {
	offset := end + frameHeaderBytes + int64(len(appendSummary(nil, summary{extents: extents})))
	for i := range extents {
		extents[i].table = offset
		offset += extents[i].tableBytes()
	}
	return offset
}

// writeFooter syncs the table before it writes the summary, so that a valid summary proves
// that the table is complete.
func writeFooter(f files.File, s *segment, extents []extent) error {
	table := tableOf(extents)
	frame := appendSummary(beginFrame(nil), summary{xxh3.Hash(table), extents})
	for offset := s.end + int64(len(frame)); len(table) > 0; {
		step := min(len(table), footerStepBytes)
		if err := writeAndSync(f, table[:step], offset); err != nil {
			return err
		}
		table, offset = table[step:], offset+int64(step)
	}
	return writeAndSync(f, finishFrame(frame, s.salt, summaryFrame), s.end)
}

// resyncFooter makes durable a footer that has been read. If its sync failed in an earlier
// process, it may be only in the page cache, where another sync would skip it. That is harmless
// while the frames can rebuild it, so it is written again before they are given up.
func (d directory) resyncFooter(s *segment) error {
	return d.change(s.number, func(f files.File) error {
		_, stop, err := readFooter(f, s)
		if err != nil {
			return err
		}
		footer := make([]byte, stop-s.end)
		if _, err := f.ReadAt(footer, s.end); err != nil {
			return err
		}
		return writeAndSync(f, footer, s.end)
	})
}

// footerOf returns the bytes that writeFooter writes.
func footerOf(s *segment, extents []extent) []byte {
	table := tableOf(extents)
	frame := appendSummary(beginFrame(nil), summary{xxh3.Hash(table), extents})
	return append(finishFrame(frame, s.salt, summaryFrame), table...)
}

func tableOf(extents []extent) (table []byte) {
	for _, r := range extents {
		table = append(table, r.slots...)
	}
	return table
}

// readFooter returns a segment's summary and where its table stops, or errNoFrame
// unless the file is long enough for both.
func readFooter(f readable, s *segment) (summary, int64, error) {
	size, err := f.Size()
	if err != nil {
		return summary{}, 0, err
	}
	body, err := newFrameReader(f, s.end, max(size, s.end), summaryReadBytes).next(s.salt, summaryFrame)
	if err != nil {
		return summary{}, 0, err
	}
	sum, err := parseSummary(body, s)
	stop := placeExtents(sum.extents, s.end)
	if err != nil || stop > size {
		return summary{}, 0, errNoFrame
	}
	return sum, stop, nil
}
