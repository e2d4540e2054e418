package main

import (
	"io"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/load"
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

func TestALoadSaysWhenItsOwnLatenessIsInTheTail(t *testing.T) {
	for p, want := range map[load.Punctuality]bool{
		{}:                      false,
		{Rows: 1000, Late: 1}:   false,
		{Rows: 1000, Held: 500}: false,
		{Rows: 1000, Late: 2}:   true,
	} {
		var out strings.Builder
		if warnIfBehind(&out, p); strings.Contains(out.String(), "fell behind") != want {
			t.Errorf("%+v: got %q", p, &out)
		}
	}
}
