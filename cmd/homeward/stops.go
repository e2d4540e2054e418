package main

import (
	"fmt"
	"io"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
)

// stopInForce is a market's suspension, or an account's exclusion or freeze.
type stopInForce interface {
	GetVersion() uint64
	GetRequestId() string
	GetAskedBy() string
	GetSince() *timestamppb.Timestamp
}

func printSuspensions(w io.Writer, market string, suspensions []*client.Suspension) {
	for _, s := range suspensions {
		kind := "suspension"
		if s.Blanket {
			kind = "blanket suspension"
		}
		printStop(w, kind, s, "homeward market reopen "+market+" --market-version")
	}
}

func printRestrictions(w io.Writer, account string, restrictions []*pb.Restriction) {
	for _, r := range restrictions {
		kind := "exclusion"
		if r.Status == client.AccountFrozen {
			kind = "freeze"
		}
		if r.Until != nil {
			kind += " (until " + r.Until.AsTime().Format(time.RFC3339) + ")"
		}
		printStop(w, kind, r, "homeward account reopen "+account+" --account-version")
	}
}

// printStop takes the command that ends the stop, but for the version.
func printStop(w io.Writer, kind string, s stopInForce, command string) {
	line := kind
	if id := s.GetRequestId(); id != "" {
		line += " " + id
	}
	line += describeAsker(s.GetAskedBy(), false)
	if since := s.GetSince(); since != nil {
		line += ", since " + since.AsTime().Format(time.RFC3339)
	}
	if s.GetVersion() == 0 {
		fmt.Fprintf(w, "  %s: it stands for several, and can be ended once the others have been\n", line)
	} else {
		fmt.Fprintf(w, "  %s: to end it, run %s %d\n", line, command, s.GetVersion())
	}
}
