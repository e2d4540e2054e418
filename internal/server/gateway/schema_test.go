package gateway

import (
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// services asks the schema itself, so that no test can forget a new one.
func services() (all []protoreflect.ServiceDescriptor) {
	protoregistry.GlobalFiles.RangeFilesByPackage("homeward.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			all = append(all, file.Services().Get(i))
		}
		return true
	})
	return all
}

func wantSameNumbers[A ~uint8 | ~uint32, B ~int32](t *testing.T, names map[int32]string, pairs map[A]B) {
	t.Helper()
	for a, b := range pairs {
		if int32(a) != int32(b) {
			t.Errorf("%v is %d in the API, but %d in the server", b, b, a)
		}
	}
	if len(pairs) != len(names)-1 {
		t.Errorf("the test covers %d of %v", len(pairs), names)
	}
}

// The gateway converts enums by number.
func TestEnumsHaveTheServersNumbers(t *testing.T) {
	wantSameNumbers(t, pb.Side_name, map[schema.Side]pb.Side{
		schema.Back: pb.Side_SIDE_BACK,
		schema.Lay:  pb.Side_SIDE_LAY,
	})
	wantSameNumbers(t, pb.Outcome_name, map[schema.Outcome]pb.Outcome{
		schema.Accepted: pb.Outcome_OUTCOME_ACCEPTED,
		schema.Rejected: pb.Outcome_OUTCOME_REJECTED,
		schema.Aborted:  pb.Outcome_OUTCOME_ABORTED,
	})
	wantSameNumbers(t, pb.MarketStatus_name, map[schema.Status]pb.MarketStatus{
		schema.Open:      pb.MarketStatus_MARKET_STATUS_OPEN,
		schema.Suspended: pb.MarketStatus_MARKET_STATUS_SUSPENDED,
		schema.Closed:    pb.MarketStatus_MARKET_STATUS_CLOSED,
	})
	wantSameNumbers(t, pb.AccountStatus_name, map[schema.Status]pb.AccountStatus{
		schema.Open:     pb.AccountStatus_ACCOUNT_STATUS_OPEN,
		schema.Frozen:   pb.AccountStatus_ACCOUNT_STATUS_FROZEN,
		schema.Excluded: pb.AccountStatus_ACCOUNT_STATUS_EXCLUDED,
	})
	wantSameNumbers(t, pb.Reason_name, map[schema.Reason]pb.Reason{
		schema.UnknownMarket:     pb.Reason_REASON_UNKNOWN_MARKET,
		schema.MarketSuspended:   pb.Reason_REASON_MARKET_SUSPENDED,
		schema.MarketClosed:      pb.Reason_REASON_MARKET_CLOSED,
		schema.VersionChanged:    pb.Reason_REASON_VERSION_CHANGED,
		schema.TooLate:           pb.Reason_REASON_TOO_LATE,
		schema.UnknownSelection:  pb.Reason_REASON_UNKNOWN_SELECTION,
		schema.BelowMinStake:     pb.Reason_REASON_BELOW_MIN_STAKE,
		schema.AboveMaxStake:     pb.Reason_REASON_ABOVE_MAX_STAKE,
		schema.OverLiabilityCap:  pb.Reason_REASON_OVER_LIABILITY_CAP,
		schema.EscrowFull:        pb.Reason_REASON_ESCROW_FULL,
		11:                       pb.Reason_REASON_UNKNOWN_BET,
		12:                       pb.Reason_REASON_OVER_RELEASE,
		13:                       pb.Reason_REASON_INSUFFICIENT_ESCROW,
		14:                       pb.Reason_REASON_SELECTION_REMOVED,
		15:                       pb.Reason_REASON_INVALID_AMENDMENT,
		16:                       pb.Reason_REASON_MARKET_PAID_OUT,
		17:                       pb.Reason_REASON_MARKET_VOIDED,
		schema.InsufficientFunds: pb.Reason_REASON_INSUFFICIENT_FUNDS,
		schema.AccountFrozen:     pb.Reason_REASON_ACCOUNT_FROZEN,
		schema.FundedOnly:        pb.Reason_REASON_FUNDED_ONLY,
		schema.TooMuchMoney:      pb.Reason_REASON_TOO_MUCH_MONEY,
		schema.UnknownAccount:    pb.Reason_REASON_UNKNOWN_ACCOUNT,
		schema.UnknownPayout:     pb.Reason_REASON_UNKNOWN_PAYOUT,
		schema.AccountLimit:      pb.Reason_REASON_ACCOUNT_LIMIT,
		schema.AlreadyReversed:   pb.Reason_REASON_ALREADY_REVERSED,
	})
	wantSameNumbers(t, pb.LimitKind_name, map[schema.LimitKind]pb.LimitKind{
		schema.DepositLimit: pb.LimitKind_LIMIT_KIND_DEPOSIT, schema.StakeLimit: pb.LimitKind_LIMIT_KIND_STAKE, schema.LossLimit: pb.LimitKind_LIMIT_KIND_LOSS,
	})
	wantSameNumbers(t, pb.LimitPeriod_name, map[schema.LimitPeriod]pb.LimitPeriod{
		schema.Daily: pb.LimitPeriod_LIMIT_PERIOD_DAY, schema.Weekly: pb.LimitPeriod_LIMIT_PERIOD_WEEK, schema.Monthly: pb.LimitPeriod_LIMIT_PERIOD_MONTH,
	})
	wantSameNumbers(t, pb.ErrorCode_name, map[connect.Code]pb.ErrorCode{
		connect.CodeInvalidArgument:    pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
		connect.CodePermissionDenied:   pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED,
		connect.CodeNotFound:           pb.ErrorCode_ERROR_CODE_NOT_FOUND,
		connect.CodeAlreadyExists:      pb.ErrorCode_ERROR_CODE_ALREADY_EXISTS,
		connect.CodeResourceExhausted:  pb.ErrorCode_ERROR_CODE_RESOURCE_EXHAUSTED,
		connect.CodeUnavailable:        pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
		connect.CodeFailedPrecondition: pb.ErrorCode_ERROR_CODE_FAILED_PRECONDITION,
	})
}
