package audit

import (
	"math"
	"math/bits"
	"regexp"
	"slices"
	"time"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// This file restates the rules of betting from the API's documentation.

var (
	marketID  = regexp.MustCompile(`^(north|south)\.[a-z0-9_.-]{1,48}$`)
	nameID    = regexp.MustCompile(`^[A-Za-z0-9_-]{1,64}$`)
	requestID = regexp.MustCompile(`^[A-Za-z0-9_.:-]{1,64}$`)
	fundedID  = regexp.MustCompile(`^(north|south)\.[A-Za-z0-9_-]{1,48}$`)
)

const (
	maxDeposit = 1e17
	// sweepAfter is how long a debit stays open before its account's owner resolves the bet.
	sweepAfter = 3 * time.Second
)

func wellFormed(r *request) bool {
	switch r.Op {
	case history.Place:
		_, fits := liability(r.Bet)
		return fits && namesAccount(r)
	case history.Resolve:
		return namesAccount(r)
	case history.Cancel, history.Release, history.Reverse:
		d := r.Details.Unpack()
		return namesAccount(r) && requestID.MatchString(d.BetRequestID) && d.Amount >= 0
	case history.Deposit:
		amount := r.Details.Unpack().Amount
		return namesAccount(r) && amount > 0 && amount <= maxDeposit
	case history.PayOut, history.Withdraw:
		return namesAccount(r) && r.Details.Unpack().Amount > 0
	case history.Reopen:
		return r.MarketVersion != 0 && requestID.MatchString(r.RequestID)
	default:
		return r.Op.Reads() || requestID.MatchString(r.RequestID)
	}
}

func namesAccount(r *request) bool {
	return (nameID.MatchString(r.Account) || fundedID.MatchString(r.Account)) && requestID.MatchString(r.RequestID)
}

// liability returns what a bet puts at risk, or false if its terms are out of range.
func liability(b history.Bet) (int64, bool) {
	if b.Selection < 1 || b.Price < 101 || b.Price > 100_000 || b.Stake < 1 {
		return 0, false
	}
	if b.Side != history.Lay {
		return b.Stake, b.Side == history.Back
	}
	high, low := bits.Mul64(uint64(b.Stake), uint64(b.Price-100))
	low, carry := bits.Add64(low, 99, 0) // Rounds up.
	if high += carry; high >= 100 {
		return 0, false
	}
	owed, _ := bits.Div64(high, low, 100)
	return int64(owed), owed <= math.MaxInt64
}

// rules are a market's limits. Zero is no limit.
type rules struct {
	selections                       uint32
	minStake, maxStake, maxLiability int64
	removed                          []uint32
	fundedOnly                       bool
}

// state is a market or an account after some of its records.
type state struct {
	status  history.Status
	version uint64
	escrow  int64
	funds   int64 // An account's balance, or the part of escrow that came from funded accounts.
	blanket bool  // Its newest change was a blanket suspension.
	inForce *stop // Newest first.
	apart   bool  // Its newest change of status kept stops apart, as none does before protocol 13.
	hidden  bool  // A freeze overwrote an exclusion before that, which is left when the last of the others ends.
	// safeguarded means that an entry has shown protocol 14 to be in force. Before that, an excluded customer could deposit.
	safeguarded bool
	frozenAt14  bool // The exclusion that meets this state may go by protocol 14, where it ends a freeze or is rejected.
	overLimit   bool // The deposit or the debit that meets this state would pass a limit.
	payouts     int  // Those that have not been reversed.
	voided      bool

	met   int    // How many halts and resumes its shard has had.
	halts int    // Those in force.
	leaps uint64 // The sum of their leaps.
}

// shown returns the status that bets and reads meet.
func (s state) shown() history.Status {
	if s.status == history.Open && s.halts > 0 {
		return history.Suspended
	}
	return s.status
}

// stops reports whether the book's own status forbids the record to be accepted.
func (s state) stops(rec *history.Record) bool {
	if rec.Line == 0 {
		return rec.IsBet() && (s.status == history.Suspended || s.status == history.Closed)
	}
	return takes(rec) && s.status == history.Frozen || rec.Line == history.Debit && s.status == history.Excluded
}

// reasons is a set of grounds for rejection. Where several apply, the server may name any.
type reasons uint32

func (set reasons) has(r history.Reason) bool { return set&(1<<r) != 0 }

// allow reports whether a record was accepted with no ground against it, or rejected on one of them.
func (set reasons) allow(rec *history.Record) bool {
	if rec.Outcome == history.Accepted {
		return set == 0 && rec.Reason == 0
	}
	return rec.Outcome == history.Rejected && set.has(rec.Reason)
}

func when(applies bool, r homewardv1.Reason) reasons {
	if applies {
		return 1 << r
	}
	return 0
}

// conditional holds the grounds that depend on the request, and not only on the ledger.
const conditional = reasons(1<<homewardv1.Reason_REASON_VERSION_CHANGED | 1<<homewardv1.Reason_REASON_TOO_LATE)

// fromDebit holds the grounds that a funded bet takes over from its debit.
const fromDebit = reasons(1<<insufficientFunds | 1<<accountFrozen | 1<<accountLimit)

const (
	insufficientFunds = history.Reason(homewardv1.Reason_REASON_INSUFFICIENT_FUNDS)
	accountFrozen     = history.Reason(homewardv1.Reason_REASON_ACCOUNT_FROZEN)
	marketClosed      = history.Reason(homewardv1.Reason_REASON_MARKET_CLOSED)
	unknownAccount    = history.Reason(homewardv1.Reason_REASON_UNKNOWN_ACCOUNT)
)

// againstTaking is for a debit or a withdrawal. The account's status, or a debt, comes before any other ground.
func (s state) againstTaking(entry *history.Record) reasons {
	if s.stops(entry) || s.funds < 0 {
		return 1 << accountFrozen
	}
	return when(entry.Amount > s.funds, homewardv1.Reason_REASON_INSUFFICIENT_FUNDS) | when(s.overLimit, homewardv1.Reason_REASON_ACCOUNT_LIMIT)
}

func (s state) againstChange() reasons {
	return when(s.status == 0, homewardv1.Reason_REASON_UNKNOWN_MARKET) |
		when(s.status == history.Closed, homewardv1.Reason_REASON_MARKET_CLOSED)
}

// againstBet takes what the account has at risk on the market already.
func (s state) againstBet(limits rules, account string, bet history.Bet, atRisk int64) reasons {
	owed, _ := liability(bet)
	return s.againstChange() |
		when(s.shown() == history.Suspended, homewardv1.Reason_REASON_MARKET_SUSPENDED) |
		when(limits.fundedOnly && !history.Funded(account), homewardv1.Reason_REASON_FUNDED_ONLY) |
		when(bet.Selection > limits.selections, homewardv1.Reason_REASON_UNKNOWN_SELECTION) |
		when(slices.Contains(limits.removed, bet.Selection), homewardv1.Reason_REASON_SELECTION_REMOVED) |
		when(bet.Stake < limits.minStake, homewardv1.Reason_REASON_BELOW_MIN_STAKE) |
		when(limits.maxStake > 0 && bet.Stake > limits.maxStake, homewardv1.Reason_REASON_ABOVE_MAX_STAKE) |
		when(limits.maxLiability > 0 && owed > limits.maxLiability-atRisk, homewardv1.Reason_REASON_OVER_LIABILITY_CAP) |
		when(owed > math.MaxInt64-s.escrow || owed > 1e12 && owed > 1<<62-s.escrow, homewardv1.Reason_REASON_ESCROW_FULL)
}

func (s state) againstVersion(r *request) reasons {
	return when(r.MarketVersion != 0 && r.MarketVersion != s.version, homewardv1.Reason_REASON_VERSION_CHANGED)
}

func againstDeadline(r *request, decidedAt int64) reasons {
	return when(r.NotAfter != 0 && decidedAt > r.NotAfter, homewardv1.Reason_REASON_TOO_LATE)
}

var statusAsked = [...]history.Status{
	history.Suspend: history.Suspended,
	history.Reopen:  history.Open,
	history.Close:   history.Closed,
	history.Freeze:  history.Frozen,
	history.Exclude: history.Excluded,
}

var lineAsked = [...]history.Line{history.Deposit: history.Deposited, history.Withdraw: history.Withdrawn}

// conflicts reports whether a record holds the request's key with other terms.
// An aborted record has no terms, and neither has a resolve.
func conflicts(r *request, rec *history.Record) bool {
	if rec.Outcome == history.Aborted && !r.IsChange() {
		return false
	}
	switch r.Op {
	case history.Place:
		return rec.Bet != r.Bet || rec.Details != r.Details
	case history.Deposit, history.Withdraw:
		return rec.Line != lineAsked[r.Op] || rec.Amount != r.Details.Unpack().Amount
	case history.Cancel, history.Release, history.PayOut, history.Reverse:
		return otherTerms(r, rec, r.Result == history.AlreadyExists)
	case history.SetLimit:
		return rec.Details.Unpack().Limit != r.Details.Unpack().Limit
	case history.Resolve:
		return false
	default:
		return rec.Asked() != statusAsked[r.Op] || rec.MarketVersion != r.MarketVersion || rec.Blanket != r.Blanket
	}
}

// couldCause reports whether deciding a request for the record's key, on a
// market in the given state, could have produced that record, its deadline aside.
func couldCause(r *request, rec *history.Record, before state) bool {
	switch {
	case r.Result != history.OK && r.Result != history.Unanswered:
		return false // A final error records nothing.
	case r.Op == history.Resolve || rec.Outcome == history.Aborted:
		return r.Op == history.Resolve && rec.Outcome == history.Aborted
	case conflicts(r, rec):
		return false
	case rec.NotAfter != 0 && rec.NotAfter != r.NotAfter, rec.MarketVersion != 0 && rec.MarketVersion != r.MarketVersion:
		return false // The record keeps the conditions of the attempt that was decided, unless it is older than that rule.
	case before.reopensAStop(rec):
		return true // Its version is a term, and explainsReopen judges that.
	}
	if rec.Outcome == history.Accepted {
		return before.againstVersion(r) == 0
	}
	return rec.Reason != history.Reason(homewardv1.Reason_REASON_VERSION_CHANGED) || before.againstVersion(r) != 0
}

// fitsDeadline reports whether a request's notAfter allows the record's outcome, given that
// the owner's clock showed a time from earliest up to that of the record.
func fitsDeadline(r *request, rec *history.Record, earliest int64) bool {
	if rec.Outcome == history.Accepted {
		return againstDeadline(r, earliest) == 0
	}
	return rec.Reason != history.Reason(homewardv1.Reason_REASON_TOO_LATE) || againstDeadline(r, rec.DecidedAt) != 0
}
