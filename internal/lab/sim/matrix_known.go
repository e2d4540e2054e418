package sim

import (
	"fmt"
	"path"
	"slices"
	"strings"
)

// KnownMisses lists the cells that are known to miss a limit on time, so that CI can fail for any other.
// Nothing excuses a broken promise of safety.
type KnownMisses []knownMiss

type knownMiss struct {
	class Class
	name  string // In which * stands for any part of a layout or of one fault.
}

// ParseKnownMisses takes a class and a name on each line. A # begins a comment.
func ParseKnownMisses(text string) (known KnownMisses, err error) {
	for line := range strings.Lines(text) {
		line, _, _ = strings.Cut(line, "#")
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		if len(words) != 2 || !slices.Contains(Classes, Class(words[0])) {
			return nil, fmt.Errorf("%q is not a class and a name, such as: slow 1+1+1/thin@*/dead@witness-1", strings.TrimSpace(line))
		}
		known = append(known, knownMiss{Class(words[0]), words[1]})
	}
	return known, nil
}

// Excuse reports whether a cell kept every promise of safety, and is on the list. The list is of
// pairs, so it does not excuse what the first fault did alone.
func (k KnownMisses) Excuse(r CellResult) bool {
	if r.Violation != nil || r.Missed(MissedRefusal) || len(r.Phases[0].Misses) > 0 {
		return false
	}
	return slices.ContainsFunc(k, func(known knownMiss) bool {
		matches, _ := path.Match(known.name, r.Cell.String()) // A malformed name matches nothing.
		return matches && known.class == r.Cell.Class()
	})
}
