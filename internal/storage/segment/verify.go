package segment

import (
	"errors"
	"io"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/storage/files"
)

// verify checks all that can still be read from a segment: every byte, or if it
// is scarred, its seal and the entries that are held. It tells pace of what it
// reads, and gives up if that returns an error.
func verify(f files.File, s *segment, holdings []holding, stamp uint64, pace func(bytes int) error) error {
	if s.sealed {
		if err := verifySeal(f, s); err != nil {
			return err
		}
	}
	if !s.scarred {
		return verifyFrames(f, s, stamp, pace)
	}
	for _, h := range holdings {
		if err := h.verify(f, pace); err != nil {
			return err
		}
	}
	return nil
}

func verifyFrames(f files.File, s *segment, stamp uint64, pace func(bytes int) error) error {
	frames := newFrameReader(f, 0, s.end, scanBytes)
	for number, salt := uint32(headFrame), headSalt(stamp, s.number); frames.offset < s.end; number, salt = number+1, s.salt {
		body, err := frames.next(salt, number)
		if err != nil {
			return err
		}
		if err := pace(frameHeaderBytes + len(body)); err != nil {
			return err
		}
	}
	return nil
}

func verifySeal(f files.File, s *segment) error {
	sum, stop, err := readSeal(f, s)
	if err != nil || len(sum.runs) == 0 {
		return err
	}
	table, hash := sum.runs[0].table, xxh3.New()
	if _, err := io.Copy(hash, io.NewSectionReader(f, table, stop-table)); err != nil {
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
	if !in.scarred {
		return nil // Its frames speak for all.
	}
	for _, id := range rs.ids() {
		if s := rs[id].spanIn(in); s != nil {
			holdings = append(holdings, holding{id, step{span: *s, outline: rs[id].outline, end: in.end}})
		}
	}
	return holdings
}

// verify reads each entry just as a replica would.
func (h holding) verify(f files.File, pace func(bytes int) error) error {
	for first := h.first; first <= h.last; first += maxStepEntries {
		part, r := h.step, reading{id: h.id, room: math.MaxInt}
		part.span = h.from(first).through(min(h.last, first+maxStepEntries-1))
		if err := r.readStep(f, part); err != nil {
			return err
		}
		if err := pace(math.MaxInt - r.room + len(r.entries)*guessBytes); err != nil {
			return err
		}
	}
	return nil
}
