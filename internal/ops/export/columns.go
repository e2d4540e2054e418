package export

import (
	"fmt"
	"strings"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
)

// columns are those of a CSV file of records, and of their table in PostgreSQL.
var columns = []string{
	"market", "position", "epoch", "account", "request_id", "outcome", "reason", "liability", "decided_at",
	"selection", "side", "price", "stake",
	"status", "version",
	"selections", "min_stake", "max_stake", "max_liability",
	"market_version", "asked_by", "blanket",
	"payout", "amount", "funded_only",
}

const (
	// firstColumns is how many columns the CSV of the earliest builds had.
	firstColumns = 19
	// payoutColumns is how many it takes to tell a payout from a bet, and to give its amount.
	payoutColumns = 24
)

// entryColumns are those of the entries of statements.
var entryColumns = []string{
	"account", "position", "epoch", "kind", "market", "request_id", "outcome", "reason", "amount", "balance", "decided_at",
	"selection", "side", "price", "stake",
	"status", "version", "account_version", "asked_by",
}

// appendRow appends a record's value for each column: a string, an int64, a bool, a
// time.Time, or nil where the column does not apply.
func appendRow(row []any, r *client.Record) []any {
	row = append(row, r.Market, int64(r.Position), int64(r.Epoch), unlessZero(r.Account), unlessZero(r.RequestId),
		word(r.Outcome, "OUTCOME_"), word(r.Reason, "REASON_"), r.Liability, r.DecidedAt.AsTime())
	row = appendTerms(row, r.Bet)
	if r.Status != 0 {
		row = append(row, word(r.Status, "MARKET_STATUS_"), int64(r.Version))
	} else {
		row = append(row, nil, nil)
	}
	if l := r.Rules; l != nil {
		row = append(row, int64(l.Selections), l.MinStake, l.MaxStake, l.MaxLiability)
	} else {
		row = append(row, nil, nil, nil, nil)
	}
	row = append(row, unlessZero(int64(r.MarketVersion)), unlessZero(r.AskedBy), unlessZero(r.Blanket))
	return append(row, unlessZero(r.Payout), unlessZero(r.Amount), unlessZero(r.Rules.GetFundedOnly()))
}

// appendEntryRow is appendRow for entryColumns.
func appendEntryRow(row []any, e *client.Entry) []any {
	row = append(row, e.Account, int64(e.Position), int64(e.Epoch), word(e.Kind, "ENTRY_KIND_"), unlessZero(e.Market), e.RequestId,
		word(e.Outcome, "OUTCOME_"), word(e.Reason, "REASON_"), e.Amount, e.Balance, e.DecidedAt.AsTime())
	row = appendTerms(row, e.Bet)
	return append(row, word(e.Status, "ACCOUNT_STATUS_"), unlessZero(int64(e.Version)), unlessZero(int64(e.AccountVersion)), unlessZero(e.AskedBy))
}

func appendTerms(row []any, b *pb.Bet) []any {
	if b == nil {
		return append(row, nil, nil, nil, nil)
	}
	return append(row, int64(b.Selection), word(b.Side, "SIDE_"), int64(b.Price), b.Stake)
}

func unlessZero[T comparable](value T) any {
	var zero T
	if value == zero {
		return nil
	}
	return value
}

// word turns REASON_TOO_LATE into too_late.
func word[E interface {
	~int32
	fmt.Stringer
}](value E, prefix string) any {
	if value == 0 {
		return nil
	}
	return strings.ToLower(strings.TrimPrefix(value.String(), prefix))
}
