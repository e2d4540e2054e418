package export

import (
	"context"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// The entries of statements go into a table or a file of their own, so that no reader takes a debit for a second bet.

var entryColumns = []string{
	"account", "position", "epoch", "kind", "request_id", "outcome", "reason", "amount", "balance", "debt", "decided_at",
	"market", "record_kind",
	"selection", "side", "price", "stake", "ref", "market_version", "not_after",
	"bet_request_id", "cause",
	"status", "version", "account_version", "asked_by", "rebuilt",
	"begins_stop", "ends_stop",
	"payout_request_id",
	"limit_kind", "limit_period", "limit_amount", "applies_at", "until", "resent",
}

// appendEntryRow is appendRow for an entry.
func appendEntryRow(row []any, e *pb.Entry) []any {
	row = append(row, e.Account, int64(e.Position), int64(e.Epoch), word(e.Kind, "ENTRY_KIND_"), e.RequestId,
		word(e.Outcome, "OUTCOME_"), word(e.Reason, "REASON_"), e.Amount, e.Balance, e.Debt, e.DecidedAt.AsTime(),
		unlessZero(e.Market), word(e.RecordKind, "RECORD_KIND_"))
	row = append(appendBet(row, e.Bet), unlessZero(e.Ref), unlessZero(namedVersion(e.MarketVersion)), onlyIf(e.NotAfter != nil, e.NotAfter.AsTime()),
		unlessZero(e.BetRequestId), word(e.Cause, "RELEASE_CAUSE_"),
		word(e.Status, "ACCOUNT_STATUS_"), unlessZero(int64(e.Version)), unlessZero(namedVersion(e.AccountVersion)), unlessZero(e.AskedBy), unlessZero(e.Rebuilt),
		unlessZero(e.BeginsStop), unlessZero(int64(e.EndsStop)), unlessZero(e.PayoutRequestId))
	l := e.Limit
	return append(row, word(l.GetKind(), "LIMIT_KIND_"), word(l.GetPeriod(), "LIMIT_PERIOD_"), onlyIf(l != nil && l.Amount != nil, l.GetAmount()),
		onlyIf(l.GetAppliesAt() != nil, l.GetAppliesAt().AsTime()), onlyIf(e.Until != nil, e.Until.AsTime()), unlessZero(e.Resent))
}

// entryLines is lines for entries. width is that of the records beside them, and so says which build began the export.
func (f Format) entryLines(entries []*pb.Entry, beginning bool, width int) ([]byte, error) {
	kept := len(entryColumns)
	if width <= columnsBeforeStops {
		kept = slices.Index(entryColumns, "begins_stop")
	} else if width <= columnsBeforeReversals {
		kept = slices.Index(entryColumns, "payout_request_id")
	}
	return linesOf(f, entries, beginning, entryColumns, kept, appendEntryRow, width)
}

func copyEntries(ctx context.Context, tx pgx.Tx, entries []*pb.Entry) error {
	slices.SortStableFunc(entries, func(a, b *pb.Entry) int { return strings.Compare(a.Account, b.Account) }) // As for records.
	return copyRows(ctx, tx, "entries", entryColumns, entries, appendEntryRow)
}
