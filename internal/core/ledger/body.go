package ledger

import "github.com/kestrel-odds/homeward/internal/base/wire"

// The body of a record is the part of the permanent format that depends on its kind: see batch.go. What
// stands in [brackets] is there only if the record was accepted. An aborted key has no body.
//
//	bet       = selection price<<1|lay stake [balance] stamp? extras?
//	cancel    = bet-request-id extras?
//	release   = bet-request-id cause<<2|whole-market<<1|all-left amount remaining [escrow] stamp? extras?
//	payout    = amount [escrow paid-out] stamp? extras?
//	extras    = flags ref? market-version? not-after? total?
//
//	creation  = status version rules cause?
//	change    = status version note? (market-version (cause effect?)?)?    The note is only on the market of notes.
//	amendment = 4|status version market-version amends rules selections cause
//	effect    = begins ends
//	halt      = leap cause                                       And so is a resume.
//
// escrow is what the record leaves in the escrow that its account draws on. not-after is counted from the record's time.
// A stamp is there if the account is funded.
// Each flag announces one of the extras. A reader refuses one that it does not know, so a new field takes the next.
const (
	hasRef = 1 << iota
	hasMarketVersion
	hasNotAfter
	hasTotal
	isRebuilt // It has no field.

	knownExtras = 1<<iota - 1
)

const amendmentBit = 4

func (s *stored) appendBody(b []byte) []byte {
	switch s.Kind() {
	case KindChange:
		return s.appendChange(b)
	case KindHalt, KindResume:
		return appendCause(wire.Uint(b, s.Leap), &s.Cause)
	case KindBet:
		b = s.appendBet(b)
	case KindCancel:
		b = wire.Bytes(b, s.BetRequestID)
	case KindRelease:
		b = s.appendRelease(b)
	case KindPayout:
		if b = wire.Uint(b, s.Amount); s.Outcome == Accepted {
			b = wire.Uint(wire.Uint(b, s.escrow), s.paidOut)
		}
	}
	if s.MovesFunds() {
		b = AppendStamp(b, s.Needs)
	}
	return s.appendExtras(b)
}

func (s *stored) readBody(r *wire.Reader) {
	switch s.Kind() {
	case KindChange:
		s.readChange(r)
		return
	case KindHalt, KindResume:
		s.Leap, s.Cause = r.Uint(), readCause(r)
		return
	case KindBet:
		s.readBet(r)
	case KindCancel:
		s.BetRequestID = readID(r)
	case KindRelease:
		s.readRelease(r)
	case KindPayout:
		if s.Amount = readAmount(r); s.Outcome == Accepted {
			s.escrow, s.paidOut = readEscrow(r), readAmount(r)
		}
	}
	if s.MovesFunds() {
		s.Needs = ReadStamp(r)
	}
	if r.Len() > 0 {
		s.readExtras(r)
	}
}

func (s *stored) appendBet(b []byte) []byte {
	b = wire.Uint(b, s.Bet.Selection)
	b = wire.Uint(b, s.Bet.Price<<1|uint32(s.Bet.Side-Back))
	b = wire.Uint(b, s.Bet.Stake)
	if s.Outcome == Accepted {
		b = wire.Uint(b, s.balance)
	}
	return b
}

func (s *stored) readBet(r *wire.Reader) {
	s.Bet.Selection = readUint32(r)
	odds := readUint32(r)
	s.Bet.Price, s.Bet.Side = odds>>1, Back+Side(odds&1)
	s.Bet.Stake = readAmount(r)
	if liability, err := s.Bet.checkedLiability(); err != nil {
		r.Fail()
	} else if s.Outcome == Accepted {
		s.Liability, s.balance = liability, readUint8(r)
	}
}

func (s *stored) appendReleaseTerms(b []byte) []byte {
	return wire.Uint(wire.Bytes(b, s.BetRequestID), uint8(s.ReleaseCause)<<2|flag(s.WholeMarket, 2)|flag(s.AllLeft, 1))
}

func (s *stored) appendRelease(b []byte) []byte {
	b = wire.Uint(wire.Uint(s.appendReleaseTerms(b), s.Amount), s.Remaining)
	if s.Outcome == Accepted {
		b = wire.Uint(b, s.escrow)
	}
	return b
}

