package main

import "testing"

// Hunting the bugs takes too long for every change. This says at once that one no longer fits the code.
func TestEveryBugCanBePlanted(t *testing.T) {
	t.Chdir("../../..")
	for _, b := range bugs {
		if _, err := b.plant(t.TempDir()); err != nil {
			t.Errorf("%s: %v", b.name, err)
		}
	}
}
