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
}

// Name returns the name of the file that s describes.
func (s *Summary) Name() Name { return Name{s.Prev.Index, s.End.Index, s.Whole} }

// Range returns the entries that the file holds.
func (n Name) Range() Range { return Range{n.After + 1, n.Last} }

const rangeFormat = "%013d-%013d."

// String sorts as the entries do.
func (n Name) String() string {
	if n.Whole {
		return fmt.Sprintf(rangeFormat+"volume", n.After, n.Last)
	}
	return fmt.Sprintf(rangeFormat+"piece", n.After, n.Last)
}

// ParseName is the inverse of Name.String.
func ParseName(text string) (n Name, ok bool) {
	_, err := fmt.Sscanf(text, rangeFormat, &n.After, &n.Last)
	n.Whole = strings.HasSuffix(text, ".volume")
	return n, err == nil && n.After < n.Last && n.String() == text
}

// Folder names the folder of a shard's files.
func Folder(id topology.ShardID) string { return strings.ReplaceAll(id.String(), "/", "-") }

// Range is some consecutive entries.
type Range struct{ First, Last uint64 }

// Contains reports whether an entry is among them.
func (r Range) Contains(index uint64) bool { return r.First <= index && index <= r.Last }
