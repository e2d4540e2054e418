package driver

import (
	"errors"
	"testing"
)

func TestABootsTasksRunSideBySideAndTheFirstInTheListIsBlamed(t *testing.T) {
	first, met := errors.New("first"), make(chan struct{})
	err := runAll([]func() error{
		func() error { <-met; return first },
		func() error { close(met); return errors.New("second") },
	})
	if err != first {
		t.Errorf("got %v", err)
	}
}
