package sim

import (
	"fmt"
	"path"
	"slices"
	"strings"
)

// KnownMisses lists the cells that are known to miss a limit on time, so that CI can fail for any other.
// Each is a name, in which * stands for any part of one fault. Nothing excuses a broken promise of safety.
type KnownMisses []string

// ParseKnownMisses takes one name to a line. A # begins a comment.
func ParseKnownMisses(text string) (known KnownMisses, err error) {
	for line := range strings.Lines(text) {
		line, _, _ = strings.Cut(line, "#")
		name := strings.TrimSpace(line)
		if _, err := path.Match(name, ""); err != nil {
			return nil, fmt.Errorf("%q: %w", name, err)
		}
		if name != "" {
			known = append(known, name)
		}
	}
	return known, nil
}

// Excuse reports whether a cell kept every promise of safety, and is on the list.
func (k KnownMisses) Excuse(r CellResult) bool {
	return r.Violation == nil && !r.Missed(MissedRefusal) && slices.ContainsFunc(k, func(name string) bool {
		matches, _ := path.Match(name, r.Cell.String())
		return matches
	})
}
