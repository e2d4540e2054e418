package harness

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

const (
	Patience  = time.Minute           // How long a test waits for any one thing.
	PollEvery = 25 * time.Millisecond // How often it looks.
)

// Await returns once check has nothing to object to.
func Await(t *testing.T, what string, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(Patience); ; time.Sleep(PollEvery) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("waited %v for %s: %v", Patience, what, err)
		}
	}
}

// Expect turns a condition into what Await takes.
func Expect(ok bool, format string, args ...any) error {
	if ok {
		return nil
	}
	return fmt.Errorf(format, args...)
}

// Must ends the test if there is an error.
func Must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// Mentions fails unless text holds every one of the phrases.
func Mentions(text string, phrases ...string) error {
	for _, phrase := range phrases {
		if !strings.Contains(text, phrase) {
			return fmt.Errorf("no mention of %q in: %s", phrase, text)
		}
	}
	return nil
}
