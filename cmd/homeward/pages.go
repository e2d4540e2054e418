package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"
)

// This file has what the reads of a market and of an account share.

func addPageFlags(cmd *cobra.Command, lines string, after *uint64, limit *uint32, local *bool) {
	flags := cmd.Flags()
	flags.Uint64Var(after, "after", 0, "start the page after this position")
	flags.Uint32Var(limit, "limit", 20, "the most "+lines+" to show, from 0 to 1000")
	flags.BoolVar(local, "local", false, "ask a replica in the --via region, which may lag, instead of the owner")
}

// reading is a market or an account, as one replica has it.
type reading interface {
	GetPosition() uint64
	GetEpoch() uint64
	GetServedBy() string
	GetAuthoritative() bool
}

func describeSource(r reading) string {
	source := "a replica, which may lag"
	if r.GetAuthoritative() {
		source = "its owner"
	}
	return fmt.Sprintf("at position %d, read in epoch %d from %s, %s", r.GetPosition(), r.GetEpoch(), r.GetServedBy(), source)
}

func printMore(w io.Writer, shown, newest uint64) {
	if shown < newest {
		fmt.Fprintf(w, "\n%d more: continue with --after %d\n", newest-shown, shown)
	}
}
