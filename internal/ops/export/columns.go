package export

import (
	"fmt"
	"math/big"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
)

// columns are those of a CSV file, and of the table in PostgreSQL.
var columns = []string{
	"market", "position", "epoch", "account", "request_id", "outcome", "reason", "liability", "decided_at",
	"selection", "side", "price", "stake",
	"status", "version",
	"selections", "min_stake", "max_stake", "max_liability",
	"market_version", "asked_by", "blanket",
	"kind", "ref", "not_after", "bet_request_id", "cause", "amount", "remaining", "whole_market", "amendment",
	"funded_only", "rebuilt",
	"begins_stop", "ends_stop",
	"payout_request_id",
}

// firstColumns is how many columns the CSV of the earliest builds had, and the others how many the last without begins_stop or payout_request_id had.
const firstColumns, columnsBeforeStops, columnsBeforeReversals = 19, 33, 35

// appendRow appends a record's value for each column: a string, an int64, a bool, a
// time.Time, a namedVersion, or nil where the column does not apply.
func appendRow(row []any, r *client.Record) []any {
	row = append(row, r.Market, int64(r.Position), int64(r.Epoch), unlessZero(r.Account), unlessZero(r.RequestId),
		word(r.Outcome, "OUTCOME_"), word(r.Reason, "REASON_"), r.Liability, r.DecidedAt.AsTime())
	row = appendBet(row, r.Bet)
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
	return append(row, unlessZero(namedVersion(r.MarketVersion)), unlessZero(r.AskedBy), unlessZero(r.Blanket),
		word(r.Kind, "RECORD_KIND_"), unlessZero(r.Ref), onlyIf(r.NotAfter != nil, r.NotAfter.AsTime()),
		unlessZero(r.BetRequestId), word(r.Cause, "RELEASE_CAUSE_"), unlessZero(r.Amount), onlyIf(r.Cause != 0, r.Remaining), unlessZero(r.WholeMarket),
		onlyIf(r.Amendment != nil, terms(r.Amendment)), unlessZero(r.Rules.GetFundedOnly()), unlessZero(r.Rebuilt),
		unlessZero(r.BeginsStop), unlessZero(int64(r.EndsStop)), unlessZero(r.PayoutRequestId))
}

func appendBet(row []any, b *pb.Bet) []any {
	if b == nil {
		return append(row, nil, nil, nil, nil)
	}
	return append(row, int64(b.Selection), word(b.Side, "SIDE_"), int64(b.Price), b.Stake)
}

// list has no comma, so that CSV need quote nothing.
func list(selections []uint32) string {
	var text []byte
	for _, s := range selections {
		text = fmt.Appendf(text, "%d;", s)
	}
	return strings.TrimSuffix(string(text), ";")
}

// terms gives what an amendment asked for, as in removed_selections=2;5&max_stake=0.
func terms(a *pb.Amendment) string {
	if a == nil {
		return ""
	}
	var asked []string
	add := func(given bool, name string, value any) {
		if given {
			asked = append(asked, fmt.Sprintf("%s=%v", name, value))
		}
	}
	add(a.Selections != 0, "selections", a.Selections)
	add(len(a.RemovedSelections) > 0, "removed_selections", list(a.RemovedSelections))
	add(a.MinStake != nil, "min_stake", a.GetMinStake())
	add(a.MaxStake != nil, "max_stake", a.GetMaxStake())
	add(a.MaxLiability != nil, "max_liability", a.GetMaxLiability())
	return strings.Join(asked, "&")
}

// namedVersion is a version that a client named. Earlier releases recorded any 64-bit number.
type namedVersion uint64

// NumericValue implements pgtype.NumericValuer.
func (v namedVersion) NumericValue() (pgtype.Numeric, error) {
	return pgtype.Numeric{Int: new(big.Int).SetUint64(uint64(v)), Valid: true}, nil
}

// Int64Value implements pgtype.Int64Valuer, for the bigint column that earlier releases made. A number
// that is too large for it wraps, since an error would stop the export at that record for ever.
func (v namedVersion) Int64Value() (pgtype.Int8, error) {
	return pgtype.Int8{Int64: int64(v), Valid: true}, nil
}

func unlessZero[T comparable](value T) any {
	var zero T
	return onlyIf(value != zero, value)
}

func onlyIf[T any](applies bool, value T) any {
	if !applies {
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
