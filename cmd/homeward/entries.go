package main

import (
	"cmp"
	"fmt"
	"io"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
)

// printEntry prints the answer to any request that ends in an entry of a statement.
func (f *requestFlags) printEntry(w io.Writer, e client.EntryReceipt) error {
	if f.json {
		// The other methods' answers have the same fields.
		return printAsJSON(w, &pb.DepositResponse{Entry: e.Entry, DurableIn: e.DurableIn})
	}
	fmt.Fprintf(w, "%s: %s", describeOutcome(e), describeEntry(e.Entry))
	if e.Amount != 0 {
		fmt.Fprintf(w, " of %d", e.Amount)
	}
	fmt.Fprintln(w)
	t := newColumns(w)
	fmt.Fprintf(t, "  account\t%s\n", e.Account)
	fmt.Fprintf(t, "  request id\t%s\n", e.RequestId)
	fmt.Fprintf(t, "  asked by\t%s\n", e.AskedBy)
	if e.Version != 0 {
		fmt.Fprintf(t, "  version after\t%d\n", e.Version)
	}
	fmt.Fprintf(t, "  balance after\t%d\n", e.Balance)
	fmt.Fprintf(t, "  entry\tposition %d, epoch %d\n", e.Position, e.Epoch)
	printDecided(t, e.DecidedAt.AsTime(), e.DurableIn)
	return t.Flush()
}

func printAccount(w io.Writer, name string, a *client.Account) error {
	fmt.Fprintf(w, "%s is %s, at version %d\n", name, enumWords(a.Status, "ACCOUNT_STATUS_"), a.Version)
	fmt.Fprintf(w, "balance %d and held %d %s\n", a.Balance, a.Held, describeSource(a))
	if len(a.Entries) == 0 {
		return nil
	}
	t := newColumns(w)
	fmt.Fprintln(t, "\nPOSITION\tMARKET\tREQUEST ID\tENTRY\tOUTCOME\tAMOUNT\tBALANCE")
	for _, e := range a.Entries {
		entry := describeEntry(e)
		if e.AskedBy != "" {
			entry += ", by " + e.AskedBy
		}
		fmt.Fprintf(t, "%d\t%s\t%s\t%s\t%s\t%s\t%d\n", e.Position, cmp.Or(e.Market, "-"), e.RequestId, entry, describeOutcome(e), describeAmount(e), e.Balance)
	}
	if err := t.Flush(); err != nil {
		return err
	}
	printMore(w, a.Entries[len(a.Entries)-1].Position, a.Position)
	return nil
}

// accountVerbs are the verbs of the account command that set each status.
var accountVerbs = map[client.AccountStatus]string{client.AccountOpen: "unfreeze", client.AccountFrozen: "freeze"}

func describeEntry(e *client.Entry) string {
	switch {
	case e.Kind == pb.EntryKind_ENTRY_KIND_STATUS_CHANGE:
		return accountVerbs[e.Status] + " the account"
	case e.Kind == pb.EntryKind_ENTRY_KIND_RESOLVE:
		return "resolved before any request"
	case e.Kind == pb.EntryKind_ENTRY_KIND_DEBIT && e.Bet != nil:
		return "debit to " + describeBet(e.Bet)
	}
	return enumWords(e.Kind, "ENTRY_KIND_")
}

// describeAmount signs what moved, and brackets what was only asked for.
func describeAmount(e *client.Entry) string {
	switch {
	case e.Amount == 0:
		return "-"
	case e.Outcome != client.Accepted:
		return fmt.Sprintf("(%d)", e.Amount)
	case e.Kind == pb.EntryKind_ENTRY_KIND_DEBIT, e.Kind == pb.EntryKind_ENTRY_KIND_WITHDRAWAL:
		return fmt.Sprintf("-%d", e.Amount)
	}
	return fmt.Sprintf("+%d", e.Amount)
}
