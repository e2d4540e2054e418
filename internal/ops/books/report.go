package books

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/words"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// Report is what a check has found. Amounts are in minor units, and are strings in JSON, as the API's are.
type Report struct {
	Verdict Verdict `json:"verdict"`

	Accounts      int    `json:"accounts"`
	OpenTransfers int    `json:"open_transfers"`
	Deposited     uint64 `json:"deposited,string"`
	Withdrawn     uint64 `json:"withdrawn,string"`
	Balances      int64  `json:"balances,string"` // Less debts.
	Escrow        int64  `json:"escrow,string"`
	// InTransit is in neither a balance nor an escrow. It is negative for money that was counted in both.
	InTransit int64 `json:"in_transit,string"`
	// Reconciling counts the shards that have yet to agree with the others, after a salvage or a restore.
	Reconciling int `json:"reconciling"`
	// OnHold means that funded accounts wait for homeward books resend. Until then, deposits and withdrawals may be missing.
	OnHold bool `json:"on_hold"`

	Debts      []Debt      `json:"debts"`
	Undone     []Undone    `json:"undone"`
	Gaps       []Gap       `json:"gaps"`
	Imbalances []Imbalance `json:"imbalances"`
	Overdrafts []Overdraft `json:"overdrafts"`
	// Unmatched has the transfers that make the Gaps. Each amount is sent less received. See NameFromFeed.
	Unmatched []Request `json:"unmatched,omitempty"`
	// Rebuilt has the accepted requests whose records were lost and made again, with another position and time.
	Rebuilt []Request `json:"rebuilt,omitempty"`
	// LostRejections has the bets that were refused and refunded, and whose records were lost. A retry of one is decided afresh.
	LostRejections []Request `json:"lost_rejections,omitempty"`

	shards map[topology.ShardID]*ledger.Books
	left   gaps
}

// Verdict is a check's answer.
type Verdict string

// The verdicts.
const (
	Balanced    Verdict = "balanced"
	NotBalanced Verdict = "not_balanced" // Money was made or lost, or a loss has yet to be put right.
	CannotTell  Verdict = "cannot_tell"
)

// ErrCannotTell is in every error that says nothing against the books.
var ErrCannotTell = errors.New("cannot tell whether the books balance")

// Overdraft is what a market has paid out beyond the stakes that a salvage or a restore has left it. The books
// balance with it, and nothing can be paid into a closed market, so it fails no check.
type Overdraft struct {
	Market string `json:"market"`
	Amount int64  `json:"amount,string"`
}

// Debt is money that an account has spent, and that a salvage or a restore lost, or a reversal took back.
type Debt struct {
	Account string `json:"account"`
	Amount  int64  `json:"amount,string"`
	// FromReversals means that nothing of it was lost. It then fails no check.
	FromReversals bool `json:"from_reversals,omitempty"`
}

// Undone is what an account was answered, and a salvage or a restore could not keep: stakes that were refunded
// to it, and releases and payouts that were reversed. The books balance without them, so they stay listed and fail no check.
type Undone struct {
	Account  string `json:"account"`
	Refunded int64  `json:"refunded,string"`
	Reversed int64  `json:"reversed,string"`
	// Requests has each of them. See NameUndone.
	Requests []Request `json:"requests,omitempty"`
}

// Gap is a difference between what one shard has sent and another has received. Both numbers are sent less received.
type Gap struct {
	Of        string `json:"of"` // stakes, or payouts, which includes releases and reversals.
	From      string `json:"from"`
	To        string `json:"to"`
	Transfers int64  `json:"transfers"`
	Amount    int64  `json:"amount,string"`
	// MayClose means that its sender still has transfers open from that time, or that the two are reconciling. It then shows no loss.
	MayClose bool `json:"may_close,omitempty"`
}

// Imbalance is how much more a shard holds than its own deposits, withdrawals and transfers explain.
type Imbalance struct {
	Shard  string `json:"shard"`
	In     string `json:"in"` // balances or escrows.
	Amount int64  `json:"amount,string"`
}

