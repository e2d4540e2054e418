package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
)

// printEntry prints the answer to any request that ends in an entry of a statement.
func (f *requestFlags) printEntry(w io.Writer, e client.EntryReceipt) error {
	if f.json {
		return printAsJSON(w, &pb.EntryReceipt{Entry: e.Entry, DurableIn: e.DurableIn})
	}
	fmt.Fprintf(w, "%s: %s", describeOutcome(e.Outcome, e.Reason), describeEntry(e.Entry))
	if e.Amount != 0 {
		fmt.Fprintf(w, " of %d", e.Amount)
	}
	fmt.Fprintln(w)
	t := newColumns(w)
	fmt.Fprintf(t, "  account\t%s\n", e.Account)
	fmt.Fprintf(t, "  request id\t%s\n", e.RequestId)
	if e.AskedBy != "" {
		fmt.Fprintf(t, "  asked by\t%s\n", e.AskedBy)
	}
	if e.Version != 0 {
		fmt.Fprintf(t, "  version after\t%d\n", e.Version)
	}
	fmt.Fprintf(t, "  balance after\t%s\n", describeBalance(e.Entry))
	fmt.Fprintf(t, "  entry\tposition %d, epoch %d\n", e.Position, e.Epoch)
	printDecided(t, e.DecidedAt.AsTime(), e.DurableIn)
	return t.Flush()
}

// printAcceptedEntry fails unless the request was accepted. Otherwise a script would
// hand over the money of a withdrawal that was rejected.
func (f *requestFlags) printAcceptedEntry(w io.Writer, e client.EntryReceipt, otherwise string) error {
	if err := f.printEntry(w, e); err != nil || e.Outcome == client.Accepted {
		return err
	}
	return errors.New(otherwise)
}

func (f *requestFlags) printAccount(w io.Writer, read client.AccountRead, a *client.Account) error {
	if f.json {
		return printAsJSON(w, a)
	}
	name := read.Account
	fmt.Fprintf(w, "%s is %s, at version %d\n", name, enumWords(a.Status, "ACCOUNT_STATUS_"), a.Version)
	printRestrictions(w, name, a.Restrictions)
	printLimits(w, a.Limits)
	fmt.Fprintf(w, "balance %d and held %d %s\n", a.Balance, a.Held, describeSource(a))
	if !a.Opened {
		fmt.Fprintln(w, "it has had no deposit, so a payout to it is rejected")
	}
	if a.Debt > 0 {
		fmt.Fprintf(w, "it owes %d, and is frozen until that is paid\n", a.Debt)
	}
	if len(a.Entries) == 0 {
		return nil
	}
	fmt.Fprintln(w)
	t := newColumns(w)
	fmt.Fprintln(t, "POSITION\tMARKET\tREQUEST ID\tENTRY\tOUTCOME\tAMOUNT\tBALANCE")
	for _, e := range a.Entries {
		fmt.Fprintf(t, "%d\t%s\t%s\t%s\t%s\t%s\t%s\n", e.Position, cmp.Or(e.Market, "-"), e.RequestId,
			describeEntry(e)+describeAsker(e.AskedBy, e.Rebuilt), describeOutcome(e.Outcome, e.Reason), describeAmount(e), describeBalance(e))
	}
	if err := t.Flush(); err != nil {
		return err
	}
	last, end := a.Entries[len(a.Entries)-1].Position, a.Position
	if read.NewestFirst {
		end = 1
	}
	switch byTime := !read.Since.IsZero() || !read.Before.IsZero(); {
	case !byTime && !read.NewestFirst:
		printMore(w, last, end)
	case len(a.Entries) == int(read.Limit) && last != end:
		fmt.Fprintf(w, "\nthe page is full: continue with --after %d\n", last)
	}
	return nil
}

// accountVerbs are the verbs of the account command that set each status.
var accountVerbs = map[client.AccountStatus]string{client.AccountOpen: "reopen", client.AccountExcluded: "exclude", client.AccountFrozen: "freeze"}

func describeEntry(e *client.Entry) string {
	switch {
	case e.EndsStop != 0 && !e.BeginsStop:
		return fmt.Sprintf("end the stop of version %d, but the account stays %s", e.EndsStop, enumWords(e.Status, "ACCOUNT_STATUS_"))
	case e.Limit != nil:
		return describeLimitChange(e.Limit)
	case e.Until != nil:
		return "exclude the account until " + e.Until.AsTime().Format(time.RFC3339)
	case e.Resent:
		return "resent " + enumWords(e.Kind, "ENTRY_KIND_")
	case e.Kind == pb.EntryKind_ENTRY_KIND_STATUS_CHANGE:
		return accountVerbs[e.Status] + " the account"
	case e.Kind == pb.EntryKind_ENTRY_KIND_RESOLVE:
		return "resolved before any request"
	case e.Kind == pb.EntryKind_ENTRY_KIND_DEBIT && e.Bet != nil:
		return "debit to " + describeBet(e.Bet)
	case e.RecordKind == client.KindRelease:
		return enumWords(e.Kind, "ENTRY_KIND_") + " of a release of bet " + e.BetRequestId
	case e.RecordKind == client.KindPayout:
		return enumWords(e.Kind, "ENTRY_KIND_") + " of a payout"
	case e.PayoutRequestId != "":
		return "reversal of payout " + e.PayoutRequestId
	case e.RecordKind == client.KindReversal:
		return "refund of a reversal"
	}
	return enumWords(e.Kind, "ENTRY_KIND_")
}

// describeAmount signs what moved, and brackets what was only asked for.
func describeAmount(e *client.Entry) string {
	if e.Amount == 0 {
		return "-"
	}
	if e.Outcome != client.Accepted {
		return fmt.Sprintf("(%d)", e.Amount)
	}
	switch e.Kind {
	case pb.EntryKind_ENTRY_KIND_DEBIT, pb.EntryKind_ENTRY_KIND_WITHDRAWAL, pb.EntryKind_ENTRY_KIND_REVERSAL:
		return fmt.Sprintf("-%d", e.Amount)
	}
	return fmt.Sprintf("+%d", e.Amount)
}

func describeBalance(e *client.Entry) string {
	if e.Debt > 0 {
		return fmt.Sprintf("0, owing %d", e.Debt)
	}
	return fmt.Sprint(e.Balance)
}
