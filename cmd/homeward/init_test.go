package main

import (
	"path/filepath"
	"strings"
	"testing"
)

func TestInitWarnsOfOneWitnessNode(t *testing.T) {
	for witness, want := range map[string]bool{"w1": true, "w1,w2": true, "w1,w2,w3": false} {
		var out strings.Builder
		root := newRoot()
		root.SetOut(&out)
		root.SetArgs([]string{"init", "--dir", filepath.Join(t.TempDir(), "c"), "--north", "n1,n2", "--south", "s1,s2", "--witness", witness})
		if err := root.Execute(); err != nil || strings.Contains(out.String(), "Warning: each shard has one voter") != want {
			t.Errorf("with --witness %s: %v\n%s", witness, err, &out)
		}
	}
}
