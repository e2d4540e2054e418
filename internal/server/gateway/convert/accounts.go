package convert

import (
	"fmt"
	"math"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// entryKeyed is any message that names the key of a deposit, a withdrawal or a change of an account's status.
type entryKeyed interface {
	GetAccount() string
	GetRequestId() string
}

// changingAccount is a SetAccountStatusRequest, or an item on a stream.
type changingAccount interface {
	entryKeyed
	GetStatus() pb.AccountStatus
	GetAccountVersion() uint64
}

func decodeEntryKey(m entryKeyed) schema.Key {
	return schema.Key{Account: m.GetAccount(), RequestID: m.GetRequestId(), Tagged: schema.KindCashier}
}

// DecodeCash makes a Deposit or a Withdraw.
func DecodeCash(r *schema.Request, op schema.Op, m entryKeyed, amount int64) error {
	*r = schema.Request{Op: op, Key: decodeEntryKey(m), Amount: amount}
	return r.Validate()
}

// DecodeEntryLookup makes a Resolve or a Get. See needsOwner for why a Get is local.
func DecodeEntryLookup(r *schema.Request, op schema.Op, m entryKeyed) error {
	*r = schema.Request{Op: op, Key: decodeEntryKey(m), Local: op == schema.Get}
	return r.Validate()
}

func DecodeAccountChange(r *schema.Request, m changingAccount) error {
	status, version := m.GetStatus(), m.GetAccountVersion()
	*r = schema.Request{Op: schema.SetAccountStatus, Key: decodeEntryKey(m), Status: schema.Status(status), MarketVersion: version}
	switch {
	case status < pb.AccountStatus_ACCOUNT_STATUS_OPEN || status > pb.AccountStatus_ACCOUNT_STATUS_EXCLUDED:
		return fmt.Errorf("status is %v: use ACCOUNT_STATUS_OPEN, ACCOUNT_STATUS_EXCLUDED or ACCOUNT_STATUS_FROZEN", status)
	case version > math.MaxInt64: // Its rejection would keep a number that fits no signed column.
		return fmt.Errorf("accountVersion is %d, and no account gets that far: give a version that the account has had", version)
	}
	return r.Validate()
}

// readingAccount is a ReadAccountRequest, or an item on a stream of them.
type readingAccount interface {
	paging
	GetAccount() string
}

func DecodeAccountRead(r *schema.Request, m readingAccount) error {
	return decodePage(r, schema.Key{Account: m.GetAccount(), Tagged: schema.KindCashier}, m)
}
