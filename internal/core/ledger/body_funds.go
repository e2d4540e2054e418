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
//	cashier        = op amount (status version account-version)? cause effect?
//	debit          = stamp selection side price stake extras?
//	refund         = stamp amount extras?                          And so is a payout-credit.
//	release-credit = stamp bet-request-id cause<<2|whole-market<<1|all-left amount extras?
//	charge         = stamp payout-request-id amount extras?
//	settlement     = length 0 serial stamp

// cashierOps lists the operations in the order of their stored numbers.
var cashierOps = [...]schema.Op{schema.Resolve, schema.Deposit, schema.Withdraw, schema.SetAccountStatus}

func (s *stored) appendEntry(b []byte) []byte {
	b = wire.Uint(b, zigzag(s.Balance))
	if s.Tagged == schema.KindCashier {
		b = wire.Uint(wire.Uint(b, slices.Index(cashierOps[:], s.Op)), s.Amount)
		if s.Op == schema.SetAccountStatus {
			b = wire.Uint(wire.Uint(wire.Uint(b, s.Status), s.Version), s.MarketVersion)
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
		s.Op, s.Amount = cashierOps[r.UintUpTo(uint64(len(cashierOps)-1))], schema.ReadAmount(r)
		if s.Op == schema.SetAccountStatus {
			s.Status, s.Version, s.MarketVersion = schema.Status(r.UintUpTo(uint64(schema.Excluded))), r.Uint(), r.Uint()
		}
		s.Cause = schema.ReadCause(r)
		s.readEffect(r)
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