// newReport takes nil for mayClose if no gap can.
func newReport(shards map[topology.ShardID]*ledger.Books, left gaps, mayClose func(route) bool) *Report {
	r := &Report{Debts: []Debt{}, Undone: []Undone{}, Gaps: []Gap{}, Imbalances: []Imbalance{}, Overdrafts: []Overdraft{}, shards: shards, left: left}
	for _, id := range slices.Sorted(maps.Keys(shards)) {
		r.add(id, shards[id])
	}
	for _, f := range gapsBetween(shards) {
		r.InTransit += int64(f.Sum)
	}
	for route, f := range left {
		gap := Gap{"stakes", route.accounts.String(), route.markets.String(), int64(f.Count), int64(f.Sum), mayClose != nil && mayClose(route)}
		if route.back {
			gap.Of, gap.From, gap.To = "payouts", gap.To, gap.From
		}
		r.Gaps = append(r.Gaps, gap)
		if !gap.MayClose {
			r.InTransit -= gap.Amount
		}
	}
	slices.SortFunc(r.Debts, func(a, b Debt) int { return cmp.Compare(a.Account, b.Account) })
	slices.SortFunc(r.Undone, func(a, b Undone) int { return cmp.Compare(a.Account, b.Account) })
	slices.SortFunc(r.Gaps, func(a, b Gap) int {
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To), cmp.Compare(a.Of, b.Of))
	})
	r.Verdict, _ = r.judge()
	return r
}

func (r *Report) add(id topology.ShardID, b *ledger.Books) {
	r.Accounts += b.Accounts
	r.OpenTransfers += b.OpenTransfers
	r.Deposited += b.Deposited
	r.Withdrawn += b.Withdrawn
	r.Balances += b.Balances
	r.Escrow += b.Escrow
	if b.Reconciling {
		r.Reconciling++
	}
	r.OnHold = r.OnHold || b.OnHold
	for _, market := range slices.Sorted(maps.Keys(b.Overdrawn)) {
		r.Overdrafts = append(r.Overdrafts, Overdraft{market, b.Overdrawn[market]})
	}
	for d := range b.Debts.After("") {
		r.Debts = append(r.Debts, Debt(d))
	}
	for account, u := range b.Undone {
		r.Undone = append(r.Undone, Undone{Account: account, Refunded: u.Refunded, Reversed: u.Reversed})
	}
	balances, escrow := b.Deposited-b.Withdrawn, uint64(0)
	for _, f := range b.Flows {
		balances += f.Credits.Sum - f.Debits.Sum
		escrow += f.Stakes.Sum - f.Draws.Sum
	}
	if over := b.Balances - int64(balances); over != 0 {
		r.Imbalances = append(r.Imbalances, Imbalance{id.String(), "balances", over})
	}
	if over := b.Escrow - int64(escrow); over != 0 {
		r.Imbalances = append(r.Imbalances, Imbalance{id.String(), "escrows", over})
	}
}

// EveryShardOnHold reports whether nothing at all can be staked or withdrawn.
func (r *Report) EveryShardOnHold() bool {
	return !slices.ContainsFunc(slices.Collect(maps.Values(r.shards)), func(b *ledger.Books) bool { return !b.OnHold })
}

// Err returns nil if no money was made or lost.
func (r *Report) Err() error {
	switch verdict, reasons := r.judge(); verdict {
	case NotBalanced:
		return errors.New(strings.Join(reasons, "; "))
	case CannotTell:
		return fmt.Errorf("%w: %s", ErrCannotTell, strings.Join(reasons, "; "))
	}
	return nil
}

func (r *Report) judge() (_ Verdict, reasons []string) {
	open := count(r.Gaps, func(g Gap) bool { return g.MayClose })
	if n := len(r.Gaps) - open + len(r.Imbalances); n > 0 {
		reasons = append(reasons, "the books do not balance in "+words.Count(n, "place"))
	}
	if r.Reconciling == 0 { // Until then, halves that would pay a debt are still to come.
		if n := count(r.Debts, func(d Debt) bool { return !d.FromReversals }); n > 0 {
			reasons = append(reasons, "money that was lost had been spent by "+words.Count(n, "account")+": a deposit pays such a debt")
		}
		if r.OnHold {
			reasons = append(reasons, "deposits and withdrawals may be missing since a salvage or a restore, so funds are on hold: run homeward books resend")
		}
	}
	switch {
	case len(reasons) > 0:
		return NotBalanced, reasons
	case r.Reconciling > 0:
		return CannotTell, []string{"reconciling has not ended"}
	case open > 0:
		return CannotTell, []string{"some transfers are still on their way: mend what homeward status says that they wait for, and check again"}
	}
	return Balanced, nil
}

