package copies

import (
	"fmt"
	"slices"
	"strings"
)

// Doubt is something that may hold bets which cannot be kept.
type Doubt struct {
	Name string // With which the operator gives it up.
	Why  error
	// Rival means that it is one of several, of which any one can be kept.
	Rival bool
}

// Refusal is the error for doubts that the operator has not named.
type Refusal []Doubt

// Refuse returns a Refusal of the doubts that are not given up, or nil if there are none.
func Refuse(doubts []Doubt, givenUp []string) error {
	var r Refusal
	for _, d := range doubts {
		repeated := slices.ContainsFunc(r, func(other Doubt) bool { return other.Name == d.Name })
		if !repeated && !slices.Contains(givenUp, d.Name) {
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
