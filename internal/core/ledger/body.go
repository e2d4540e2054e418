package ledger

import (
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// The body of a record is the part of the permanent format that depends on its kind: see batch.go. What
// stands in [brackets] is there only if the record was accepted. An aborted key has no body.
//
//	bet       = selection price<<1|lay stake [balance] stamp? extras?
//	cancel    = bet-request-id extras?
//	release   = bet-request-id cause<<2|whole-market<<1|all-left amount remaining [escrow] stamp? extras?
//	payout    = amount [escrow paid-out] stamp? extras?
//	reversal  = payout-request-id [amount escrow paid-out plain-escrow?] stamp? extras?
//	extras    = flags ref? market-version? not-after? total? refunds? uncounted?
//
//	creation  = status version rules (cause effect?)?
//	change    = status version note? (market-version (cause effect?)?)?    The note is only on the market of notes.
//	amendment = 4|status version market-version amends rules selections cause
//	effect    = begins ends
//	halt      = leap cause                                       And so is a resume.
//
// escrow is what the record leaves in the escrow that its account draws on. not-after is counted from the record's time.
// A stamp, and a reversal's plain-escrow, are there if the account is funded.
// Each flag announces one of the extras. A reader refuses one that it does not know, so a new field takes the next.
const (
	hasRef = 1 << iota
	hasMarketVersion
	hasNotAfter
	hasTotal
	isRebuilt // It has no field.
	hasRefunds
	isProvisional // Nor has this,
	isResent      // or this,
	lacksReversal // or this.
	hasUncounted

	knownExtras = 1<<iota - 1
)

const amendmentBit = 4

func (s *stored) appendBody(b []byte) []byte {
	switch s.Kind() {
	case schema.KindChange:
		return s.appendChange(b)
	case schema.KindHalt, schema.KindResume:
		return schema.AppendCause(wire.Uint(b, s.Leap), &s.Cause)
	case schema.KindBet:
		b = s.appendBet(b)
	case schema.KindCancel:
		b = wire.Bytes(b, s.BetRequestID)
	case schema.KindRelease:
		b = s.appendRelease(b)
	case schema.KindPayout:
		if b = wire.Uint(b, s.Amount); s.Outcome == schema.Accepted {
			b = wire.Uint(wire.Uint(b, s.escrow), s.paidOut)
		}
	case schema.KindReversal:
		b = s.appendReversal(b)
	}
	if s.MovesFunds() {
		b = schema.AppendStamp(b, s.Needs)
	}
	return s.appendExtras(b)
}

func (s *stored) readBody(r *wire.Reader) {
	switch s.Kind() {
	case schema.KindChange:
		s.readChange(r)
		return
	case schema.KindHalt, schema.KindResume:
		s.Leap, s.Cause = r.Uint(), schema.ReadCause(r)
		return
	case schema.KindBet:
		s.readBet(r)
	case schema.KindCancel:
		s.BetRequestID = schema.ReadID(r)
	case schema.KindRelease:
		s.readRelease(r)
	case schema.KindPayout:
		if s.Amount = schema.ReadAmount(r); s.Outcome == schema.Accepted {
			s.escrow, s.paidOut = readEscrow(r), schema.ReadAmount(r)
		}
	case schema.KindReversal:
		s.readReversal(r)
	}
	if s.MovesFunds() {
		s.Needs = schema.ReadStamp(r)
	}
	if r.Len() > 0 {
		s.readExtras(r)
	}
}

func (s *stored) appendBet(b []byte) []byte {
	b = wire.Uint(b, s.Bet.Selection)
	b = wire.Uint(b, s.Bet.Price<<1|uint32(s.Bet.Side-schema.Back))
	b = wire.Uint(b, s.Bet.Stake)
	if s.Outcome == schema.Accepted {
		b = wire.Uint(b, s.balance)
	}
	return b
}

func (s *stored) readBet(r *wire.Reader) {
	s.Bet.Selection = schema.ReadUint32(r)
	odds := schema.ReadUint32(r)
	s.Bet.Price, s.Bet.Side = odds>>1, schema.Back+schema.Side(odds&1)
	s.Bet.Stake = schema.ReadAmount(r)
	if liability, err := s.Bet.CheckedLiability(); err != nil {
		r.Fail()
	} else if s.Outcome == schema.Accepted {
		s.Liability, s.balance = liability, schema.ReadUint8(r)
	}
}

func (s *stored) appendReleaseTerms(b []byte) []byte {
	return wire.Uint(wire.Bytes(b, s.BetRequestID), uint8(s.ReleaseCause)<<2|wire.Flag(s.WholeMarket, 2)|wire.Flag(s.AllLeft, 1))
}

func (s *stored) appendRelease(b []byte) []byte {
	b = wire.Uint(wire.Uint(s.appendReleaseTerms(b), s.Amount), s.Remaining)
	if s.Outcome == schema.Accepted {
		b = wire.Uint(b, s.escrow)
	}
	return b
}

func (s *stored) readReleaseTerms(r *wire.Reader) {
	s.BetRequestID = schema.ReadID(r)
	terms := r.UintUpTo(uint64(schema.Void)<<2 | 3)
	s.ReleaseCause, s.WholeMarket, s.AllLeft = schema.ReleaseCause(terms>>2), terms&2 != 0, terms&1 != 0
}

func (s *stored) readRelease(r *wire.Reader) {
	s.readReleaseTerms(r)
	s.Amount, s.Remaining = schema.ReadAmount(r), schema.ReadAmount(r)
	if s.Outcome == schema.Accepted {
		s.escrow = readEscrow(r)
	}
}

func (s *stored) appendReversal(b []byte) []byte {
	if b = wire.Bytes(b, s.BetRequestID); s.Outcome != schema.Accepted {
		return b
	}
	if b = wire.Uint(wire.Uint(wire.Uint(b, s.Amount), s.escrow), s.paidOut); s.MovesFunds() {
		b = wire.Uint(b, s.plainEscrow)
	}
	return b
}

func (s *stored) readReversal(r *wire.Reader) {
	if s.BetRequestID = schema.ReadID(r); s.Outcome != schema.Accepted {
		return
	}
	if s.Amount, s.escrow, s.paidOut = schema.ReadAmount(r), readEscrow(r), schema.ReadAmount(r); s.MovesFunds() {
		s.plainEscrow = readEscrow(r)
	}
}

func (s *stored) extras() uint16 {
	return uint16(wire.Flag(s.lacksReversal, 1))*lacksReversal | uint16(wire.Flag(s.uncounted != 0, 1))*hasUncounted | uint16(wire.Flag(s.Ref != "", hasRef)|wire.Flag(s.MarketVersion != 0, hasMarketVersion)|
		wire.Flag(s.NotAfter != 0, hasNotAfter)|wire.Flag(s.statesTotal, hasTotal)|wire.Flag(s.Rebuilt, isRebuilt)|
		wire.Flag(s.refunds != 0, hasRefunds)|wire.Flag(s.Provisional, isProvisional)|wire.Flag(s.Resent, isResent))
}

func (s *stored) appendExtras(b []byte) []byte {
	flags := s.extras()
	if flags == 0 {
		return b
	}
	b = wire.Uint(b, flags)
	if flags&hasRef != 0 {
		b = wire.Bytes(b, s.Ref)
	}
	if flags&hasMarketVersion != 0 {
		b = wire.Uint(b, s.MarketVersion)
	}
	if flags&hasNotAfter != 0 {
		b = wire.Uint(b, zigzag(s.NotAfter-s.DecidedAt))
	}
	if flags&hasTotal != 0 {
		b = wire.Uint(b, s.total)
	}
	if flags&hasRefunds != 0 {
		b = wire.Uint(b, s.refunds)
	}
	if flags&hasUncounted != 0 {
		b = wire.Uint(b, s.uncounted)
	}
	return b
}

func (s *stored) readExtras(r *wire.Reader) {
	flags := r.UintUpTo(knownExtras)
	s.Rebuilt, s.Provisional, s.Resent = flags&isRebuilt != 0, flags&isProvisional != 0, flags&isResent != 0
	s.lacksReversal = flags&lacksReversal != 0
	if flags&hasRef != 0 {
		s.Ref = schema.ReadID(r)
	}
	if flags&hasMarketVersion != 0 {
		s.MarketVersion = r.Uint()
	}
	if flags&hasNotAfter != 0 {
		s.NotAfter = s.DecidedAt + unzigzag(r.Uint())
	}
	if s.statesTotal = flags&hasTotal != 0; s.statesTotal {
		s.total = schema.ReadAmount(r)
	}
	if flags&hasRefunds != 0 {
		s.refunds = r.Uint()
	}
	if flags&hasUncounted != 0 {
		s.uncounted = periodSet(r.UintUpTo(everyPeriod))
	}
}

func (s *stored) appendChange(b []byte) []byte {
	if s.Amends != 0 {
		b = wire.Uint(wire.Uint(wire.Uint(b, s.Status|amendmentBit), s.Version), s.MarketVersion)
		return schema.AppendCause(schema.AppendAllRules(wire.Uint(b, s.Amends), s.Rules), &s.Cause)
	}
	b = wire.Uint(wire.Uint(b, s.Status), s.Version)
	if s.IsCreation() {
		b = schema.AppendRules(b, s.Rules)
	} else if s.Market == schema.NotesMarket {
		b = wire.Bytes(b, s.Note)
	}
	withCause := s.HasCause() || s.HasEffect()
	if s.MarketVersion != 0 || withCause && !s.IsCreation() {
		b = wire.Uint(b, s.MarketVersion)
	}
	if withCause {
		b = schema.AppendCause(b, &s.Cause)
	}
	return s.appendEffect(b)
}

func (s *stored) readChange(r *wire.Reader) {
	status := schema.Status(r.UintUpTo(uint64(amendmentBit | schema.Closed)))
	s.Status, s.Version = status&^amendmentBit, r.Uint()
	if status&amendmentBit != 0 {
		s.readAmendment(r)
		return
	}
	if s.IsCreation() {
		s.Rules = schema.ReadRules(r)
	} else if s.Market == schema.NotesMarket {
		s.Note = r.String()
	}
	if !s.IsCreation() && r.Len() > 0 {
		s.MarketVersion = r.Uint()
	}
	if r.Len() > 0 {
		s.Cause = schema.ReadCause(r)
	}
	s.readEffect(r)
	if s.Status == 0 || s.Blanket && s.Status != schema.Suspended {
		r.Fail()
	}
}

func (s *stored) appendEffect(b []byte) []byte {
	if !s.HasEffect() {
		return b
	}
	return wire.Uint(wire.Bool(b, s.Begins), s.Ends)
}

func (s *stored) readEffect(r *wire.Reader) {
	if r.Len() == 0 {
		return
	}
	s.Begins, s.Ends = r.Bool(), r.Uint()
	leavesAStop := s.Status == schema.Suspended || s.OnStatement() && s.Status > schema.Open
	if !s.HasEffect() || !leavesAStop {
		r.Fail()
	}
}

func (s *stored) readAmendment(r *wire.Reader) {
	s.MarketVersion, s.Amends = r.Uint(), schema.RuleSet(r.UintUpTo(uint64(schema.EveryRule)))
	s.Rules, s.Cause = schema.ReadAllRules(r), schema.ReadCause(r)
	if s.Amends == 0 || s.IsCreation() {
		r.Fail()
	}
}
