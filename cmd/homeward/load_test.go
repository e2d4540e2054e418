package main

import (
	"io"
	"strings"
	"testing"
)

func TestLoadNamesABadFlagBeforeItSendsAnything(t *testing.T) {
	for args, want := range map[string]string{
		"--trace missing.csv":          "read the trace",
		"--trace missing.csv --rate 1": "[trace rate]",
		"--part 3/2":                   "--part is",
		"--start noon":                 "--start is",
		"--scale 0":                    "--scale must",
		"--rate 10 --hot-rate 11":      "hot market's rate",
		"--protocol smoke":             "use stream, grpc",
		"--storm-via witness":          "storm's region",
	} {
		root := newRoot()
		root.SetOut(io.Discard)
		root.SetArgs(strings.Fields("load --url http://127.0.0.1:1 --token t --history= " + args))
		if err := root.ExecuteContext(t.Context()); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", args, err, want)
		}
	}
}
