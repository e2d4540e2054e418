package registry

import (
	"strconv"
	"strings"
)

// A command that gets no answer asks another node, but its first attempt may live on in a node that was paused.
// If that were made later, it could undo what the operator has done since. So each attempt names the position
// that its command saw, and is refused if a node or region has been changed since, as the attempt that succeeds does.

// IfAtHeader carries Change.IfAt on a call to NodeService.
const IfAtHeader = "Homeward-If-Registry-At"

const movedOn = "the registry has moved on, to position "

// ParseIfAt returns nil unless the text is a position.
func ParseIfAt(text string) *uint64 {
	position, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		return nil
	}
	return &position
}

// MovedOnTo returns where the registry is, if a refusal was for Change.IfAt, or else nil.
func MovedOnTo(refusal string) *uint64 {
	_, position, _ := strings.Cut(refusal, movedOn)
	return ParseIfAt(position)
}

// OutdatesAttempts reports whether a change is about a node, a shard or a region. Even a note may be.
func (c Change) OutdatesAttempts() bool {
	return c.Node.ID != 0 && c.Kind != SafeguardsAsked || c.Shard != 0 || c.Kind == RegionEmptied || c.Kind == RegionReturned
}

// CheckIfAt is the part of Check that must be made against a registry that has been recorded, and not one from With.
func (r *Registry) CheckIfAt(c Change) error {
	return r.Check(Change{Kind: Noted, IfAt: c.IfAt}, Shape{})
}
