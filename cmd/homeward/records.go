package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/words"
)

// printReceipt prints the answer to any request that ends in a record.
func (f *requestFlags) printReceipt(w io.Writer, r client.Receipt) error {
	if f.json {
		// The other methods' answers have the same fields.
		return printAsJSON(w, &pb.PlaceBetResponse{Record: r.Record, DurableIn: r.DurableIn})
	}
	fmt.Fprintf(w, "%s: %s\n", describeOutcome(r.Outcome, r.Reason), describeRequest(r.Record))
	t := newColumns(w)
	fmt.Fprintf(t, "  market\t%s\n", r.Market)
	if r.Kind != client.KindChange {
		fmt.Fprintf(t, "  account\t%s\n", r.Account)
	}
	fmt.Fprintf(t, "  request id\t%s\n", r.RequestId)
	if r.Ref != "" {
		fmt.Fprintf(t, "  ref\t%s\n", r.Ref)
	}
	if r.AskedBy != "" {
		fmt.Fprintf(t, "  asked by\t%s\n", r.AskedBy)
	}
	if r.MarketVersion != 0 {
		fmt.Fprintf(t, "  named version\t%d\n", r.MarketVersion)
	}
	if r.Version != 0 {
		fmt.Fprintf(t, "  version after\t%d\n", r.Version)
	}
	if r.Liability != 0 {
		fmt.Fprintf(t, "  liability\t%d\n", r.Liability)
	}
	if r.Kind == client.KindRelease && r.Outcome != client.Aborted {
		fmt.Fprintf(t, "  remaining\t%d\n", r.Remaining)
	}
	fmt.Fprintf(t, "  record\tposition %d, epoch %d\n", r.Position, r.Epoch)
	printDecided(t, r.DecidedAt.AsTime(), r.DurableIn)
	return t.Flush()
}

func printDecided(columns io.Writer, at time.Time, durableIn []string) {
	fmt.Fprintf(columns, "  decided\t%s\n", at.Format(recordTime))
	if len(durableIn) > 0 {
		fmt.Fprintf(columns, "  durable in\t%s\n", strings.Join(durableIn, ", "))
	}
}

// printAccepted is printReceipt for a command that fails unless its request was accepted.
func (f *requestFlags) printAccepted(w io.Writer, r client.Receipt, otherwise string) error {
	if err := f.printReceipt(w, r); err != nil || r.Outcome == client.Accepted {
		return err
	}
	return errors.New(otherwise)
}

func printRecords(w io.Writer, records []*client.Record) error {
	t := newColumns(w)
	fmt.Fprintln(t, "POSITION\tEPOCH\tACCOUNT\tREQUEST ID\tREQUEST\tOUTCOME\tLIABILITY")
	for _, r := range records {
		request := describeRequest(r) + describeAsker(r.AskedBy, r.Rebuilt)
		fmt.Fprintf(t, "%d\t%d\t%s\t%s\t%s\t%s\t%d\n", r.Position, r.Epoch,
			cmp.Or(r.Account, "-"), cmp.Or(r.RequestId, "-"), request, describeOutcome(r.Outcome, r.Reason), r.Liability)
	}
	return t.Flush()
}

func describeAsker(askedBy string, rebuilt bool) string {
	switch {
	case rebuilt:
		return ", rebuilt after a loss"
	case askedBy != "":
		return ", by " + askedBy
	}
	return ""
}

func describeOutcome(outcome pb.Outcome, reason pb.Reason) string {
	if outcome == client.Rejected {
		return "rejected (" + enumWords(reason, "REASON_") + ")"
	}
	return enumWords(outcome, "OUTCOME_")
}

func describeBet(b *pb.Bet) string {
	return fmt.Sprintf("%s selection %d at %d.%02d, stake %d", enumWords(b.Side, "SIDE_"), b.Selection, b.Price/100, b.Price%100, b.Stake)
}

// statusVerbs are the verbs of the market command that set each status.
var statusVerbs = map[client.MarketStatus]string{client.Open: "reopen", client.Suspended: "suspend", client.Closed: "close"}

func describeRequest(r *client.Record) string {
	switch {
	case r.Bet != nil:
		return describeBet(r.Bet)
	case r.Outcome == client.Aborted:
		return "resolved before any " + enumWords(r.Kind, "RECORD_KIND_")
	case r.Kind == client.KindCancel:
		return "cancel bet " + r.BetRequestId
	case r.Kind == client.KindRelease:
		amount := "all that is left"
		if r.Amount != 0 {
			amount = fmt.Sprint(r.Amount)
		}
		return fmt.Sprintf("release %s of bet %s, as %s", amount, r.BetRequestId, enumWords(r.Cause, "RELEASE_CAUSE_"))
	case r.Kind == client.KindPayout:
		return fmt.Sprintf("pay out %d", r.Amount)
	case r.Kind == client.KindReversal && r.Amount != 0:
		return fmt.Sprintf("reverse payout %s, of %d", r.PayoutRequestId, r.Amount)
	case r.Kind == client.KindReversal:
		return "reverse payout " + r.PayoutRequestId
	case r.Amendment != nil:
		return "amend the market: " + describeAmendment(r.Amendment)
	case r.Rules != nil:
		return "create the market"
	case r.EndsStop != 0 && !r.BeginsStop:
		return fmt.Sprintf("end the suspension of version %d, but another keeps the market suspended", r.EndsStop)
	case r.Blanket:
		return "suspend the market, with others"
	default:
		return statusVerbs[r.Status] + " the market"
	}
}

func describeRules(r *pb.Rules) string {
	s := words.Count(int(r.Selections), "selection")
	if r.MinStake != 0 {
		s += fmt.Sprintf(", stakes from %d", r.MinStake)
	}
	if r.MaxStake != 0 {
		s += fmt.Sprintf(", stakes up to %d", r.MaxStake)
	}
	if r.MaxLiability != 0 {
		s += fmt.Sprintf(", liability up to %d an account", r.MaxLiability)
	}
	if r.FundedOnly {
		s += ", funded accounts only"
	}
	if len(r.RemovedSelections) > 0 {
		s += ", without " + describeSelections(r.RemovedSelections)
	}
	return s
}

func describeAmendment(a *pb.Amendment) string {
	var parts []string
	if a.Selections != 0 {
		parts = append(parts, words.Count(int(a.Selections), "selection"))
	}
	if len(a.RemovedSelections) > 0 {
		parts = append(parts, "remove "+describeSelections(a.RemovedSelections))
	}
	limit := func(name string, value *int64) {
		if value != nil && *value == 0 {
			parts = append(parts, "no "+name)
		} else if value != nil {
			parts = append(parts, fmt.Sprint(name, " ", *value))
		}
	}
	limit("smallest stake", a.MinStake)
	limit("largest stake", a.MaxStake)
	limit("cap", a.MaxLiability)
	return strings.Join(parts, ", ")
}

func describeSelections(selections []uint32) string {
	var numbers []string
	for _, selection := range selections {
		numbers = append(numbers, fmt.Sprint(selection))
	}
	return words.Agree(len(numbers), "selection ", "selections ") + words.List(numbers)
}

// enumWords turns REASON_TOO_LATE into "too late".
func enumWords(value fmt.Stringer, prefix string) string {
	return strings.ToLower(strings.ReplaceAll(strings.TrimPrefix(value.String(), prefix), "_", " "))
}
