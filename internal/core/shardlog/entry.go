package shardlog

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// A log is a hash chain. Each entry holds the SHA-256 of its parent's hash and of its own index, epoch and content:
//
//	data = kind|chained hash body
//
// Raft takes two logs to be equal up to any entry whose index and epoch they share. That is true of one ledger.
// But if every disk in reach is put back to an old copy, the nodes count their epochs again, and a second
// ledger has other entries at the same points. The chain tells the two apart. It prevents no fork, and picks no winner.
//
// The hash is part of the data, so storage, healing and backups carry the chain without knowing of it.
//
// An entry from before protocol 12 is only `kind body`, or has no data at all. Its hash is that of its
// point, so a trimmed witness, a laggard and a saved cursor all agree on it without reading anything.

// Entry is one item of a shard's log. Data never changes once it is made.
type Entry struct {
	Point
	Data []byte
}

// Point is a position in a log. In one ledger, two logs that hold the same point hold the same entries up to it.
type Point struct {
	Index uint64
	Epoch topology.Epoch
}

// Place is a point and the hash of the entry there. It stands for the whole log up to that entry, in any ledger.
type Place struct {
	Point
	Hash Hash
}

// Hash is an entry's link in the chain. The zero value means that it is not known.
type Hash [sha256.Size]byte

// Root is the place before every log's first entry.
var Root = Place{Hash: UnchainedHash(Point{})}

// The kinds of entry. The numbers are stored.
const (
	EntryBatch    byte = iota + 1 // Records, in the ledger's format.
	EntryGrant                    // The epoch's Grant.
	EntryVouch                    // A node and its boot.
	EntryMembers                  // The members from here on.
	EntryOrigin                   // The backup that a release before protocol 12 restored the log from. Only ever the first.
	EntryLandmark                 // A random number, written by such a release. It means nothing now.
	EntryEpoch                    // Opens an epoch, and names the generation and the owner's boot. Such a release left that entry empty.

	chained byte = 0x80
)

// ChainedHeader is how many bytes of a chained entry come before its body.
const ChainedHeader = 1 + sha256.Size

// Chained reports whether the entry holds its hash, as all do from protocol 12 on.
func (e Entry) Chained() bool { return len(e.Data) >= ChainedHeader && e.Data[0]&chained != 0 }

// MayVouch reports whether the entry is of a kind that can vouch for a boot.
func (e Entry) MayVouch() bool {
	kind, _ := e.Content()
	return kind == EntryVouch || kind == EntryGrant
}

// Content returns a kind of zero for an entry with no data.
func (e Entry) Content() (kind byte, body []byte) {
	switch {
	case e.Chained():
		return e.Data[0] &^ chained, e.Data[ChainedHeader:]
	case len(e.Data) == 0:
		return 0, nil
	}
	return e.Data[0], e.Data[1:]
}

func (e Entry) bodyIf(wanted byte) []byte {
	if kind, body := e.Content(); kind == wanted {
		return body
	}
	return nil
}

// Batch returns the entry's records, in the ledger's format, if it has any.
func (e Entry) Batch() []byte { return e.bodyIf(EntryBatch) }

// Origin returns the note that a restore by a release before protocol 12 left, if this is the entry that holds it.
func (e Entry) Origin() []byte { return e.bodyIf(EntryOrigin) }

// Place returns the hash that the entry claims. Follows checks it.
func (e Entry) Place() Place {
	if e.Chained() {
		return Place{e.Point, Hash(e.Data[1:ChainedHeader])}
	}
	return Place{e.Point, UnchainedHash(e.Point)}
}

// Follows reports whether the entry was made after one with the hash parent, and is unchanged.
// An entry that is not chained makes no such claim, and follows anything.
func (e Entry) Follows(parent Hash) bool {
	kind, body := e.Content()
	return !e.Chained() || linkHash(parent, e.Point, kind, body) == e.Place().Hash
}

// Link returns the entry that holds a batch of records, and comes after parent.
func Link(parent Place, epoch topology.Epoch, batch []byte) Entry {
	return Entry{Point{parent.Index + 1, epoch}, AppendLink(nil, parent, epoch, EntryBatch, batch)}
}

// Unchained returns the entry that a release before protocol 12 wrote for a batch of records, or for none.
func Unchained(at Point, batch []byte) Entry {
	if len(batch) == 0 {
		return Entry{Point: at}
	}
	return Entry{at, append([]byte{EntryBatch}, batch...)}
}

// AppendLink appends the data of the entry that comes after parent.
func AppendLink(b []byte, parent Place, epoch topology.Epoch, kind byte, body []byte) []byte {
	hash := linkHash(parent.Hash, Point{parent.Index + 1, epoch}, kind, body)
	return append(append(append(b, kind|chained), hash[:]...), body...)
}

func linkHash(parent Hash, at Point, kind byte, body []byte) (sum Hash) {
	var room [sha256.Size + 2*8 + 1]byte
	h := sha256.New()
	h.Write(append(appendFixedPoint(append(room[:0], parent[:]...), at), kind))
	h.Write(body)
	h.Sum(sum[:0])
	return sum
}

// UnchainedHash returns the hash of an entry from before protocol 12. It says nothing of the entry's data, or of its cluster.
func UnchainedHash(at Point) Hash { return sha256.Sum256(appendFixedPoint(nil, at)) }

func appendFixedPoint(b []byte, p Point) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, p.Index), uint64(p.Epoch))
}

// Known reports whether h is the hash of some entry, and not the zero value.
func (h Hash) Known() bool { return h != Hash{} }

func (h Hash) String() string { return hex.EncodeToString(h[:]) }

// MarshalText writes the hash as String does.
func (h Hash) MarshalText() ([]byte, error) { return []byte(h.String()), nil }

// UnmarshalText is the inverse of MarshalText.
func (h *Hash) UnmarshalText(text []byte) error {
	decoded, err := hex.AppendDecode(nil, text)
	if err != nil || len(decoded) != len(h) {
		return fmt.Errorf("%q is not a hash, which is %d hexadecimal digits", text, 2*len(h))
	}
	*h = Hash(decoded)
	return nil
}
