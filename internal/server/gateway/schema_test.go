package gateway

import (
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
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
	wantSameNumbers(t, pb.Side_name, map[ledger.Side]pb.Side{
		ledger.Back: pb.Side_SIDE_BACK,
		ledger.Lay:  pb.Side_SIDE_LAY,
	})
	wantSameNumbers(t, pb.Outcome_name, map[ledger.Outcome]pb.Outcome{
		ledger.Accepted: pb.Outcome_OUTCOME_ACCEPTED,
		ledger.Rejected: pb.Outcome_OUTCOME_REJECTED,
		ledger.Aborted:  pb.Outcome_OUTCOME_ABORTED,
	})
	wantSameNumbers(t, pb.MarketStatus_name, map[ledger.Status]pb.MarketStatus{
		ledger.Open:      pb.MarketStatus_MARKET_STATUS_OPEN,
		ledger.Suspended: pb.MarketStatus_MARKET_STATUS_SUSPENDED,
		ledger.Closed:    pb.MarketStatus_MARKET_STATUS_CLOSED,
	})
	wantSameNumbers(t, pb.AccountStatus_name, map[ledger.Status]pb.AccountStatus{
		ledger.Open:     pb.AccountStatus_ACCOUNT_STATUS_OPEN,
		ledger.Frozen:   pb.AccountStatus_ACCOUNT_STATUS_FROZEN,
		ledger.Excluded: pb.AccountStatus_ACCOUNT_STATUS_EXCLUDED,
	})
	wantSameNumbers(t, pb.Reason_name, map[ledger.Reason]pb.Reason{
		ledger.UnknownMarket:     pb.Reason_REASON_UNKNOWN_MARKET,
		ledger.MarketSuspended:   pb.Reason_REASON_MARKET_SUSPENDED,
		ledger.MarketClosed:      pb.Reason_REASON_MARKET_CLOSED,
		ledger.VersionChanged:    pb.Reason_REASON_VERSION_CHANGED,
		ledger.TooLate:           pb.Reason_REASON_TOO_LATE,
		ledger.UnknownSelection:  pb.Reason_REASON_UNKNOWN_SELECTION,
		ledger.BelowMinStake:     pb.Reason_REASON_BELOW_MIN_STAKE,
		ledger.AboveMaxStake:     pb.Reason_REASON_ABOVE_MAX_STAKE,
		ledger.OverLiabilityCap:  pb.Reason_REASON_OVER_LIABILITY_CAP,
		ledger.EscrowFull:        pb.Reason_REASON_ESCROW_FULL,
		11:                       pb.Reason_REASON_UNKNOWN_BET,
		12:                       pb.Reason_REASON_OVER_RELEASE,
		13:                       pb.Reason_REASON_INSUFFICIENT_ESCROW,
		14:                       pb.Reason_REASON_SELECTION_REMOVED,
		15:                       pb.Reason_REASON_INVALID_AMENDMENT,
		16:                       pb.Reason_REASON_MARKET_PAID_OUT,
		17:                       pb.Reason_REASON_MARKET_VOIDED,
		ledger.InsufficientFunds: pb.Reason_REASON_INSUFFICIENT_FUNDS,
		ledger.AccountFrozen:     pb.Reason_REASON_ACCOUNT_FROZEN,
		ledger.FundedOnly:        pb.Reason_REASON_FUNDED_ONLY,
		ledger.TooMuchMoney:      pb.Reason_REASON_TOO_MUCH_MONEY,
		ledger.UnknownAccount:    pb.Reason_REASON_UNKNOWN_ACCOUNT,
	})
	wantSameNumbers(t, pb.ErrorCode_name, map[connect.Code]pb.ErrorCode{
		connect.CodeInvalidArgument:    pb.ErrorCode_ERROR_CODE_INVALID_ARGUMENT,
		connect.CodeNotFound:           pb.ErrorCode_ERROR_CODE_NOT_FOUND,
		connect.CodeAlreadyExists:      pb.ErrorCode_ERROR_CODE_ALREADY_EXISTS,
		connect.CodeResourceExhausted:  pb.ErrorCode_ERROR_CODE_RESOURCE_EXHAUSTED,
		connect.CodeUnavailable:        pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
		connect.CodeFailedPrecondition: pb.ErrorCode_ERROR_CODE_FAILED_PRECONDITION,
	})
}
