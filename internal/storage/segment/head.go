package segment

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
)

const formatVersion = 1

// head is the first frame of a segment: the whole state of the log as the
// segment began, but for the places of its entries.
type head struct {
	salt     uint64 // Seeds the checksums of the segment's other frames.
	mark     topology.Mark
	older    []*segment // In order. Only their numbers, salts, ends and scars are stored.
	replicas replicas   // Only their outlines are stored.
}

func (d folder) newHead(mark topology.Mark, older []*segment, rs replicas) head {
	return head{salt: d.Random(), mark: mark, older: older, replicas: rs}
}

// headSalt ties a head to its node and to the name of its file.
func headSalt(stamp, number uint64) uint64 { return stamp + number }

func appendHead(b []byte, h head) []byte {
	b = wire.Uint(wire.Word(wire.Uint(b, formatVersion), h.salt), h.mark)
	b = wire.Uint(b, len(h.older))
	for _, s := range h.older {
		b = wire.Uint(wire.Word(wire.Uint(b, s.number), s.salt), s.end)
	}
	b = wire.Uint(b, len(h.replicas))
	for _, id := range h.replicas.ids() {
		b = appendOutline(wire.Uint(b, id), &h.replicas[id].outline)
	}
	for place, s := range h.older {
		if s.scarred {
			b = wire.Uint(b, place)
		}
	}
	return b
}

func parseHead(b []byte) (head, error) {
	r := wire.NewReader(b)
	if r.Uint() != formatVersion {
		r.Fail()
	}
	h := head{salt: r.Word(), mark: topology.Mark(r.Uint()), replicas: make(replicas)}
	for range r.Count() {
		h.older = append(h.older, &segment{number: r.Uint(), salt: r.Word(), end: int64(r.UintUpTo(maxSegmentBytes))})
	}
	for range r.Count() {
		id := topology.ShardID(r.UintUpTo(1<<16 - 1))
		h.replicas[id] = &replica{outline: readOutline(&r)}
	}
	for r.Len() > 0 && r.Err() == nil && len(h.older) > 0 {
		h.older[r.UintUpTo(uint64(len(h.older)-1))].scarred = true
	}
	return h, r.Close()
}
