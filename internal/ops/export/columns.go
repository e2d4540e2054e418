package export

import (
	"fmt"
	"math/big"
	"strings"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/kestrel-odds/homeward/client"
)

// columns are those of a CSV file, and of the table in PostgreSQL.
var columns = []string{
	"market", "position", "epoch", "account", "request_id", "outcome", "reason", "liability", "decided_at",
	"selection", "side", "price", "stake",
	"status", "version",
	"selections", "min_stake", "max_stake", "max_liability",
	"market_version", "asked_by", "blanket",
}

// firstColumns is how many columns the CSV of the earliest builds had.
const firstColumns = 19

// appendRow appends a record's value for each column: a string, an int64, a bool, a
// time.Time, a namedVersion, or nil where the column does not apply.
func appendRow(row []any, r *client.Record) []any {
	row = append(row, r.Market, int64(r.Position), int64(r.Epoch), unlessZero(r.Account), unlessZero(r.RequestId),
		word(r.Outcome, "OUTCOME_"), word(r.Reason, "REASON_"), r.Liability, r.DecidedAt.AsTime())
	if b := r.Bet; b != nil {
		row = append(row, int64(b.Selection), word(b.Side, "SIDE_"), int64(b.Price), b.Stake)
	} else {
		row = append(row, nil, nil, nil, nil)
	}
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
	return append(row, unlessZero(namedVersion(r.MarketVersion)), unlessZero(r.AskedBy), unlessZero(r.Blanket))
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
