package schema

import (
	"errors"
	"fmt"
	"math"

	"github.com/kestrel-odds/homeward/internal/base/wire"
)

// LimitKind says what one of an account's limits bounds. The numbers are stored, and are the API's.
type LimitKind uint8

// The kinds of limit.
const (
	DepositLimit LimitKind = iota + 1
	StakeLimit             // Debits, less their refunds.
	LossLimit              // The same, less what markets have given back or paid.
)

// LimitPeriod says when a limit's count begins again. The numbers are stored, and are the API's.
type LimitPeriod uint8

// The periods are those of the calendar, in UTC. A week begins on Monday.
const (
	Daily LimitPeriod = iota + 1
	Weekly
	Monthly
)

// Day is the length of the shortest period.
const Day Micros = 86_400e6

// End returns the end of the period that holds t, which is the first moment of the next.
func (p LimitPeriod) End(t Micros) Micros {
	const mondayBefore1970 = -3 * Day
	switch p {
	case Daily:
		return (t/Day + 1) * Day
	case Weekly:
		return ((t-mondayBefore1970)/(7*Day)+1)*7*Day + mondayBefore1970
	}
	inNextMonth := firstOfMonth(t/Day) + 31
	return firstOfMonth(inNextMonth) * Day
}

// firstOfMonth takes and returns days since 1970. It counts years from March, so that a leap day is
// the last of its year, and the months before it repeat their lengths every five, which have 153 days.
func firstOfMonth(day Micros) Micros {
	const year, fourYears, century, fourCenturies, marchOfYear0 = 365, 1461, 36524, 146097, -719468
	rest := (day - marchOfYear0) % fourCenturies
	rest -= min(rest/century, 3) * century
	rest %= fourYears
	rest -= min(rest/year, 3) * year
	month := (5*rest + 2) / 153
	return day - rest + (153*month+2)/5
}

// LimitTerms say which limit a SetAccountLimit is about. Unless it lifts that, Amount is the new limit, and may be zero.
type LimitTerms struct {
	LimitKind   LimitKind
	LimitPeriod LimitPeriod
	Lifts       bool
}

// NoLimit is the amount of a limit that has been lifted.
const NoLimit = math.MaxInt64

// MaxLimits is how many an account can have: one for each kind and period.
const MaxLimits = int(LossLimit) * int(Monthly)

// Limit is a limit in force, as a view shows it.
type Limit struct {
	Kind   LimitKind
	Period LimitPeriod
	Amount int64
	Used   int64  // In this period. A net loss is negative if the account has won.
	EndsAt Micros // Of this period.
	// Unless RisesAt is zero, the amount then becomes RisesTo, which may be NoLimit.
	RisesTo int64
	RisesAt Micros
}

// Left returns the most that the limit would let through.
func (l Limit) Left() int64 { return RoomUnder(l.Amount, l.Used) }

// RoomUnder returns what a count leaves of a limit. Winnings add to that, but a limit of zero is a customer's way to stop.
func RoomUnder(limit, used int64) int64 {
	if limit == 0 {
		return 0
	}
	return max(limit-used, 0)
}

func (r *Request) validateLimit() error {
	switch {
	case r.LimitKind < DepositLimit || r.LimitKind > LossLimit:
		return errors.New("the limit's kind is not valid: choose deposit, stake or loss")
	case r.LimitPeriod < Daily || r.LimitPeriod > Monthly:
		return errors.New("the limit's period is not valid: choose day, week or month")
	case r.Amount < 0 || r.Amount > MaxDeposit || r.Lifts && r.Amount != 0:
		return fmt.Errorf("amount %d is no limit: give one from 0 to %d, in minor units, or none to lift the limit", r.Amount, MaxDeposit)
	}
	return nil
}

// AppendLimitTerms appends t. Batches and messages share this encoding.
//
//	limit-terms = kind<<3|period<<1|lifts
func AppendLimitTerms(b []byte, t LimitTerms) []byte {
	return wire.Uint(b, uint8(t.LimitKind)<<3|uint8(t.LimitPeriod)<<1|wire.Flag(t.Lifts, 1))
}

// ReadLimitTerms reads what AppendLimitTerms wrote.
func ReadLimitTerms(r *wire.Reader) LimitTerms {
	bits := r.UintUpTo(1<<5 - 1)
	t := LimitTerms{LimitKind(bits >> 3), LimitPeriod(bits >> 1 & 3), bits&1 != 0}
	if t.LimitKind == 0 || t.LimitPeriod == 0 {
		r.Fail()
	}
	return t
}

// AppendLimits appends the limits of a view.
func AppendLimits(b []byte, limits []Limit) []byte {
	b = wire.Uint(b, len(limits))
	for _, l := range limits {
		b = AppendLimitTerms(b, LimitTerms{LimitKind: l.Kind, LimitPeriod: l.Period})
		b = wire.Uint(wire.Uint(wire.Uint(b, l.Amount), l.Used), l.EndsAt)
		b = wire.Uint(wire.Uint(b, l.RisesTo), l.RisesAt)
	}
	return b
}

// ReadLimits reads what AppendLimits wrote.
func ReadLimits(r *wire.Reader) (limits []Limit) {
	for range r.UintUpTo(uint64(MaxLimits)) {
		t := ReadLimitTerms(r)
		limits = append(limits, Limit{t.LimitKind, t.LimitPeriod, ReadAmount(r), int64(r.Uint()), Micros(r.Uint()), ReadAmount(r), Micros(r.Uint())})
	}
	return limits
}
