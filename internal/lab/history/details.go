package history

import "math"

// Details holds the fields that few requests and records have.
type Details struct {
	Ref          string
	BetRequestID string // Of a cancel or a release. A reversal has its payout's here.
	Amount       int64  // Of a release or a payout, or the request for a deposit or a withdrawal. In a release's request, zero asks for all that is left.
	Remaining    int64  // In a release's record.
	Cause        uint8  // Of a release. The numbers are the API's.
	WholeMarket  bool
	FundedOnly   bool   // Of a creation.
	Rules        *Rules // Of a creation or an amendment.
	Limit        Limit  // Of a change of limit.
	AppliesAt    int64  // In the entry of one that waits for a cooling-off. Microseconds since 1970.
}

// Limit is what a change of limit asks for. The numbers are the API's.
type Limit struct {
	Kind, Period uint8
	Amount       int64 // Or Lifted.
}

// Lifted stands for no limit.
const Lifted = math.MaxInt64

// Rules are what a creation or an amendment sets.
type Rules struct {
	Selections                       uint32 // Zero if it is unchanged.
	Removed                          []uint32
	MinStake, MaxStake, MaxLiability int64 // Each may be Unchanged.
}

// Unchanged stands for a limit that an amendment leaves alone.
const Unchanged = -1

// Packed is Details in a form that can be compared, and that costs a plain bet nothing.
type Packed string

const (
	wholeMarketBit = 1 << iota
	fundedOnlyBit
	limitBit
)

// Pack returns the empty string for the zero Details.
func (d Details) Pack() Packed {
	if d == (Details{}) {
		return ""
	}
	b := appendString(appendString(make([]byte, 0, 64), d.Ref), d.BetRequestID)
	b = append(appendNumbers(b, uint64(d.Amount), uint64(d.Remaining)), d.Cause, 0)
	if d.WholeMarket {
		b[len(b)-1] |= wholeMarketBit
	}
	if d.FundedOnly {
		b[len(b)-1] |= fundedOnlyBit
	}
	if d.Limit != (Limit{}) {
		b[len(b)-1] |= limitBit
		b = appendNumbers(append(b, d.Limit.Kind, d.Limit.Period), uint64(d.Limit.Amount), uint64(d.AppliesAt))
	}
	if r := d.Rules; r != nil {
		b = appendNumbers(b, uint64(r.Selections), uint64(r.MinStake), uint64(r.MaxStake), uint64(r.MaxLiability))
		for _, selection := range r.Removed {
			b = appendNumbers(b, uint64(selection))
		}
	}
	return Packed(b)
}

// Unpack returns what was packed.
func (p Packed) Unpack() Details {
	if p == "" {
		return Details{}
	}
	r := reader{b: []byte(p)}
	d := Details{Ref: r.string(), BetRequestID: r.string(), Amount: int64(r.number()), Remaining: int64(r.number()), Cause: r.byte()}
	bits := r.byte()
	d.WholeMarket, d.FundedOnly = bits&wholeMarketBit != 0, bits&fundedOnlyBit != 0
	if bits&limitBit != 0 {
		d.Limit, d.AppliesAt = Limit{r.byte(), r.byte(), int64(r.number())}, int64(r.number())
	}
	if len(r.b) > 0 {
		d.Rules = &Rules{Selections: uint32(r.number()), MinStake: int64(r.number()), MaxStake: int64(r.number()), MaxLiability: int64(r.number())}
	}
	for len(r.b) > 0 {
		d.Rules.Removed = append(d.Rules.Removed, uint32(r.number()))
	}
	return d
}

// append cuts p into strings of the greatest length, and a last one that is shorter. An amendment can be over a kilobyte.
func (p Packed) append(b []byte) []byte {
	for ; len(p) >= maxString; p = p[maxString:] {
		b = appendString(b, string(p[:maxString]))
	}
	return appendString(b, string(p))
}

func (r *reader) details() Packed {
	all := r.string()
	for piece := all; len(piece) == maxString; all += piece {
		piece = r.string()
	}
	return Packed(all)
}
