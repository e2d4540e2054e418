package feed

import (
	"cmp"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// maxLookBack bounds the search for a cursor's last records. An election leaves two or three entries that have none.
const maxLookBack = 256

// Fingerprint tells a point in one ledger from the same point in a second one, which has used the same epochs. Each
// half is a hash, or zero if that is not known.
//
// Neither would do alone. The last records may lie far back, or have rotted. And a replica remembers only some
// of its landmarks, while a log from before protocol 9 has none.
type Fingerprint struct {
	Entry    uint32 // Of the newest entry with records up to the point. Any other may be the same in both ledgers.
	Landmark uint32 // Of the newest landmark up to there.
}

// FingerprintOf returns what a reader can say of its own place, given the last batch that it has of the shard, or nil.
func FingerprintOf(lastBatch []byte) Fingerprint { return Fingerprint{Entry: hash(lastBatch)} }

// fingerprintAt returns what a replica can say of a point in its log without reading that.
func fingerprintAt(replica *shard.Status, p shard.Point) (s Fingerprint) {
	if l, ok := replica.Landmarks.NewestAt(p.Index); ok {
		s.Landmark = hashLandmark(l)
	}
	return s
}

// hashLastRecords returns Fingerprint.Entry for an entry of a log.
func hashLastRecords(log shard.Log, e shard.Entry) uint32 {
	for range maxLookBack {
		if len(e.Batch()) > 0 || e.Index <= 1 {
			return hash(e.Batch())
		}
		before, err := log.Entries(e.Index-1, e.Index, 0)
		if err != nil {
			break // The reader has had that entry, and need not wait for it to be healed.
		}
		e = before[0]
	}
	return 0
}

// next returns the fingerprint of the entry that follows.
func (s Fingerprint) next(e shard.Entry) Fingerprint {
	if len(e.Batch()) > 0 {
		s.Entry = hash(e.Batch())
	}
	if l, ok := e.Landmark(); ok {
		s.Landmark = hashLandmark(l)
	}
	return s
}

// differs reports whether two fingerprints of one point are known to be of different ledgers.
func (s Fingerprint) differs(other Fingerprint) bool { return s.or(other) != other.or(s) }

// confirms reports whether two fingerprints of one point agree, and not merely because either is unknown.
func (s Fingerprint) confirms(other Fingerprint) bool {
	return !s.differs(other) && (s.Entry != 0 && other.Entry != 0 || s.Landmark != 0 && other.Landmark != 0)
}

// or fills in what s does not know.
func (s Fingerprint) or(other Fingerprint) Fingerprint {
	return Fingerprint{Entry: cmp.Or(s.Entry, other.Entry), Landmark: cmp.Or(s.Landmark, other.Landmark)}
}

func (s Fingerprint) known() bool { return s != Fingerprint{} }

func hashLandmark(l shard.Landmark) uint32 { return hash(wire.Word(wire.Word(nil, l.Index), l.Boot)) }

func hash(b []byte) uint32 { return max(uint32(xxh3.Hash(b)), 1) }
