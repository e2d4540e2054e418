package volume

import (
	"fmt"
	"strings"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// Name is what a file's name says: that it holds the entries after one, through another.
type Name struct {
	After, Last uint64
	Whole       bool // It is a volume, and not a piece.
	Stub        bool // Of such a volume, it has only the Stub.
}

// Name returns the name of the file that s describes.
func (s *Summary) Name() Name { return Name{After: s.Prev.Index, Last: s.End.Index, Whole: s.Whole} }

// AsStub returns the name of a volume's stub, or with false that of the volume itself.
func (n Name) AsStub(stub bool) Name { return Name{n.After, n.Last, n.Whole, stub} }

// Range returns the entries that the file holds.
func (n Name) Range() Range { return Range{n.After + 1, n.Last} }

const rangeFormat = "%013d-%013d."

// String sorts as the entries do.
func (n Name) String() string {
	if n.Stub {
		return fmt.Sprintf(rangeFormat+"stub", n.After, n.Last)
	} else if n.Whole {
		return fmt.Sprintf(rangeFormat+"volume", n.After, n.Last)
	}
	return fmt.Sprintf(rangeFormat+"piece", n.After, n.Last)
}

// ParseName is the inverse of Name.String.
func ParseName(text string) (n Name, ok bool) {
	_, err := fmt.Sscanf(text, rangeFormat, &n.After, &n.Last)
	n.Stub = strings.HasSuffix(text, ".stub")
	n.Whole = n.Stub || strings.HasSuffix(text, ".volume")
	return n, err == nil && n.After < n.Last && n.String() == text
}

// Folder names the folder of a shard's files.
func Folder(id topology.ShardID) string { return strings.ReplaceAll(id.String(), "/", "-") }

// Range is some consecutive entries.
type Range struct{ First, Last uint64 }

// Contains reports whether an entry is among them.
func (r Range) Contains(index uint64) bool { return r.First <= index && index <= r.Last }
