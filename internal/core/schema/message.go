package schema

import (
	"math"

	"github.com/kestrel-odds/homeward/internal/base/wire"
)

// These are flags on a request's kind.
const hasBearer, isOffer, isResent Op = 1 << 6, 1 << 5, 1 << 7

// AppendRequest appends the fields that matter to req's kind.
func AppendRequest(b []byte, req *Request) []byte {
	if op := req.Op | Op(wire.Flag(req.Rebuilt, uint8(isOffer))|wire.Flag(req.Resent, uint8(isResent))); req.Bearer == 0 {
		b = wire.Uint(b, op)
	} else {
		b = wire.Word(wire.Uint(b, op|hasBearer), req.Bearer)
	}
	b = AppendKey(b, &req.Key)
	if Funded(req.Account) || req.Op == Compare {
		b = AppendVerdict(b, req.Heard)
	}
	switch req.Op {
	case Place, Debit:
		b = appendBetTerms(b, req)
	case Agree:
		b = wire.Uint(appendDrawTerms(appendBetTerms(b, req), req), req.After)
	case Cancel, ReversePayout:
		b = wire.Bytes(b, req.BetRequestID)
	case Release, Credit:
		b = appendDrawTerms(b, req)
	case Deposit, Withdraw:
		b = AppendCause(wire.Uint(b, req.Amount), &req.Cause)
	case SetAccountStatus:
		b = AppendCause(wire.Uint(AppendAccountStatus(b, req.Status, req.Until), req.MarketVersion), &req.Cause)
	case SetAccountLimit:
		b = AppendCause(wire.Uint(AppendLimitTerms(b, req.LimitTerms), req.Amount), &req.Cause)
	case PayOut:
		if b = wire.Uint(b, req.Amount); req.Resent {
			b = wire.Bool(b, req.ToBeReversed)
		}
	case Create:
		b = AppendCause(AppendRules(wire.Uint(b, req.Status), req.Rules), &req.Cause)
	case Amend:
		b = AppendAllRules(wire.Uint(wire.Uint(b, req.MarketVersion), req.Amends), req.Rules)
		b = AppendCause(b, &req.Cause)
	case SetStatus:
		b = wire.Bytes(wire.Uint(wire.Uint(b, req.Status), req.MarketVersion), req.Note)
		b = AppendCause(b, &req.Cause)
	case Halt, AbortHalt, Resume, ResumeFunds:
		b = AppendCause(b, &req.Cause)
	case Resolve:
		b = wire.Bool(b, req.OfChange)
	case Get:
		b = wire.Bool(wire.Bool(b, req.Local), req.OfChange)
	case Read:
		b = wire.Bool(wire.Uint(wire.Uint(b, req.After), req.Limit), req.Local)
		b = appendSelection(b, req)
	case List:
		b = wire.Uint(wire.Bytes(b, req.From), req.Limit)
	}
	return b
}

// ReadRequest reads what AppendRequest wrote. It fails on a request that is not
// valid, because whatever reaches a draft goes into the log for ever.
func ReadRequest(r *wire.Reader, req *Request) {
	if ReadTrustedRequest(r, req); req.ValidateFromNode() != nil {
		r.Fail()
	}
}

// ReadTrustedRequest is ReadRequest for bytes that this process has written or checked.
func ReadTrustedRequest(r *wire.Reader, req *Request) {
	*req = Request{Op: Op(ReadUint8(r))}
	req.Op, req.Rebuilt, req.Resent = req.Op&^(isOffer|isResent), req.Op&isOffer != 0, req.Op&isResent != 0
	if req.Op&hasBearer != 0 {
		req.Op &^= hasBearer
		if req.Bearer = r.Word(); req.Bearer == 0 {
			r.Fail()
		}
	}
	if req.Key = ReadKey(r); Funded(req.Account) || req.Op == Compare {
		req.Heard = ReadVerdict(r)
	}
	switch req.Op {
	case Place, Debit:
		readBetTerms(r, req)
	case Agree:
		readBetTerms(r, req)
		readDrawTerms(r, req)
		req.After = r.Uint()
	case Resolve:
		req.OfChange = r.Bool()
	case Cancel, ReversePayout:
		req.BetRequestID = r.String()
	case Release, Credit:
		readDrawTerms(r, req)
	case Deposit, Withdraw:
		req.Amount, req.Cause = ReadAmount(r), ReadCause(r)
	case SetAccountStatus:
		req.Status, req.Until = ReadAccountStatus(r)
		req.MarketVersion, req.Cause = r.Uint(), ReadCause(r)
	case SetAccountLimit:
		req.LimitTerms, req.Amount, req.Cause = ReadLimitTerms(r), ReadAmount(r), ReadCause(r)
	case PayOut:
		req.Amount, req.ToBeReversed = ReadAmount(r), req.Resent && r.Bool()
	case Amend:
		req.MarketVersion, req.Amends, req.Rules = r.Uint(), RuleSet(ReadUint8(r)), ReadAllRules(r)
		req.Cause = ReadCause(r)
	case Create:
		req.Status, req.Rules = Status(ReadUint8(r)), ReadRules(r)
		req.Cause = ReadCause(r)
	case SetStatus:
		req.Status, req.MarketVersion, req.Note = Status(ReadUint8(r)), r.Uint(), r.String()
		req.Cause = ReadCause(r)
	case Halt, AbortHalt, Resume, ResumeFunds:
		req.Cause = ReadCause(r)
	case Get:
		req.Local, req.OfChange = r.Bool(), r.Bool()
	case Read:
		req.After, req.Limit, req.Local = r.Uint(), ReadUint32(r), r.Bool()
		readSelection(r, req)
	case List:
		req.From = r.String()
		req.Limit = ReadUint32(r)
	}
}

