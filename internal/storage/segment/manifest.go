package segment

import (
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
)

const formatVersion = 1

// manifest is the first frame of a segment. It holds the whole state of the log at the
// moment when the segment was created, except for the entries' locations.
type manifest struct {
	salt     uint64 // Goes into the checksums of the segment's other frames.
	mark     topology.Mark
	older    []*segment // In order. Only their numbers, salts, ends and badFrames are stored.
	replicas replicas   // Only their metadata is stored.
}

func (d directory) newManifest(mark topology.Mark, older []*segment, rs replicas) manifest {
	return manifest{salt: d.Random(), mark: mark, older: older, replicas: rs}
}

// manifestSalt makes a manifest's checksum fail in another node's log, or under another
// file name.
func manifestSalt(nodeHash, number uint64) uint64 { return nodeHash + number }

func appendManifest(b []byte, h manifest) []byte {
	b = wire.Uint(wire.Word(wire.Uint(b, formatVersion), h.salt), h.mark)
	b = wire.Uint(b, len(h.older))
	for _, s := range h.older {
		b = wire.Uint(wire.Word(wire.Uint(b, s.number), s.salt), s.end)
	}
	b = wire.Uint(b, len(h.replicas))
	for _, id := range h.replicas.ids() {
		b = appendMetadata(wire.Uint(b, id), &h.replicas[id].metadata)
	}
	for place, s := range h.older {
		if s.badFrames {
			b = wire.Uint(b, place)
		}
	}
	return b
}

func parseManifest(b []byte) (manifest, error) {
	r := wire.NewReader(b)
	if r.Uint() != formatVersion {
		r.Fail()
	}
	h := manifest{salt: r.Word(), mark: topology.Mark(r.Uint()), replicas: make(replicas)}
	for range r.Count() {
		h.older = append(h.older, &segment{number: r.Uint(), salt: r.Word(), end: int64(r.UintUpTo(maxSegmentBytes))})
	}
	for range r.Count() {
		id := topology.ShardID(r.UintUpTo(1<<16 - 1))
		h.replicas[id] = &replica{metadata: readMetadata(&r)}
	}
	for r.Len() > 0 && r.Err() == nil && len(h.older) > 0 {
		h.older[r.UintUpTo(uint64(len(h.older)-1))].badFrames = true
	}
	return h, r.Close()
}
