package audit

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
)

// Promise is one thing that the audit checks.
type Promise uint8

// The promises. Their wording is below.
const (
	Kept Promise = iota
	Once
	SameAnswer
	Terms
	Asked
	Aborts
	Decided
	TwoSites
	Gapless
	Identical
	Money
	Outcomes
	Suspension
	Deadlines
	Order
	Epochs
	Times
	FreshReads
	TrueReads
	LocalReads
	Balances
	Overdraft
	TrueShortage
	Freezes
	Limits
	Paid
	Refunds
	Credits
	Apart
	Held
	Conserved
	promises
)

var wording = [promises]string{
	Kept:       "every acknowledged request is in the ledger",
	Once:       "no key is in the ledger twice",
	SameAnswer: "every answer for a key is the ledger's record",
	Terms:      "already_exists if and only if other terms hold the key",
	Asked:      "every record was asked for, with those terms",
	Aborts:     "only a resolve, a cancel, a release or 3 s of an open debit aborts a key",
	Decided:    "a well-formed request is never refused for good",
	TwoSites:   "every answer is durable in two sites",
	Gapless:    "positions count from 1 with no gaps",
	Identical:  "both regions hold the same records",
	Money:      "every liability is right, and no more than that is released",
	Outcomes:   "every outcome follows from the records before it",
	Suspension: "no bet gets past an acknowledged suspension",
	Deadlines:  "a bet is too late if and only if it is decided after notAfter",
	Order:      "a request comes after all that was answered before it",
	Epochs:     "epochs never go back, by position or in time",
	Times:      "decidedAt never decreases along a market's records",
	FreshReads: "an owner read includes all that was answered before it",
	TrueReads:  "every read's status and money are a prefix of the ledger",
	LocalReads: "a local read is served in the region that received it",

	Balances:     "every balance is the one before, and what its entry moved",
	Overdraft:    "no account is ever overdrawn",
	TrueShortage: "a rejection for lack of funds, or of an account, is true",
	Freezes:      "nothing gets past a freeze, and no bet past an exclusion",
	Limits:       "no limit is passed, a rejection by one is true, and a rise waits",
	Paid:         "a funded bet has its debit's terms and verdict",
	Refunds:      "a debit is refunded if and only if its bet was not accepted",
	Credits:      "accepted releases and payouts are credited, and nothing else is",
	Apart:        "money leaves only its own kind of escrow, funded or plain",
	Held:         "nothing is left held",
	Conserved:    "deposits less withdrawals are the balances and the funded escrows",
}

func (p Promise) String() string { return wording[p] }

// maxExamples bounds the violations that are described for each promise.
const maxExamples = 5

// Finding is how one promise fared.
type Finding struct {
	Checks     int64    `json:"checks"`
	Violations int64    `json:"violations"`
	Examples   []string `json:"examples,omitempty"`
}

// Findings holds a Finding for each Promise.
type Findings [promises]Finding

// MarshalJSON names each finding by the wording of its promise.
func (fs Findings) MarshalJSON() ([]byte, error) {
	named := map[string]Finding{}
	for p, f := range fs {
		named[Promise(p).String()] = f
	}
	return json.Marshal(named)
}

// check counts one test of a promise, and calls describe only if it failed.
func (fs *Findings) check(p Promise, held bool, describe func() string) bool {
	f := &fs[p]
	f.Checks++
	if !held {
		f.Violations++
		if len(f.Examples) < maxExamples {
			f.Examples = append(f.Examples, describe())
		}
	}
	return held
}

func (fs *Findings) add(more *Findings) {
	for p := range fs {
		f, m := &fs[p], &more[p]
		f.Checks += m.Checks
		f.Violations += m.Violations
		f.Examples = append(f.Examples, m.Examples[:min(len(m.Examples), maxExamples-len(f.Examples))]...)
	}
}

// Report is the result of an audit.
type Report struct {
	Findings Findings `json:"findings"`

	Requests   int64 `json:"requests"`   // In the histories.
	Unanswered int64 `json:"unanswered"` // Requests that got no final answer.
	Resolved   int64 `json:"resolved"`   // Of those, the ones whose key the audit settled.
	Markets    int64 `json:"markets"`
	Records    int64 `json:"records"`
	Bets       int64 `json:"bets"`     // The distinct keys of bets that were decided.
	Accounts   int64 `json:"accounts"` // Funded ones.
	Entries    int64 `json:"entries"`  // On their statements.
	Funds      Funds `json:"funds"`

	Audited    []string          `json:"audited"`     // The regions whose whole ledger was read.
	NotAudited map[string]string `json:"not_audited"` // Why not, for each region that should have been.
}

