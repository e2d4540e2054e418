package knownissue

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"
)

// Variable, if set, makes every marked test run as an ordinary one, and so show its failure.
// It is off so that an open bug does not fail CI. Set it while mending one. It has no journal entry, and no gain was measured.
const Variable = "HOMEWARD_KNOWN_ISSUES"

// StillFails runs the calling test again, and checks that it fails with output that matches symptom, a regular expression.
// The issue is the name of the bug's page, which docs/known-issues.md links to. Call it first, but after any reason to skip:
//
//	if knownissue.StillFails(t, "late-link", `decided no bet for`) {
//		return
//	}
//
// It returns false in that second run, which so goes on to the test's body.
func StillFails(t *testing.T, issue, symptom string) bool {
	t.Helper()
	return expectFailure(t, "known issue "+issue, symptom)
}

// BelowRequirement is StillFails for a test that plays less hardware than docs/operating.md requires. Its failure
// is only arithmetic, and so no known issue. The page is the one in journal/bugs that works the figures out.
func BelowRequirement(t *testing.T, page, symptom string) bool {
	t.Helper()
	return expectFailure(t, "requirement "+page, symptom)
}

// BeyondFaultModel is StillFails for a test that plays a fault which docs/promises.md lists among its limits. No rule of
// the nodes can pass it, and the page in journal/bugs argues why. If it starts to pass, that argument or some other promise is broken.
func BeyondFaultModel(t *testing.T, page, symptom string) bool {
	t.Helper()
	return expectFailure(t, "limit "+page, symptom)
}

func expectFailure(t *testing.T, name, symptom string) bool {
	t.Helper()
	if os.Getenv(Variable) != "" {
		return false
	}
	output, err := runAlone(t)
	if err := judge(output, err, regexp.MustCompile(symptom)); err != nil {
		t.Fatalf("%s: %v\n%s", name, err, output)
	}
	t.Logf("%s: failed as expected; %s=1 shows how", name, Variable)
	return true
}

func runAlone(t *testing.T) ([]byte, error) {
	levels := strings.Split(t.Name(), "/")
	for i, name := range levels {
		levels[i] = "^" + regexp.QuoteMeta(name) + "$"
	}
	args := []string{"-test.run=" + strings.Join(levels, "/"), fmt.Sprint("-test.short=", testing.Short())}
	if deadline, ok := t.Deadline(); ok {
		args = append(args, fmt.Sprint("-test.timeout=", time.Until(deadline)))
	}
	command := exec.CommandContext(t.Context(), os.Args[0], args...)
	command.Env = append(os.Environ(), Variable+"=1")
	return command.CombinedOutput()
}

// judge returns nil if a run ended as the known issue makes it end.
func judge(output []byte, ended error, symptom *regexp.Regexp) error {
	var failed *exec.ExitError
	switch {
	case ended == nil:
		return errors.New("the test no longer fails; if the bug is mended, take away this mark and what the pages say of it")
	case !errors.As(ended, &failed):
		return fmt.Errorf("the test could not run: %w", ended)
	case !symptom.Match(output):
		return fmt.Errorf("the test fails for another reason than %q", symptom)
	}
	return nil
}
