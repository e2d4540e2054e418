package ledger

import (
	"slices"

	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// The bodies of a statement's entries, which are part of the permanent format as those in body.go are.
// A balance has a sign. A batch may also hold settlements, which begin as no key can.
//
//	entry          = balance (cashier | debit | refund | payout-credit | release-credit | charge)
//	cashier        = resent<<3|op amount (status until? version account-version | limit-terms until)? cause effect?
//	debit          = stamp selection side price stake extras?
//	refund         = stamp amount extras?                          And so is a payout-credit.
//	release-credit = stamp bet-request-id cause<<2|whole-market<<1|all-left amount extras?
//	charge         = stamp payout-request-id amount extras?
//	settlement     = length 0 serial stamp

// cashierOps lists the operations in the order of their stored numbers.
var cashierOps = [...]schema.Op{schema.Resolve, schema.Deposit, schema.Withdraw, schema.SetAccountStatus, schema.SetAccountLimit}

const resentBit = 1 << 3

// concernsLimits reports whether a record has anything that came with limits.
func (s *stored) concernsLimits() bool {
	return s.Op == schema.SetAccountLimit || s.Reason == schema.AccountLimit || s.Until != 0 || s.Resent || s.refunds != 0 || s.Provisional
}

func (s *stored) appendEntry(b []byte) []byte {
	b = wire.Uint(b, zigzag(s.Balance))
	if s.Tagged == schema.KindCashier {
		b = wire.Uint(wire.Uint(b, uint8(slices.Index(cashierOps[:], s.Op))|wire.Flag(s.Resent, resentBit)), s.Amount)
		switch s.Op {
		case schema.SetAccountStatus:
			b = wire.Uint(wire.Uint(schema.AppendAccountStatus(b, s.Status, s.Until), s.Version), s.MarketVersion)
		case schema.SetAccountLimit:
			b = wire.Uint(schema.AppendLimitTerms(b, s.LimitTerms), s.Until)
		}
		return s.appendEffect(schema.AppendCause(b, &s.Cause))
	}
	b = schema.AppendStamp(b, s.Needs)
	switch s.Tagged {
	case schema.KindDebit:
		b = schema.AppendBet(b, s.Bet)
	case schema.KindReleaseCredit:
		b = wire.Uint(s.appendReleaseTerms(b), s.Amount)
	case schema.KindCharge:
		b = wire.Uint(wire.Bytes(b, s.BetRequestID), s.Amount)
	default:
		b = wire.Uint(b, s.Amount)
	}
	return s.appendExtras(b)
}

func (s *stored) readEntry(r *wire.Reader) {
	s.Balance = int64(unzigzag(r.Uint()))
	if s.Tagged == schema.KindCashier {
		s.readCashier(r)
		return
	}
	s.Needs = schema.ReadStamp(r)
	switch s.Tagged {
	case schema.KindDebit:
		var err error
		s.Bet = schema.ReadBet(r)
		if s.Amount, err = s.Bet.CheckedLiability(); err != nil {
			r.Fail()
		}
	case schema.KindReleaseCredit:
		s.readReleaseTerms(r)
		s.Amount = schema.ReadAmount(r)
	case schema.KindCharge:
		s.BetRequestID, s.Amount = schema.ReadID(r), schema.ReadAmount(r)
	default:
		s.Amount = schema.ReadAmount(r)
	}
	if r.Len() > 0 {
		s.readExtras(r)
	}
}

func (s *stored) readCashier(r *wire.Reader) {
	op := r.Uint()
	if s.Resent, op = op&resentBit != 0, op&^resentBit; op >= uint64(len(cashierOps)) {
		r.Fail()
		return
	}
	switch s.Op, s.Amount = cashierOps[op], schema.ReadAmount(r); s.Op {
	case schema.SetAccountStatus:
		s.Status, s.Until = schema.ReadAccountStatus(r)
		s.Version, s.MarketVersion = r.Uint(), r.Uint()
	case schema.SetAccountLimit:
		s.LimitTerms, s.Until = schema.ReadLimitTerms(r), schema.Micros(schema.ReadAmount(r))
	}
	s.Cause = schema.ReadCause(r)
	s.readEffect(r)
}

const settlementPrefix = 0

func appendSettlement(b []byte, serial uint64, by schema.Stamp) []byte {
	return schema.AppendStamp(wire.Uint(append(b, settlementPrefix), serial), by)
}

func (s *stored) readSettlement(r *wire.Reader) {
	r.UintUpTo(settlementPrefix)
	s.settles, s.Needs = r.Uint(), schema.ReadStamp(r)
	if s.settles == 0 {
		r.Fail()
	}
}