// Funds is all the money of the funded accounts that were audited.
type Funds struct {
	// By their statements.
	Deposited int64 `json:"deposited"`
	Withdrawn int64 `json:"withdrawn"`
	// By what the owners of the accounts and the markets say at the end.
	Balances int64 `json:"balances"`
	Escrows  int64 `json:"escrows"`
}

func (f Funds) String() string {
	return fmt.Sprintf("%d was deposited and %d withdrawn; %d is in balances and %d in escrow", f.Deposited, f.Withdrawn, f.Balances, f.Escrows)
}

// add counts a book that has been audited.
func (r *Report) add(b *book) {
	r.Findings.add(&b.Findings)
	if b.Statement {
		r.Accounts++
		r.Entries += int64(len(b.records))
		r.Funds.Deposited += b.deposited
		r.Funds.Withdrawn += b.withdrawn
		r.Funds.Balances += b.final[0].Funds
	} else {
		r.Markets++
		r.Records += int64(len(b.records))
		r.Bets += b.bets
		r.Funds.Escrows += b.final[0].Funds
	}
}

// checkConservation holds only if no other market or account has any of this money.
func (r *Report) checkConservation() {
	f := r.Funds
	r.Findings.check(Conserved, f.Deposited-f.Withdrawn == f.Balances+f.Escrows, f.String)
}

// Violations returns the number of failed checks.
func (r *Report) Violations() (n int64) {
	for _, f := range r.Findings {
		n += f.Violations
	}
	return n
}

// Wrongs returns every reason to doubt the answers that were given.
func (r *Report) Wrongs() (reasons []string) {
	if n := r.Violations(); n > 0 {
		reasons = append(reasons, fmt.Sprintf("promises were broken (%d violations)", n))
	}
	for _, region := range slices.Sorted(maps.Keys(r.NotAudited)) {
		reasons = append(reasons, fmt.Sprintf("%s was not audited: %s", region, r.NotAudited[region]))
	}
	return reasons
}

// Err returns nil if the audit passed, and otherwise every reason why it did not.
func (r *Report) Err() error {
	reasons := r.Wrongs()
	if n := r.Unanswered - r.Resolved; n > 0 {
		reasons = append(reasons, fmt.Sprintf("%d requests got no final answer", n))
	}
	if len(reasons) == 0 {
		return nil
	}
	return errors.New(strings.Join(reasons, "; "))
}

// Print writes the report for people: a line for each promise.
func (r *Report) Print(out io.Writer) {
	fmt.Fprintf(out, "Audited %d requests against %d records of %d markets, in %s.\n",
		r.Requests, r.Records, r.Markets, strings.Join(r.Audited, " and "))
	if r.Accounts > 0 {
		fmt.Fprintf(out, "And against %d entries of %d funded accounts: %s.\n", r.Entries, r.Accounts, r.Funds)
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	for p, f := range r.Findings {
		if Promise(p) >= Balances && r.Accounts == 0 && f.Checks == 0 {
			continue // It is about funds, and the load had none.
		}
		fmt.Fprintf(table, "  %s\t%s\t%10d checks\n", f.verdict(), Promise(p), f.Checks)
	}
	table.Flush()
	for p, f := range r.Findings {
		if f.Violations > 0 {
			fmt.Fprintf(out, "Broken %d times: %s.\n  %s\n", f.Violations, Promise(p), strings.Join(f.Examples, "\n  "))
		}
	}
	if r.Unanswered > 0 {
		fmt.Fprintf(out, "%d requests got no final answer, and the audit resolved %d of them.\n", r.Unanswered, r.Resolved)
	}
	for _, region := range slices.Sorted(maps.Keys(r.NotAudited)) {
		fmt.Fprintf(out, "NOT AUDITED: %s, because %s.\n", region, r.NotAudited[region])
	}
}

func (f Finding) verdict() string {
	switch {
	case f.Violations > 0:
		return "BROKEN"
	case f.Checks == 0:
		return "-"
	default:
		return "ok"
	}
}
