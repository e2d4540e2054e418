package copies

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// Doubt is something that may hold bets which cannot be kept.
type Doubt struct {
	Name string // With which the operator gives it up.
	Why  error
	// Rival means that it is one of several, of which any one can be kept.
	Rival bool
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
		if !repeated && !slices.ContainsFunc(givenUp, d.goesWith) {
			r = append(r, d)
		}
	}
	if len(r) == 0 {
		return nil
	}
	return r
}

func (r Refusal) Error() string {
	var text, flags strings.Builder
	text.WriteString("nothing was changed, since there may be bets that cannot be kept:\n")
	for _, d := range r {
		fmt.Fprintf(&text, "  %s: %s\n", d.Name, strings.ReplaceAll(d.Why.Error(), "\n", "\n    "))
		if !d.Rival {
			fmt.Fprintf(&flags, " --give-up '%s'", d.Name)
		}
	}
	text.WriteString("Delete none of those files. Mend what is named, or add a store or a backup that has it, and run the command again.")
	if slices.ContainsFunc(r, func(d Doubt) bool { return d.Rival }) {
		text.WriteString("\nOf histories that differ, only one can be kept: name each of the others with --give-up.")
	}
	if flags.Len() > 0 {
		text.WriteString("\nTo go on without those bets, add" + flags.String())
	}
	return text.String()
}

// Unwrap returns the doubts' causes.
func (r Refusal) Unwrap() (causes []error) {
	for _, d := range r {
		causes = append(causes, d.Why)
	}
	return causes
}
