package segment

import (
	"errors"
	"io"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// verifier checks all that can still be read from a segment: every byte, or if it is
// scarred, its seal and the entries that are held. It works a piece at a time.
type verifier struct {
	file    readable
	segment segment // A copy, because the tail goes on growing.

	// What is left to check.
	seal     bool
	frames   *frameReader // Nil for a scarred segment.
	number   uint32       // Of the next frame.
	salt     uint64       // Of the next frame.
	holdings []holding
}

func newVerifier(f readable, s segment, holdings []holding, stamp uint64) *verifier {
	v := &verifier{file: f, segment: s, seal: s.sealed, number: headFrame, salt: headSalt(stamp, s.number)}
	if s.scarred {
		v.holdings = holdings
	} else {
		v.frames = newFrameReader(f, 0, s.end, scanBytes)
	}
	return v
}

func (v *verifier) done() bool {
	return !v.seal && len(v.holdings) == 0 && (v.frames == nil || v.frames.offset >= v.segment.end)
}

// next checks the seal, a frame or some entries, and returns roughly how much it read.
func (v *verifier) next() (bytes int, err error) {
	switch {
	case v.seal:
		v.seal = false
		return 0, verifySeal(v.file, &v.segment)
	case len(v.holdings) > 0:
		h := &v.holdings[0]
		bytes, err = h.verifySome(v.file)
		if h.first > h.last {
			v.holdings = v.holdings[1:]
		}
		return bytes, err
	default:
		body, err := v.frames.next(v.salt, v.number)
		v.number, v.salt = v.number+1, v.segment.salt
		return frameHeaderBytes + len(body), err
	}
}

// verify checks a segment in one go.
func verify(f readable, s *segment, holdings []holding, stamp uint64) (err error) {
	for v := newVerifier(f, *s, holdings, stamp); err == nil && !v.done(); {
		_, err = v.next()
	}
	return err
}

func verifySeal(f readable, s *segment) error {
	sum, stop, err := readSeal(f, s)
	if err != nil || len(sum.runs) == 0 {
		return err
	}
	table, hash := sum.runs[0].table, xxh3.New()
	if _, err := io.CopyN(hash, io.NewSectionReader(f, table, stop-table), stop-table); err != nil {
		return err
	}
	if hash.Sum64() != sum.tableChecksum {
		return errors.New("the table fails its checksum")
	}
	return nil
}

// holding is the entries that one replica has in a sealed segment.
type holding struct {
	id topology.ShardID
	step
}

func (rs replicas) holdingsIn(in *segment) (holdings []holding) {
	for _, id := range rs.ids() {
		if s := rs[id].spanIn(in); s != nil {
			holdings = append(holdings, holding{id, step{span: *s, outline: rs[id].outline, end: in.end}})
		}
	}
	return holdings
}

// verify reads each entry just as a replica would.
func (h holding) verify(f readable) (err error) {
	for err == nil && h.first <= h.last {
		_, err = h.verifySome(f)
	}
	return err
}

// verifySome reads the first entries of h and takes them off it.
func (h *holding) verifySome(f readable) (bytes int, err error) {
	part, r := h.step, reading{id: h.id, room: math.MaxInt}
	part.span = h.through(min(h.last, h.first+maxStepEntries-1))
	err = r.readStep(f, part)
	h.span = h.from(part.last + 1)
	return math.MaxInt - r.room + len(r.entries)*guessBytes, err
}
