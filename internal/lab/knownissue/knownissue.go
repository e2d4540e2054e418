// Package knownissue lets a test show a bug that is still open, or what Homeward does not promise, and yet pass.
//
//	known := knownissue.Open(t, "late-link").Times(3)
//	for seed := range 16 {
//		if stall := play(t, seed); stall >= limit {
//			known.Miss(stall < 2*limit, "seed %d: no bet was decided for %v", seed, stall)
//		}
//	}
//
// Only what is passed to Miss is excused, and the test goes on. It fails as any other does for a panic or an error,
// and also if it misses by too much, too often or not at all. So a mended bug cannot stay on the list,
// nor a new one hide behind it. go test -v prints the misses.
package knownissue

import (
	"fmt"
	"sync/atomic"
	"testing"
)

// Issue is one test's expectation that it will miss.
type Issue struct {
	t      testing.TB
	name   string
	most   int64
	misses atomic.Int64
}

// Open expects the test to miss once, for the bug that has this page in journal/bugs. Call it after any reason to skip.
func Open(t testing.TB, page string) *Issue { return expect(t, "known issue "+page) }

// Requirement is Open for a test that plays less hardware than docs/operating.md requires. Its miss
// is only arithmetic, and so no known issue. The page works the figures out.
func Requirement(t testing.TB, page string) *Issue { return expect(t, "requirement "+page) }

// Limit is Open for a test that plays a fault which docs/promises.md lists among its limits. No rule of the nodes
// can pass it, and the page argues why. If it starts to pass, that argument or some other promise is broken.
func Limit(t testing.TB, page string) *Issue { return expect(t, "limit "+page) }

func expect(t testing.TB, name string) *Issue {
	i := &Issue{t: t, name: name, most: 1}
	t.Cleanup(func() {
		if !i.Missed() && !t.Failed() {
			t.Errorf("%s: the test no longer misses; if the bug is mended, take away this mark and what the pages say of it", name)
		}
	})
	return i
}

// Times lets the test miss up to most times. Any change to the node deals a simulation's seeds anew, so leave room for chance.
func (i *Issue) Times(most int) *Issue {
	i.most = int64(most)
	return i
}

// Miss reports that the test fell short. asKnown is the ceiling: it says that the miss is of the kind and the size
// that the page describes, such as a stall of under 20 s, or one particular error. Any other fails the test.
func (i *Issue) Miss(asKnown bool, format string, args ...any) {
	i.t.Helper()
	what := fmt.Sprintf(format, args...)
	switch misses := i.misses.Add(1); {
	case !asKnown:
		i.t.Errorf("%s: worse than is known: %s", i.name, what)
	case misses > i.most:
		i.t.Errorf("%s: miss %d, where at most %d are known: %s", i.name, misses, i.most, what)
	default:
		i.t.Logf("%s: %s", i.name, what)
	}
}

// Missed reports whether the test has missed yet, for one that must search for a rare miss.
func (i *Issue) Missed() bool { return i.misses.Load() > 0 }
