package schema

import (
	"encoding/binary"
	"math"
	"slices"
	"sort"

	"github.com/kestrel-odds/homeward/internal/base/wire"
)

// Selections is a set of a market's selections: four bytes each, in increasing order. It is a
// string so that Rules can be compared, and copied without sharing anything that may change.
type Selections string

// MaxRemoved is how many of a market's selections may be removed.
const MaxRemoved = 256

const selectionSize = 4

// SelectionsOf returns the set of some selections, which may be in any order, and repeat.
func SelectionsOf(selections ...uint32) Selections {
	var set []byte
	for _, n := range slices.Compact(slices.Sorted(slices.Values(selections))) {
		set = binary.BigEndian.AppendUint32(set, n)
	}
	return Selections(set)
}

// Len returns the size of the set.
func (s Selections) Len() int { return len(s) / selectionSize }

func (s Selections) at(i int) uint32 {
	return binary.BigEndian.Uint32([]byte(s[i*selectionSize:][:selectionSize]))
}

// Has reports whether a selection is in the set.
func (s Selections) Has(selection uint32) bool {
	if s == "" {
		return false
	}
	i := sort.Search(s.Len(), func(i int) bool { return s.at(i) >= selection })
	return i < s.Len() && s.at(i) == selection
}

// List returns the selections in increasing order, or nil if there are none.
func (s Selections) List() (list []uint32) {
	for i := range s.Len() {
		list = append(list, s.at(i))
	}
	return list
}

// Batches, checkpoints and messages share this encoding.
//
//	selections = count selection*

func AppendSelections(b []byte, s Selections) []byte {
	b = wire.Uint(b, s.Len())
	for i := range s.Len() {
		b = wire.Uint(b, s.at(i))
	}
	return b
}

func ReadSelections(r *wire.Reader) Selections {
	list := make([]uint32, r.UintUpTo(MaxRemoved))
	if len(list) == 0 {
		return ""
	}
	for i := range list {
		list[i] = uint32(r.UintUpTo(math.MaxUint32))
	}
	return SelectionsOf(list...)
}