// OpOf returns the operation of an encoded request.
func OpOf(request []byte) Op { return Op(request[0]) &^ (hasBearer | isOffer | isResent) }

// These say which records a Read wants. Protocol 13 has only the first.
const betsOnlyFlag, newestFirstFlag, timesFlag = 1, 2, 4

func appendSelection(b []byte, req *Request) []byte {
	flags := wire.Flag(req.BetsOnly, betsOnlyFlag) | wire.Flag(req.NewestFirst, newestFirstFlag)
	if req.Since == 0 && req.Until == 0 {
		return wire.Uint(b, flags)
	}
	return wire.Uint(wire.Uint(wire.Uint(b, flags|timesFlag), req.Since), req.Until)
}

func readSelection(r *wire.Reader, req *Request) {
	flags := r.UintUpTo(betsOnlyFlag | newestFirstFlag | timesFlag)
	req.BetsOnly, req.NewestFirst = flags&betsOnlyFlag != 0, flags&newestFirstFlag != 0
	if flags&timesFlag != 0 {
		req.Since, req.Until = Micros(ReadAmount(r)), Micros(ReadAmount(r))
	}
}

// untilFlag is above every status.
const untilFlag = 4

// AppendAccountStatus appends a status, and an exclusion's Until if it has one. Batches and messages share this encoding.
func AppendAccountStatus(b []byte, status Status, until Micros) []byte {
	if until == 0 {
		return wire.Uint(b, status)
	}
	return wire.Uint(wire.Uint(b, status|untilFlag), until)
}

// ReadAccountStatus reads what AppendAccountStatus wrote.
func ReadAccountStatus(r *wire.Reader) (_ Status, until Micros) {
	status := Status(r.UintUpTo(uint64(Excluded | untilFlag)))
	if status&untilFlag != 0 {
		until = Micros(ReadAmount(r))
	}
	return status &^ untilFlag, until
}

func appendBetTerms(b []byte, req *Request) []byte {
	b = wire.Uint(wire.Uint(AppendBet(b, req.Bet), req.MarketVersion), req.NotAfter)
	return wire.Bytes(wire.Uint(b, 0), req.Ref) // Protocol 13 has the sender's time here.
}

func readBetTerms(r *wire.Reader, req *Request) {
	req.Bet, req.MarketVersion, req.NotAfter = ReadBet(r), r.Uint(), Micros(r.Uint())
	r.Uint()
	req.Ref = r.String()
}

func appendDrawTerms(b []byte, req *Request) []byte {
	b = wire.Uint(wire.Bytes(b, req.BetRequestID), req.Amount)
	b = wire.Bool(wire.Uint(b, req.ReleaseCause), req.WholeMarket)
	if req.Op == Credit || req.Rebuilt {
		b = wire.Bool(b, req.AllLeft)
	}
	if req.Rebuilt {
		b = wire.Bool(b, false) // Protocol 12 has a flag here.
	}
	return b
}

func readDrawTerms(r *wire.Reader, req *Request) {
	req.BetRequestID, req.Amount = r.String(), ReadAmount(r)
	req.ReleaseCause, req.WholeMarket = ReleaseCause(ReadUint8(r)), r.Bool()
	req.AllLeft = (req.Op == Credit || req.Rebuilt) && r.Bool()
	if req.Rebuilt {
		r.Bool()
	}
}

// AppendVerdict appends v.
//
//	verdict = end-day<<8|reason<<2|outcome stamp
func AppendVerdict(b []byte, v Verdict) []byte {
	return AppendStamp(wire.Uint(b, uint64(v.EndDay)<<8|uint64(v.Reason)<<2|uint64(v.Outcome)), v.Stamp)
}

