package registry

import (
	"strconv"
	"strings"
)

// A command that gets no answer asks another node, but its first attempt may live on in a node that was paused.
// If that were made later, it could undo what the operator has done since. So each attempt names the position
// that it was meant for. The attempt that succeeds moves the registry past that.

// IfAtHeader carries Change.IfAt on a call to NodeService. An earlier release ignores it.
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
