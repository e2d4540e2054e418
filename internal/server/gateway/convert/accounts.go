package convert

import (
	"cmp"
	"errors"
	"fmt"
	"math"

	"google.golang.org/protobuf/types/known/timestamppb"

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
	GetUntil() *timestamppb.Timestamp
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

func DecodeAccountChange(r *schema.Request, m changingAccount) (err error) {
	status, version := m.GetStatus(), m.GetAccountVersion()
	*r = schema.Request{Op: schema.SetAccountStatus, Key: decodeEntryKey(m), Status: schema.Status(status), MarketVersion: version}
	switch {
	case status < pb.AccountStatus_ACCOUNT_STATUS_OPEN || status > pb.AccountStatus_ACCOUNT_STATUS_EXCLUDED:
		return fmt.Errorf("status is %v: use ACCOUNT_STATUS_OPEN, ACCOUNT_STATUS_EXCLUDED or ACCOUNT_STATUS_FROZEN", status)
	case version > math.MaxInt64: // Its rejection would keep a number that fits no signed column.
		return fmt.Errorf("accountVersion is %d, and no account gets that far: give a version that the account has had", version)
	}
	if r.Until, err = decodeTime("until", m.GetUntil()); err != nil {
		return err
	}
	return r.Validate()
}

// DecodeLimit takes the amount apart from the message, whose getter cannot tell zero from none.
func DecodeLimit(r *schema.Request, m entryKeyed, kind pb.LimitKind, period pb.LimitPeriod, amount *int64) error {
	*r = schema.Request{Op: schema.SetAccountLimit, Key: decodeEntryKey(m)}
	r.LimitTerms = schema.LimitTerms{LimitKind: schema.LimitKind(kind), LimitPeriod: schema.LimitPeriod(period), Lifts: amount == nil}
	switch {
	case kind < pb.LimitKind_LIMIT_KIND_DEPOSIT || kind > pb.LimitKind_LIMIT_KIND_LOSS:
		return fmt.Errorf("the limit's kind is %v: use LIMIT_KIND_DEPOSIT, LIMIT_KIND_STAKE or LIMIT_KIND_LOSS", kind)
	case period < pb.LimitPeriod_LIMIT_PERIOD_DAY || period > pb.LimitPeriod_LIMIT_PERIOD_MONTH:
		return fmt.Errorf("the limit's period is %v: use LIMIT_PERIOD_DAY, LIMIT_PERIOD_WEEK or LIMIT_PERIOD_MONTH", period)
	case amount != nil:
		r.Amount = *amount
	}
	return r.Validate()
}

// readingAccount is a ReadAccountRequest, or an item on a stream of them.
type readingAccount interface {
	paging
	GetAccount() string
	GetNewestFirst() bool
	GetSince() *timestamppb.Timestamp
	GetBefore() *timestamppb.Timestamp
}

// decodeBound rounds up. Entries have whole microseconds, so none lies between a bound and that.
func decodeBound(field string, t *timestamppb.Timestamp) (schema.Micros, error) {
	at, err := decodeTime(field, t)
	if at > 1 && t.GetNanos()%1000 != 0 {
		at++
	}
	return at, err
}

func DecodeAccountRead(r *schema.Request, m readingAccount) error {
	badPage := decodePage(r, schema.Key{Account: m.GetAccount(), Tagged: schema.KindCashier}, m)
	since, badSince := decodeBound("since", m.GetSince())
	before, badBefore := decodeBound("before", m.GetBefore())
	r.NewestFirst, r.Since, r.Until = m.GetNewestFirst(), since, before
	if before != 0 && since > before {
		return errors.New("since is later than before, so no entry could match: swap them")
	}
	return cmp.Or(badPage, badSince, badBefore)
}
