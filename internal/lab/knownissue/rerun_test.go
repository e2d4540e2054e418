package knownissue

import (
	"os/exec"
	"regexp"
	"testing"
)

func TestAFailureWithItsSymptomIsExpected(t *testing.T) {
	if StillFails(t, "example", "the symptom") {
		return
	}
	panic("the symptom")
}

func TestAnyOtherEndIsAFailure(t *testing.T) {
	symptom := regexp.MustCompile("the symptom")
	for name, run := range map[string]struct {
		output string
		ended  error
	}{
		"passed":         {"the symptom", nil},
		"did not start":  {"the symptom", exec.ErrNotFound},
		"another reason": {"something else", &exec.ExitError{}},
	} {
		if judge([]byte(run.output), run.ended, symptom) == nil {
			t.Errorf("%s: taken for the known issue", name)
		}
	}
}
