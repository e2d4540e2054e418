package sim

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// KnownMisses has the limits on time that each cell is known to miss, by the cell's name. CI fails
// for any other miss, and for a listed one that has gone. Nothing excuses a broken promise of safety.
type KnownMisses map[string][]Miss

const knownMissesHeader = `# The cells of the matrix that miss a limit on time, and which limits. See journal/matrix.md.
# CI fails for any other miss, and for a listed one that has gone. Many cells are near their limit, so a change of
# timing changes this list. Then run make known-misses, and give the reason for any line that it adds.

`

// ParseKnownMisses takes a cell's name and its misses on each line. A # begins a comment.
func ParseKnownMisses(text string) (KnownMisses, error) {
	known := KnownMisses{}
	for line := range strings.Lines(text) {
		line, _, _ = strings.Cut(line, "#")
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		misses := slices.DeleteFunc(slices.Clone(Misses), func(m Miss) bool { return !slices.Contains(words[1:], string(m)) })
		if _, exists := FindCell(words[0]); !exists || len(misses) == 0 || len(misses) != len(words)-1 {
			return nil, fmt.Errorf("%q is not a cell and its misses, such as: 1+1+1/thin@north:south/dead@witness-1 stall", strings.TrimSpace(line))
		}
		known[words[0]] = misses
	}
	return known, nil
}

// Expects reports whether a cell missed just what the list says, which for most is nothing.
func (k KnownMisses) Expects(r CellResult) bool {
	return r.excusable() && slices.Equal(k[r.Cell.String()], r.misses())
}

// Update makes the list expect a result, unless nothing could excuse it.
func (k KnownMisses) Update(r CellResult) {
	if r.Passed() || !r.excusable() {
		delete(k, r.Cell.String())
	} else {
		k[r.Cell.String()] = r.misses()
	}
}

// String is the inverse of ParseKnownMisses.
func (k KnownMisses) String() string {
	var text strings.Builder
	text.WriteString(knownMissesHeader)
	for _, name := range slices.Sorted(maps.Keys(k)) {
		text.WriteString(name)
		for _, miss := range k[name] {
			text.WriteString(" " + string(miss))
		}
		text.WriteString("\n")
	}
	return text.String()
}

// excusable is false of a broken promise of safety, and of a miss that the first fault caused alone.
func (r CellResult) excusable() bool {
	return r.Violation == nil && !r.Missed(MissedRefusal) && len(r.Phases[0].Misses) == 0
}

func (r CellResult) misses() []Miss {
	return slices.DeleteFunc(slices.Clone(Misses), func(m Miss) bool { return !r.Missed(m) })
}
