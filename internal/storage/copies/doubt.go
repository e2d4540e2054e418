package copies

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-odds/homeward/internal/core/generation"
)

// Doubt is something that may hold bets which cannot be kept.
type Doubt struct {
	Name string // With which the operator gives it up.
	Why  error
	// Rival means that it is one of several, of which any one can be kept.
	Rival bool

	hole generation.Hole // Zero, unless it is from DoubtOfHole.
}

const holeName = "%s:%d-%d"

// DoubtOfHole is for some entries inside a log that is kept. Its name is like north/0:41-57.
func DoubtOfHole(h generation.Hole, why error) Doubt {
	return Doubt{Name: fmt.Sprintf(holeName, h.Shard, h.First, h.Last), Why: why, hole: h}
}

// isGivenUp reports whether the names cover all of it. What is left of a hole that has been partly mended needs no new name,
// but one that has grown does. Nor does a name for a log's tail give up a hole: the operator was told of other entries.
func (d Doubt) isGivenUp(names []string) bool {
	if d.hole == (generation.Hole{}) {
		return slices.ContainsFunc(names, d.goesWith)
	}
	var named []generation.Hole
	for _, name := range names {
		shard, entries, _ := strings.Cut(name, ":")
		h := generation.Hole{Shard: d.hole.Shard}
		_, err := fmt.Sscanf(entries, "%d-%d", &h.First, &h.Last)
		if isExact := err == nil && name == fmt.Sprintf(holeName, shard, h.First, h.Last); isExact && shard == h.Shard.String() && h.First <= h.Last {
			named = append(named, h)
		}
	}
	return len(generation.Subtract([]generation.Hole{d.hole}, named)) == 0
}

// goesWith reports whether a name gives it up. A shard from one entry on includes that shard from any later one.
// A salvage needs that, since each refusal frees the nodes, and their logs then grow.
func (d Doubt) goesWith(name string) bool {
	shard, first := tailIn(d.Name)
	named, from := tailIn(name)
	if id, last, isCut := cutIn(name); isCut {
		named, from = id, last+1
	}
	return name == d.Name || named == shard && 0 < from && from <= first
}

// tailIn reads a name such as north/0:41-. For any other, first is zero.
func tailIn(name string) (shard string, first uint64) {
	shard, rest, _ := strings.Cut(name, ":")
	digits, isTail := strings.CutSuffix(rest, "-")
	first, err := strconv.ParseUint(digits, 10, 64)
	if !isTail || err != nil {
		return "", 0
	}
	return shard, first
}

const cutAfter = ":cut-after-"

// cutIn reads a name such as north/0:cut-after-40. It gives up what north/0:41- does, and also says that a salvage kept the entries before.
// No doubt has such a name, so only an operator can come up with one.
func cutIn(name string) (shard string, last uint64, isCut bool) {
	shard, digits, _ := strings.Cut(name, cutAfter)
	last, err := strconv.ParseUint(digits, 10, 64)
	return shard, last, err == nil
}

// Refusal is the error for doubts that the operator has not named.
type Refusal []Doubt

// Refuse returns a Refusal of the doubts that are not given up, or nil if there are none.
func Refuse(doubts []Doubt, givenUp []string) error {
	var r Refusal
	for _, d := range doubts {
		repeated := slices.ContainsFunc(r, func(other Doubt) bool { return other.Name == d.Name })
		if !repeated && !d.isGivenUp(givenUp) {
			r = append(r, d)
		}
	}
	if len(r) == 0 {
		return nil
	}
	return r
}

func (r Refusal) Error() string {
	var text strings.Builder
	text.WriteString("nothing was changed, since there may be bets that cannot be kept:\n")
	for _, d := range r {
		fmt.Fprintf(&text, "  %s: %s\n", d.Name, strings.ReplaceAll(d.Why.Error(), "\n", "\n    "))
	}
	text.WriteString("Delete none of those files. Mend what is named, or add a store or a backup that has it, and run the command again.")
	if slices.ContainsFunc(r, func(d Doubt) bool { return d.Rival }) {
		text.WriteString("\nOf histories that differ, only one can be kept: name each of the others with --give-up.")
	}
	if flags := r.Flags(); flags != "" {
		text.WriteString("\nTo go on without those bets, add" + flags)
	}
	return text.String()
}

// Flags returns what gives up all the doubts but the rivals, with a space before each flag.
func (r Refusal) Flags() string {
	var flags strings.Builder
	for _, d := range r {
		if !d.Rival {
			fmt.Fprintf(&flags, " --give-up '%s'", d.Name)
		}
	}
	return flags.String()
}

// Unwrap returns the doubts' causes.
func (r Refusal) Unwrap() (causes []error) {
	for _, d := range r {
		causes = append(causes, d.Why)
	}
	return causes
}