func (s *stored) readReleaseTerms(r *wire.Reader) {
	s.BetRequestID = readID(r)
	terms := r.UintUpTo(uint64(Void)<<2 | 3)
	s.ReleaseCause, s.WholeMarket, s.AllLeft = ReleaseCause(terms>>2), terms&2 != 0, terms&1 != 0
}

func (s *stored) readRelease(r *wire.Reader) {
	s.readReleaseTerms(r)
	s.Amount, s.Remaining = readAmount(r), readAmount(r)
	if s.Outcome == Accepted {
		s.escrow = readEscrow(r)
	}
}

func (s *stored) extras() uint8 {
	return flag(s.Ref != "", hasRef) | flag(s.MarketVersion != 0, hasMarketVersion) |
		flag(s.NotAfter != 0, hasNotAfter) | flag(s.statesTotal, hasTotal) | flag(s.Rebuilt, isRebuilt)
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
	return b
}

func (s *stored) readExtras(r *wire.Reader) {
	flags := r.UintUpTo(knownExtras)
	s.Rebuilt = flags&isRebuilt != 0
	if flags&hasRef != 0 {
		s.Ref = readID(r)
	}
	if flags&hasMarketVersion != 0 {
		s.MarketVersion = r.Uint()
	}
	if flags&hasNotAfter != 0 {
		s.NotAfter = s.DecidedAt + unzigzag(r.Uint())
	}
	if s.statesTotal = flags&hasTotal != 0; s.statesTotal {
		s.total = readAmount(r)
	}
}

func (s *stored) appendChange(b []byte) []byte {
	if s.Amends != 0 {
		b = wire.Uint(wire.Uint(wire.Uint(b, s.Status|amendmentBit), s.Version), s.MarketVersion)
		return appendCause(appendAllRules(wire.Uint(b, s.Amends), s.Rules), &s.Cause)
	}
	b = wire.Uint(wire.Uint(b, s.Status), s.Version)
	if s.IsCreation() {
		b = appendRules(b, s.Rules)
	} else if s.Market == NotesMarket {
		b = wire.Bytes(b, s.Note)
	}
	withCause := s.hasCause() || s.hasEffect()
	if s.MarketVersion != 0 || withCause && !s.IsCreation() {
		b = wire.Uint(b, s.MarketVersion)
	}
	if withCause {
		b = appendCause(b, &s.Cause)
	}
	return s.appendEffect(b)
}

func (s *stored) readChange(r *wire.Reader) {
	status := Status(r.UintUpTo(uint64(amendmentBit | Closed)))
	s.Status, s.Version = status&^amendmentBit, r.Uint()
	if status&amendmentBit != 0 {
		s.readAmendment(r)
		return
	}
	if s.IsCreation() {
		s.Rules = readRules(r)
	} else if s.Market == NotesMarket {
		s.Note = r.String()
	}
	if !s.IsCreation() && r.Len() > 0 {
		s.MarketVersion = r.Uint()
	}
	if r.Len() > 0 {
		s.Cause = readCause(r)
	}
	s.readEffect(r)
	if s.Status == 0 || s.Blanket && s.Status != Suspended {
		r.Fail()
	}
}

func (s *stored) appendEffect(b []byte) []byte {
	if !s.hasEffect() {
		return b
	}
	return wire.Uint(wire.Bool(b, s.Begins), s.Ends)
}

func (s *stored) readEffect(r *wire.Reader) {
	if r.Len() == 0 {
		return
	}
	s.Begins, s.Ends = r.Bool(), r.Uint()
	leavesAStop := s.Status == Suspended || s.OnStatement() && s.Status > Open
	if !s.hasEffect() || !leavesAStop {
		r.Fail()
	}
}

func (s *stored) readAmendment(r *wire.Reader) {
	s.MarketVersion, s.Amends = r.Uint(), RuleSet(r.UintUpTo(uint64(everyRule)))
	s.Rules, s.Cause = readAllRules(r), readCause(r)
	if s.Amends == 0 || s.IsCreation() {
		r.Fail()
	}
}

func readID(r *wire.Reader) string {
	id := r.String()
	if id == "" || len(id) > MaxIDLength {
		r.Fail()
	}
	return id
}

func flag(set bool, bit uint8) uint8 {
	if set {
		return bit
	}
	return 0
}
