package convert

import (
	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// entryMessage is RecordMessage for an entry of a statement.
type entryMessage struct {
	entry pb.Entry
	innerMessages
}

func (m *entryMessage) encode(r *schema.Record) *pb.Entry {
	m.entry = pb.Entry{
		Account:      r.Account,
		Position:     r.Position,
		Epoch:        uint64(r.Epoch),
		RequestId:    r.RequestID,
		Amount:       r.Amount,
		Outcome:      pb.Outcome(r.Outcome),
		Reason:       pb.Reason(r.Reason),
		Market:       r.Market,
		Balance:      max(r.Balance, 0),
		Debt:         max(-r.Balance, 0),
		AskedBy:      r.AskedBy,
		Status:       pb.AccountStatus(r.Status),
		Version:      r.Version,
		BeginsStop:   r.Begins,
		EndsStop:     r.Ends,
		BetRequestId: r.BetRequestID,
		Cause:        pb.ReleaseCause(r.ReleaseCause),
		Ref:          r.Ref,
		Rebuilt:      r.Rebuilt,
		Resent:       r.Resent,
	}
	e := &m.entry
	if r.Tagged == schema.KindCharge {
		e.PayoutRequestId, e.BetRequestId = r.BetRequestID, ""
	}
	e.Bet, e.DecidedAt, e.NotAfter = m.fill(r)
	if r.Op == schema.SetAccountLimit {
		e.Amount, e.Limit = 0, encodeLimitChange(r.LimitTerms, r.Amount, r.Until)
	} else {
		e.Until = encodeTimeIfAny(r.Until)
	}
	if r.Tagged == schema.KindCashier {
		e.Kind, e.AccountVersion = cashierKinds[r.Op], r.MarketVersion
	} else {
		atMarket := r.Mirror()
		e.Kind, e.RecordKind, e.MarketVersion = transferKinds[r.Tagged], pb.RecordKind(atMarket.Kind()), r.MarketVersion
	}
	return e
}

// The ledger tells entries apart by their keys' kinds, and those that share keys by what was asked for.
var (
	cashierKinds = [...]pb.EntryKind{
		schema.Deposit:          pb.EntryKind_ENTRY_KIND_DEPOSIT,
		schema.Withdraw:         pb.EntryKind_ENTRY_KIND_WITHDRAWAL,
		schema.SetAccountStatus: pb.EntryKind_ENTRY_KIND_STATUS_CHANGE,
		schema.SetAccountLimit:  pb.EntryKind_ENTRY_KIND_LIMIT_CHANGE,
		schema.Resolve:          pb.EntryKind_ENTRY_KIND_RESOLVE,
	}
	transferKinds = [...]pb.EntryKind{
		schema.KindDebit:         pb.EntryKind_ENTRY_KIND_DEBIT,
		schema.KindCharge:        pb.EntryKind_ENTRY_KIND_REVERSAL,
		schema.KindChargeUndone:  pb.EntryKind_ENTRY_KIND_REFUND,
		schema.KindRefund:        pb.EntryKind_ENTRY_KIND_REFUND,
		schema.KindReleaseCredit: pb.EntryKind_ENTRY_KIND_CREDIT,
		schema.KindPayoutCredit:  pb.EntryKind_ENTRY_KIND_CREDIT,
		schema.KindReleaseUndone: pb.EntryKind_ENTRY_KIND_REVERSAL,
		schema.KindPayoutUndone:  pb.EntryKind_ENTRY_KIND_REVERSAL,
	}
)

func EncodeEntry(r *schema.Record) *pb.Entry { return new(entryMessage).encode(r) }

func EncodeEntryReceipt(a *call.Answer) *pb.EntryReceipt {
	return &pb.EntryReceipt{Entry: EncodeEntry(a.Record.Unpack()), DurableIn: SiteNames[a.DurableIn]}
}

func EncodeAccount(r *call.Reading) *pb.ReadAccountResponse {
	messages := make([]entryMessage, len(r.Records))
	entries := make([]*pb.Entry, len(r.Records))
	for i := range r.Records {
		entries[i] = messages[i].encode(&r.Records[i])
	}
	return &pb.ReadAccountResponse{
		Balance:       r.Balance,
		Held:          r.Held,
		Debt:          r.Debt,
		Opened:        r.Opened,
		Status:        pb.AccountStatus(r.Status),
		Version:       r.Version,
		Epoch:         uint64(r.Epoch),
		Position:      r.Position,
		ServedBy:      r.ServedBy.String(),
		Authoritative: r.Authoritative,
		Entries:       entries,
		Restrictions:  encodeRestrictions(r.Stops),
		Limits:        encodeLimits(r.Limits),
	}
}

func encodeLimitChange(t schema.LimitTerms, amount int64, appliesAt schema.Micros) *pb.LimitChange {
	change := &pb.LimitChange{Kind: pb.LimitKind(t.LimitKind), Period: pb.LimitPeriod(t.LimitPeriod), AppliesAt: encodeTimeIfAny(appliesAt)}
	if !t.Lifts {
		change.Amount = &amount
	}
	return change
}

func encodeLimits(limits []schema.Limit) (all []*pb.Limit) {
	for _, l := range limits {
		m := &pb.Limit{
			Kind: pb.LimitKind(l.Kind), Period: pb.LimitPeriod(l.Period),
			Amount: l.Amount, Used: l.Used, Remaining: l.Left(), ResetsAt: EncodeTime(l.EndsAt),
		}
		if l.RisesAt != 0 {
			m.Pending = encodeLimitChange(schema.LimitTerms{LimitKind: l.Kind, LimitPeriod: l.Period, Lifts: l.RisesTo == schema.NoLimit}, l.RisesTo, l.RisesAt)
		}
		all = append(all, m)
	}
	return all
}
