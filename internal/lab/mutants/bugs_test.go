package main

import (
	"slices"
	"testing"
)

// Hunting the bugs takes too long for every change. This says at once that one no longer fits the code.
func TestEveryBugCanBePlanted(t *testing.T) {
	t.Chdir("../../..")
	for name := range caughtBy {
		if !slices.ContainsFunc(bugs, func(b bug) bool { return b.name == name }) {
			t.Errorf("there is no bug called %q", name)
		}
	}
	for _, b := range bugs {
		if _, err := b.plant(t.TempDir()); err != nil {
			t.Errorf("%s: %v", b.name, err)
		}
	}
}