func count[T any](all []T, counts func(T) bool) (n int) {
	for _, one := range all {
		if counts(one) {
			n++
		}
	}
	return n
}

// Print writes the totals, and a line for each shortfall.
func (r *Report) Print(w io.Writer) error {
	buffered := bufio.NewWriter(w) // There may be millions of debts.
	table := tabwriter.NewWriter(buffered, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "Deposited\t%d\nWithdrawn\t%d\n", r.Deposited, r.Withdrawn)
	fmt.Fprintf(table, "Balances\t%d, in %s\n", r.Balances, words.Count(r.Accounts, "account"))
	fmt.Fprintf(table, "Escrows\t%d\n", r.Escrow)
	fmt.Fprintf(table, "In transit\t%d, with %s\n\n", r.InTransit, words.Count(r.OpenTransfers, "open transfer"))
	for _, u := range r.Undone {
		fmt.Fprintf(table, "After a loss, %s had %d of releases and payouts reversed, and %d of accepted or undecided stakes refunded.\n", u.Account, u.Reversed, u.Refunded)
		for _, request := range u.Requests {
			fmt.Fprintf(table, "  Undone: %v.\n", request)
		}
	}
	for _, request := range r.Rebuilt {
		fmt.Fprintf(table, "After a loss, %v, was rebuilt with another position and time.\n", request)
	}
	for _, request := range r.LostRejections {
		fmt.Fprintf(table, "A loss took the record that refused %v, so a retry may be accepted.\n", request)
	}
	for _, o := range r.Overdrafts {
		fmt.Fprintf(table, "After a loss, the escrow of %s has a debt of %d: its payouts exceed its stakes, so the loss took bets or a reversal.\n", o.Market, o.Amount)
	}
	for _, d := range r.Debts {
		cause := ""
		if d.FromReversals {
			cause = ": it had spent a payout that was reversed"
		}
		fmt.Fprintf(table, "%s has a debt of %d%s.\n", d.Account, d.Amount, cause)
	}
	for _, g := range r.Gaps {
		if g.MayClose {
			fmt.Fprintf(table, "The %s that %s sent to %s cannot be compared yet, since some are still on their way.\n", g.Of, g.From, g.To)
			continue
		}
		fmt.Fprintf(table, "The %s that %s sent are not those that %s received: %s.\n", g.Of, g.From, g.To, g.outcome())
	}
	for _, request := range r.Unmatched {
		fmt.Fprintf(table, "  Only one half: %v.\n", request)
	}
	for _, i := range r.Imbalances {
		fmt.Fprintf(table, "The %s of %s differ by %+d from what went in and out of them.\n", i.In, i.Shard, i.Amount)
	}
	if r.Reconciling > 0 {
		fmt.Fprintf(table, "Reconciling after a salvage or a restore has yet to end in %s: check again when it has.\n", words.Count(r.Reconciling, "shard"))
	}
	switch {
	case r.Verdict != Balanced:
	case len(r.Overdrafts) > 0:
		fmt.Fprintln(table, "The books balance, but only with the debts of those escrows.")
	default:
		fmt.Fprintln(table, "The books balance: no money was made or lost.")
	}
	return cmp.Or(table.Flush(), buffered.Flush())
}

func (g Gap) outcome() string {
	switch {
	case g.Amount > 0:
		return fmt.Sprintf("%d has not arrived", g.Amount)
	case g.Amount < 0:
		return fmt.Sprintf("%d arrived and was never sent", -g.Amount)
	}
	return "the sums agree, and the transfers do not"
}
