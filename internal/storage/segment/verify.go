package segment

import (
	"errors"
	"io"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// verifier checks a segment, a piece at a time: every byte, or if its frames are known to
// be bad, its footer and the entries that are still held.
type verifier struct {
	file    readable
	segment segment // A copy, because the tail goes on growing.

	// What is left to check.
	footer bool
	zeros  bool         // Those written ahead of the tail.
	frames *frameReader // Nil if the frames are known to be bad.
	number uint32       // Of the next frame.
	salt   uint64       // Of the next frame.
	held   []heldEntries
}

func newVerifier(f readable, s segment, held []heldEntries, nodeHash uint64) *verifier {
	v := &verifier{file: f, segment: s, footer: s.finalized, zeros: !s.finalized, number: manifestFrame, salt: manifestSalt(nodeHash, s.number)}
	if s.badFrames {
		v.held = held
	} else {
		v.frames = newFrameReader(f, 0, s.end, scanBytes)
	}
	return v
}

func (v *verifier) done() bool {
	framesRead := v.frames == nil || v.frames.offset >= v.segment.end
	return !v.footer && !v.zeros && len(v.held) == 0 && framesRead
}

// next checks the footer, a frame or some entries, and returns roughly how much it read.
func (v *verifier) next() (bytes int, err error) {
	switch {
	case v.footer:
		v.footer = false
		return 0, verifyFooter(v.file, &v.segment)
	case v.zeros:
		// Appends may be overwriting them, so they need only be readable. Open reads them too.
		v.zeros = false
		read, err := io.Copy(io.Discard, io.NewSectionReader(v.file, v.segment.end, maxPreallocateBytes))
		return int(read), err
	case len(v.held) > 0:
		h := &v.held[0]
		bytes, err = h.verifySome(v.file)
		if h.first > h.last {
			v.held = v.held[1:]
		}
		return bytes, err
	default:
		body, err := v.frames.next(v.salt, v.number)
		v.number, v.salt = v.number+1, v.segment.salt
		return frameHeaderBytes + len(body), err
	}
}

// verify checks a segment in one go.
func verify(f readable, s *segment, held []heldEntries, nodeHash uint64) (err error) {
	for v := newVerifier(f, *s, held, nodeHash); err == nil && !v.done(); {
		_, err = v.next()
	}
	return err
}

func verifyFooter(f readable, s *segment) error {
	sum, stop, err := readFooter(f, s)
	if err != nil || len(sum.extents) == 0 {
		return err
	}
	table, hash := sum.extents[0].table, xxh3.New()
	if _, err := io.CopyN(hash, io.NewSectionReader(f, table, stop-table), stop-table); err != nil {
		return err
	}
	if hash.Sum64() != sum.tableChecksum {
		return errors.New("the table fails its checksum")
	}
	return nil
}

// heldEntries is the entries that one replica has in a finalized segment.
type heldEntries struct {
	id topology.ShardID
	location
}

func (rs replicas) heldIn(in *segment) (held []heldEntries) {
	for _, id := range rs.ids() {
		if s := rs[id].spanIn(in); s != nil {
			held = append(held, heldEntries{id, location{span: *s, metadata: rs[id].metadata, end: in.end}})
		}
	}
	return held
}

// verify reads each entry just as a replica would.
func (h heldEntries) verify(f readable) (err error) {
	for err == nil && h.first <= h.last {
		_, err = h.verifySome(f)
	}
	return err
}

// verifySome reads the first entries of h and takes them off it.
func (h *heldEntries) verifySome(f readable) (bytes int, err error) {
	part, r := h.location, entryReader{id: h.id, room: math.MaxInt}
	part.span = h.through(min(h.last, h.first+maxLocatedEntries-1))
	err = r.readAll(f, part)
	h.span = h.from(part.last + 1)
	return math.MaxInt - r.room + len(r.entries)*firstReadBytes, err
}
