package schema

import (
	"fmt"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

// Record is one decision about one market, or about a halt, or one entry on a funded account's statement. It never changes, and it is kept
// for ever under its key. Its Kind says which of the fields below matter.
type Record struct {
	Key
	Position    uint64 // Counts its book's records from 1, with no gaps. Zero for a halt, a resume, and the debit of an account with no statement.
	Epoch       topology.Epoch
	Outcome     Outcome
	Reason      Reason // Why it was rejected.
	Rebuilt     bool   // Reconciling wrote it, from the other half of its transfer. See repair.go.
	Op          Op     // Only on an entry of KindCashier: what was asked for, or Resolve.
	Resent      bool   // It was accepted only because it had been before a loss: see Request.Resent.
	Provisional bool   // A limit counts this debit, and its date may not have been checked. See Verdict.EndDay.
	LimitTerms         // Of a change of limit.
	Bet         Bet    // Of a bet that was not aborted, or of its debit, which has the next three terms too.
	Liability   int64  // What moved from the account to escrow. Zero except on an accepted bet.
	DecidedAt   Micros // By the owner's clock, but never earlier than the market's record before it.

	Ref      string // A bet's, for the operator's own use.
	NotAfter Micros // The deadline that a bet named, or zero.
	// MarketVersion is the version that a bet or a change named, or zero. Bets from before
	// batch format 5 kept neither this nor NotAfter.
	MarketVersion uint64

	BetRequestID string // The bet that a cancel or a release is about, or the payout that a reversal is. It has the same market and account.
	// Amount is what a release or a payout took from the escrow, or a reversal returned, or what an entry moved, or, if it was rejected, what it asked for.
	Amount    int64
	Remaining int64 // What a release left of its bet's liability, whether it was accepted or not.
	ReleaseTerms
	AllLeft bool // The release named no amount, and so asked for all that was left.

	// A change to the market has no account, and says what was asked for.
	Status  Status  // On an amendment or an accepted reopen, the status that it left, whatever the halts.
	Amends  RuleSet // Not zero on an amendment, unless its key was aborted.
	Rules   Rules   // All of them on a creation, and those in Amends on an amendment.
	Version uint64  // The market's version after the change.
	Note    string  // Only on NotesMarket.
	Cause           // A halt and a resume have AskedBy too.
	Effect          // Of a change of status, to a market or an account.

	// Until is when the rise of a limit applies, or the time before which an exclusion cannot be ended. Otherwise it is zero.
	Until Micros

	Leap uint64 // Only on the halt in an Opening.

	Balance int64 // What an entry leaves to be spent. Below zero it is a debt.
	// Needs names the shard that has the other half of a transfer. If the record follows from what that
	// shard had decided, as all but a debit and a release do, it also says how far that shard's log had got.
	Needs Stamp
}

// ReleaseTerms say why a release gives money back.
type ReleaseTerms struct {
	ReleaseCause ReleaseCause
	// WholeMarket marks one of the releases that void a market. A market is either voided or
	// paid out: whichever is accepted first, the other is rejected from then on.
	WholeMarket bool
}

// ReleaseCause is for the operator's books. The ledger treats all causes alike.
type ReleaseCause uint8

// The causes. Their numbers are stored, and are the API's.
const (
	Cancelled ReleaseCause = iota + 1
	Lapsed
	Void
)

// Key identifies a request for ever. A change has no account, and a
// market's creation has neither account nor request id. A halt's id is its request id.
type Key struct {
	Market    string
	Account   string
	RequestID string
	Tagged    Kind // Zero for a bet and for a change. To learn the kind, call Kind.
}

// Micros is a wall-clock time in microseconds since 1970.
type Micros int64

// SinceUnixEpoch returns the time as a duration.
func (t Micros) SinceUnixEpoch() time.Duration { return time.Duration(t) * time.Microsecond }

// Bet holds a bet's terms. A retry must repeat them exactly.
type Bet struct {
	Selection uint32 // From 1.
	Side      Side
	Price     uint32 // Decimal odds in hundredths.
	Stake     int64  // Minor units.
}

// Side says whether the bettor backs the selection or lays it.
type Side uint8

// The sides of a bet.
const (
	Back Side = iota + 1
	Lay
)

// Outcome is what became of a request.
type Outcome uint8

// The outcomes. Aborted means that a resolve claimed the key before its request did.
const (
	Accepted Outcome = iota + 1
	Rejected
	Aborted
)

// Reason says why a request was rejected.
type Reason uint8

// The reasons. Their numbers are stored, so new ones go at the end.
// CONTRIBUTING.md lists the other steps in adding one.
const (
	UnknownMarket Reason = iota + 1
	MarketSuspended
	MarketClosed
	VersionChanged
	TooLate
	UnknownSelection
	BelowMinStake
	AboveMaxStake
	OverLiabilityCap
	EscrowFull // The market's escrow has no room for the bet: see escrowCeiling.
	UnknownBet
	OverRelease
	InsufficientEscrow
	SelectionRemoved
	InvalidAmendment // It would take selections away, add a cap, cross the stakes' limits, or remove too many.
	MarketPaidOut    // See ReleaseTerms.WholeMarket.
	MarketVoided
	InsufficientFunds
	AccountFrozen  // Or it is in debt. Or it is excluded, and this is a bet, a deposit or a reopen that is too soon.
	FundedOnly     // The market, or the whole cluster, takes no bet from a plain account.
	TooMuchMoney   // A deposit would pass the bound on all the money there is: see Draft.roomFor.
	UnknownAccount // A payout names a funded account that has had no deposit.
	UnknownPayout  // A reversal names no accepted payout of its account.
	AlreadyReversed
	AccountLimit // A deposit or a bet would pass one of its account's limits.

	// LastReason is the highest that a decoder accepts. It follows the list above by itself.
	LastReason = Reason(iota)
)

// Status says whether a market takes bets, or an account may place them. Zero means that it was never created.
type Status uint8

// The statuses. Closed is final.
const (
	Open Status = iota + 1
	Suspended
	Closed
)

// An account is Open, or one of these. It is never closed, and neither is final.
const (
	Frozen   Status = iota + 2
	Excluded        // It may withdraw, but not bet or deposit.
)

// Rules are given when a market is created, and may be amended. A zero limit is no limit.
type Rules struct {
	Selections   uint32
	FundedOnly   bool // It cannot be amended.
	MinStake     int64
	MaxStake     int64
	MaxLiability int64      // Caps the sum of one account's accepted liabilities, less what has been released.
	Removed      Selections // Only an amendment removes any.
}

// View is a market or an account as one replica sees it, with one page of its records. The answer to a
// List has only Markets and Halts, and Halted if the shard's funds wait for the end of a loss.
type View struct {
	Status   Status
	Halted   bool  // It would be open, but for a halt.
	Stops    Stops // Empty if the status says all.
	Rules    Rules
	Version  uint64
	Escrow   int64  // Accepted liabilities, less accepted releases and the payouts that have not been reversed.
	PaidOut  int64  // The sum of those payouts, or the largest int64 if that has ever been as much.
	Voided   bool   // A release of the whole market has been accepted.
	Position uint64 // Of the market's newest record, whatever the page.
	Records  []Record
	Markets  []Listed
	Halts    []HaltInForce

	FundedEscrow int64 // The part of Escrow that came from funded accounts.

	Standing  *Standing // Only in the answer to a Compare.
	Remaining int64     // Only in the answer to a GetRemaining.

	// An account has Status, Stops, Version, Position, Records and these.
	Balance int64 // What it can spend.
	Held    int64 // What its open debits have taken.
	Debt    int64 // While it has one, it is Frozen.
	Opened  bool  // It has had a deposit.
	Limits  []Limit
}

// ChangesStatus reports whether an entry is an accepted change of status.
func (r *Record) ChangesStatus() bool { return r.Op == SetAccountStatus && r.Outcome == Accepted }

// TakeTerms gives a debit, a credit or a charge all from which its other half could be rebuilt.
func (r *Record) TakeTerms(req *Request) {
	if r.Tagged == KindDebit {
		r.Bet, r.Ref, r.MarketVersion, r.NotAfter = req.Bet, req.Ref, req.MarketVersion, req.NotAfter
	} else {
		r.BetRequestID, r.ReleaseTerms, r.AllLeft = req.BetRequestID, req.ReleaseTerms, req.AllLeft
	}
}

// Deposited returns how much money an entry brought into Homeward. It is negative for a withdrawal.
func (r *Record) Deposited() int64 {
	switch {
	case r.Outcome != Accepted:
		return 0
	case r.Op == Deposit:
		return r.Amount
	case r.Op == Withdraw:
		return -r.Amount
	}
	return 0
}

// LeavesCharged reports whether any debt that an entry leaves is all from charges, and so no sign that money was lost.
// It takes the balance before the entry, and the answer for the entry before. After a loss, ledger.TakenBack may know better.
func (r *Record) LeavesCharged(balance int64, charged bool) bool {
	switch {
	case r.Tagged == KindCharge:
		return charged || balance >= 0
	case r.Rebuilt && r.Tagged == KindDebit, r.UndoesCredit(), r.Resent && r.Op == Withdraw:
		return false
	}
	return charged
}

func (r *Record) HasCause() bool { return r.Cause != Cause{} }

func (r *Record) HasEffect() bool { return r.Effect != Effect{} }

// Locate says which record an error is about.
func (r *Record) Locate(err error) error {
	book := "market"
	if r.OnStatement() {
		book = "account"
	}
	return fmt.Errorf("%s %s, position %d: %w", book, r.Book(), r.Position, err)
}

// Listed is a live market in a list.
type Listed struct {
	ID      string
	Status  Status
	Halted  bool  // It would be open, but for a halt.
	Blanket bool  // Its only suspension is a blanket one.
	Stops   Stops // Empty if the status says all.
	Version uint64
	Rules   Rules
}

// Draws reports whether the record is an accepted release, payout or reversal.
func (r *Record) Draws() bool { return r.Settles() && r.Outcome == Accepted }

// Drawn returns what a record that Draws takes from the escrow. For a reversal that is negative.
func (r *Record) Drawn() int64 {
	if r.Tagged == KindReversal {
		return -r.Amount
	}
	return r.Amount
}

// StatesRemainder reports whether the record says what is left of the bet or the payout that it names.
func (r *Record) StatesRemainder() bool {
	return (r.Tagged == KindRelease || r.Tagged == KindReversal) && r.Outcome == Accepted
}
