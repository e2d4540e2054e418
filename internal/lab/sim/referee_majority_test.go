package sim

import (
	"strings"
	"testing"
)

// A referee that saw no way on would excuse every stall, and no seed would fail for it.
func TestTheRefereeKnowsWhenAShardNeedsNoOperator(t *testing.T) {
	for steps, want := range map[string]string{
		"crash north":                  "has a safe majority",
		"crash north, crash witness-1": "",
		"crash all, start all":         "could be elected by everyone",
	} {
		s := &story{T: t}
		s.begin([]string{"2+2+1"})
		for step := range strings.SplitSeq(steps, ", ") {
			words := strings.Fields(step)
			s.do(words[0], words[1:])
		}
		if _, got, _ := strings.Cut(s.c.referees[0].wayOn(), " "); got != want {
			t.Errorf("%s: got %q, want %q", steps, got, want)
		}
	}
}
