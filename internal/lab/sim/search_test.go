package sim

import (
	"fmt"
	"slices"
	"testing"
)

// A search can take hours, and may be killed before it ends.
func TestASearchTellsOfEachFailureBeforeItGoesOn(t *testing.T) {
	var steps []string
	search := Search{From: 1, Count: 5, Workers: 1, MaxFailures: 2}
	search.OnFailure = func(r Result) { steps = append(steps, fmt.Sprint("tell ", r.Seed)) }
	sum := search.run(t.Context(), func(seed uint64) Result {
		if steps = append(steps, fmt.Sprint("play ", seed)); seed%2 == 0 {
			return Result{Seed: seed}
		}
		return Result{Seed: seed, Violation: &Violation{}}
	})
	if want := []string{"play 1", "tell 1", "play 2", "play 3", "tell 3"}; !slices.Equal(steps, want) || len(sum.Failures) != 2 {
		t.Errorf("got %v and %d failures; want %v and 2", steps, len(sum.Failures), want)
	}
}