// ReadVerdict reads what AppendVerdict wrote.
func ReadVerdict(r *wire.Reader) Verdict {
	bits := r.UintUpTo(math.MaxInt64/uint64(Day)<<8 - 1)
	v := Verdict{Outcome(bits & 3), Reason(uint8(bits) >> 2), uint32(bits >> 8), ReadStamp(r)}
	if v.Reason > LastReason {
		r.Fail()
	}
	return v
}

func AppendBet(b []byte, bet Bet) []byte {
	return wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, bet.Selection), bet.Side), bet.Price), bet.Stake)
}

func ReadBet(r *wire.Reader) Bet {
	return Bet{Selection: ReadUint32(r), Side: Side(r.UintUpTo(uint64(Lay))), Price: ReadUint32(r), Stake: ReadAmount(r)}
}

// MaxKeySize is the most that a valid key takes.
const MaxKeySize = 4 + MaxMarketLength + 2*MaxIDLength

// EncodedKeySize returns no less than AppendKey appends for a valid key.
func (k *Key) EncodedKeySize() int { return 4 + len(k.Market) + len(k.Account) + len(k.RequestID) }

// AppendKey appends k.
func AppendKey(b []byte, k *Key) []byte {
	if k.OnStatement() {
		b = wire.Uint(wire.Bytes(b, k.Account), MaxIDLength+k.Tagged)
		return wire.Bytes(wire.Bytes(b, k.Market), k.RequestID)
	}
	if k.Tagged != 0 {
		b = wire.Uint(wire.Bytes(b, k.Market), MaxIDLength+k.Tagged)
		return wire.Bytes(wire.Bytes(b, k.Account), k.RequestID)
	}
	if len(k.Market)|len(k.Account)|len(k.RequestID) < 0x80 { // As in every valid key. Each length is then one byte.
		b = append(append(b, byte(len(k.Market))), k.Market...)
		b = append(append(b, byte(len(k.Account))), k.Account...)
		return append(append(b, byte(len(k.RequestID))), k.RequestID...)
	}
	return wire.Bytes(wire.Bytes(wire.Bytes(b, k.Market), k.Account), k.RequestID)
}

// ReadKey reads what AppendKey wrote.
func ReadKey(r *wire.Reader) Key {
	k := Key{Market: r.String()}
	ahead := *r
	if n := ahead.Uint(); n > MaxIDLength+uint64(KindChange) && n <= MaxIDLength+uint64(lastKind) {
		*r, k.Tagged = ahead, Kind(n-MaxIDLength)
	}
	k.Account, k.RequestID = r.String(), r.String()
	if k.OnStatement() {
		k.Market, k.Account = k.Account, k.Market
	}
	if len(k.Market) > MaxMarketLength || len(k.Account) > MaxIDLength || len(k.RequestID) > MaxIDLength {
		r.Fail()
	}
	return k
}

// fundedOnlyBit is a flag above the number of selections.
const fundedOnlyBit = 1 << 32

func AppendRules(b []byte, rules Rules) []byte {
	selections := uint64(rules.Selections)
	if rules.FundedOnly {
		selections |= fundedOnlyBit
	}
	return wire.Uint(wire.Uint(wire.Uint(wire.Uint(b, selections), rules.MinStake), rules.MaxStake), rules.MaxLiability)
}

func ReadRules(r *wire.Reader) Rules {
	selections := r.UintUpTo(fundedOnlyBit | math.MaxUint32)
	return Rules{
		Selections: uint32(selections), FundedOnly: selections&fundedOnlyBit != 0,
		MinStake: ReadAmount(r), MaxStake: ReadAmount(r), MaxLiability: ReadAmount(r),
	}
}

// AppendAllRules adds the removed selections, which no creation has.
func AppendAllRules(b []byte, rules Rules) []byte {
	return AppendSelections(AppendRules(b, rules), rules.Removed)
}

func ReadAllRules(r *wire.Reader) Rules {
	rules := ReadRules(r)
	rules.Removed = ReadSelections(r)
	return rules
}

func ReadUint8(r *wire.Reader) uint8 { return uint8(r.UintUpTo(math.MaxUint8)) }

func ReadUint32(r *wire.Reader) uint32 { return uint32(r.UintUpTo(math.MaxUint32)) }

func ReadAmount(r *wire.Reader) int64 { return int64(r.UintUpTo(math.MaxInt64)) }

func ReadID(r *wire.Reader) string {
	id := r.String()
	if id == "" || len(id) > MaxIDLength {
		r.Fail()
	}
	return id
}
