package audit

import (
	"math"
	"math/bits"
	"regexp"
	"time"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// This file restates the rules of betting from the API's documentation.

var (
	marketID = regexp.MustCompile(`^(north|south)\.[a-z0-9_-]{1,48}$`)
	nameID   = regexp.MustCompile(`^[A-Za-z0-9_-]{1,64}$`)
	fundedID = regexp.MustCompile(`^(north|south)\.[A-Za-z0-9_-]{1,48}$`)
)

const (
	maxDeposit = 1e17
	// sweepAfter is how long a debit stays open before its account's owner resolves the bet.
	sweepAfter = 3 * time.Second
)

// wellFormed takes a request to a book whose own name is well formed.
func wellFormed(r *request) bool {
	if r.Op.Reads() {
		return true
	}
	if !nameID.MatchString(r.RequestID) {
		return false
	}
	hasAccount := nameID.MatchString(r.Account) || fundedID.MatchString(r.Account)
	switch r.Op {
	case history.Place:
		_, fits := liability(r.Bet)
		return fits && hasAccount
	case history.Resolve, history.ResolvePayout:
		return hasAccount
	case history.Deposit:
		return r.Amount > 0 && r.Amount <= maxDeposit
	case history.Withdraw, history.PayOut:
		return r.Amount > 0 && hasAccount
	default:
		return r.MarketVersion != 0 || !r.Op.Reopens()
	}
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
	fundedOnly                       bool
}

// state is a market or an account after some of its records.
type state struct {
	status  history.Status
	version uint64
	money   int64 // A market's escrow, or an account's balance.
	funded  int64 // The part of a market's escrow that came from funded accounts.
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
const fromDebit = reasons(1<<insufficientFunds | 1<<accountFrozen)

const (
	insufficientFunds = history.Reason(homewardv1.Reason_REASON_INSUFFICIENT_FUNDS)
	accountFrozen     = history.Reason(homewardv1.Reason_REASON_ACCOUNT_FROZEN)
)

// againstTaking is for a debit or a withdrawal. A freeze comes before any other ground.
func (s state) againstTaking(amount int64) reasons {
	if s.status == history.Frozen {
		return 1 << accountFrozen
	}
	return when(amount > s.money, homewardv1.Reason_REASON_INSUFFICIENT_FUNDS)
}

func (s state) againstPayout(account string, amount int64) reasons {
	return when(s.status == 0, homewardv1.Reason_REASON_UNKNOWN_MARKET) |
		when(amount > s.escrowFor(account), homewardv1.Reason_REASON_INSUFFICIENT_ESCROW)
}

// escrowFor returns the escrow that came from an account's own kind, funded or plain.
func (s state) escrowFor(account string) int64 {
	if history.Funded(account) {
		return s.funded
	}
	return s.money - s.funded
}

func (s state) againstChange() reasons {
	return when(s.status == 0, homewardv1.Reason_REASON_UNKNOWN_MARKET) |
		when(s.status == history.Closed, homewardv1.Reason_REASON_MARKET_CLOSED)
}

// againstBet takes what the account has at risk on the market already.
func (s state) againstBet(limits rules, account string, bet history.Bet, atRisk int64) reasons {
	owed, _ := liability(bet)
	return s.againstChange() |
		when(s.status == history.Suspended, homewardv1.Reason_REASON_MARKET_SUSPENDED) |
		when(limits.fundedOnly && !history.Funded(account), homewardv1.Reason_REASON_FUNDED_ONLY) |
		when(bet.Selection > limits.selections, homewardv1.Reason_REASON_UNKNOWN_SELECTION) |
		when(bet.Stake < limits.minStake, homewardv1.Reason_REASON_BELOW_MIN_STAKE) |
		when(limits.maxStake > 0 && bet.Stake > limits.maxStake, homewardv1.Reason_REASON_ABOVE_MAX_STAKE) |
		when(limits.maxLiability > 0 && owed > limits.maxLiability-atRisk, homewardv1.Reason_REASON_OVER_LIABILITY_CAP) |
		when(owed > math.MaxInt64-s.money || owed > 1e12 && owed > 1<<62-s.money, homewardv1.Reason_REASON_ESCROW_FULL)
}

func (s state) againstVersion(r *request) reasons {
	return when(r.MarketVersion != 0 && r.MarketVersion != s.version, homewardv1.Reason_REASON_VERSION_CHANGED)
}

func againstDeadline(r *request, decidedAt int64) reasons {
	return when(r.NotAfter != 0 && decidedAt > r.NotAfter, homewardv1.Reason_REASON_TOO_LATE)
}

var statusAsked = [...]history.Status{
	history.Suspend:  history.Suspended,
	history.Reopen:   history.Open,
	history.Close:    history.Closed,
	history.Freeze:   history.Frozen,
	history.Unfreeze: history.Open,
}

// conflicts reports whether a record holds the request's key with other terms.
// An aborted record has no terms, and neither has a resolve.
func conflicts(r *request, rec *history.Record) bool {
	switch {
	case r.Op.Resolves():
		return false
	case rec.Outcome == history.Aborted && r.Account != "":
		return false
	case r.Op == history.Place:
		return rec.Bet != r.Bet
	case r.Op.Transfers():
		return rec.Kind != r.Op.Makes() || rec.Amount != r.Amount
	default:
		return rec.Status != statusAsked[r.Op] || rec.MarketVersion != r.MarketVersion || rec.Blanket != r.Blanket
	}
}

// couldCause reports whether deciding a request for the record's key, on a
// book in the given state, could have produced that record, its deadline aside.
func couldCause(r *request, rec *history.Record, before state) bool {
	switch {
	case r.Result != history.OK && r.Result != history.Unanswered:
		return false // A final error records nothing.
	case r.Op.Resolves() || rec.Outcome == history.Aborted:
		return r.Op.Resolves() && rec.Outcome == history.Aborted
	case conflicts(r, rec):
		return false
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
