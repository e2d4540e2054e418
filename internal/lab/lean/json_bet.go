package lean

import (
	"slices"
	"strconv"
	"strings"
	"time"
	"unsafe"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// A bet and its answer are nearly all of a load's JSON, and encoding/json would cost more than
// the rest of the call. This file knows only their usual form, and leaves any other to that library.

// appendJSONBet returns false for a bet that has a name which needs escaping.
func appendJSONBet(b []byte, r *Request) (_ []byte, ok bool) {
	b = append(append(b, `{"market":"`...), r.Market...)
	b = append(append(b, `","account":"`...), r.Account...)
	b = append(append(b, `","requestId":"`...), r.RequestID...)
	b = strconv.AppendUint(append(b, `","bet":{"selection":`...), uint64(r.Bet.Selection), 10)
	if r.Bet.Side == history.Back {
		b = append(b, `,"side":"SIDE_BACK"`...)
	} else {
		b = append(b, `,"side":"SIDE_LAY"`...)
	}
	b = strconv.AppendUint(append(b, `,"price":`...), uint64(r.Bet.Price), 10)
	b = append(strconv.AppendInt(append(b, `,"stake":"`...), r.Bet.Stake, 10), `"}`...)
	if r.MarketVersion != 0 {
		b = append(strconv.AppendUint(append(b, `,"marketVersion":"`...), r.MarketVersion, 10), '"')
	}
	if r.NotAfter != 0 {
		b = append(time.UnixMicro(r.NotAfter).UTC().AppendFormat(append(b, `,"notAfter":"`...), time.RFC3339Nano), '"')
	}
	hasSide := r.Bet.Side == history.Back || r.Bet.Side == history.Lay
	return append(b, '}'), hasSide && isPlain(r.Market) && isPlain(r.Account) && isPlain(r.RequestID)
}

// isPlain reports whether JSON spells a string as it is.
func isPlain(s string) bool {
	for i := range len(s) {
		if c := s[i]; c < ' ' || c > '~' || c == '"' || c == '\\' {
			return false
		}
	}
	return true
}

func scanJSONBet(a *answer, e *history.Entry) bool {
	s := scanner{rest: unsafe.String(unsafe.SliceData(a.body), len(a.body))} // No part of it outlives this call: see name.
	for more := s.expect(a.status == statusOK) && s.open('{'); more; more = s.next('}') {
		switch s.key() {
		case "record":
			s.record(&e.Record, &e.Key)
			e.Result = history.OK
		case "durableIn":
			for more := s.open('['); more; more = s.next(']') {
				e.DurableIn |= history.SiteOf(s.string())
			}
		default:
			s.expect(false)
		}
	}
	return !s.failed && s.rest == "" && e.Result == history.OK
}

// scanner reads JSON. Once it has failed, it finds nothing more.
type scanner struct {
	rest   string
	failed bool
}

func (s *scanner) record(r *history.Record, asked *history.Key) {
	for more := s.open('{'); more; more = s.next('}') {
		switch s.key() {
		case "market":
			r.Market = s.name(asked.Market)
		case "account":
			r.Account = s.name(asked.Account)
		case "requestId":
			r.RequestID = s.name(asked.RequestID)
		case "position":
			r.Position = s.parse(s.quoted(), 64)
		case "epoch":
			r.Epoch = s.parse(s.quoted(), 64)
		case "marketVersion":
			r.MarketVersion = s.parse(s.quoted(), 64)
		case "liability":
			r.Liability = int64(s.parse(s.quoted(), 63))
		case "outcome":
			r.Outcome = history.Outcome(s.oneOf("OUTCOME_ACCEPTED", "OUTCOME_REJECTED"))
		case "reason":
			reason, known := v1.Reason_value[s.quoted()]
			r.Reason = history.Reason(reason)
			s.expect(known)
		case "kind":
			s.oneOf("RECORD_KIND_BET")
		case "decidedAt":
			r.DecidedAt = s.moment()
		case "notAfter":
			r.NotAfter = s.moment()
		case "bet":
			s.bet(&r.Bet)
		default:
			s.expect(false)
		}
	}
}

func (s *scanner) bet(b *history.Bet) {
	for more := s.open('{'); more; more = s.next('}') {
		switch s.key() {
		case "selection":
			b.Selection = s.number()
		case "side":
			b.Side = history.Side(s.oneOf("SIDE_BACK", "SIDE_LAY"))
		case "price":
			b.Price = s.number()
		case "stake":
			b.Stake = int64(s.parse(s.quoted(), 63))
		default:
			s.expect(false)
		}
	}
}

// name returns the one that was asked for if it is the same, and otherwise a copy.
func (s *scanner) name(asked string) string {
	if text := s.string(); text != asked {
		return strings.Clone(text)
	}
	return asked
}

func (s *scanner) expect(ok bool) bool {
	if !ok {
		s.rest, s.failed = "", true
	}
	return ok
}

// take passes a character, if that is the next after any spaces.
func (s *scanner) take(c byte) bool {
	for s.rest != "" && s.rest[0] == ' ' {
		s.rest = s.rest[1:]
	}
	if s.rest == "" || s.rest[0] != c {
		return false
	}
	s.rest = s.rest[1:]
	return true
}

// open and next report whether a list or an object has another member. None may be empty.
func (s *scanner) open(bracket byte) bool { return s.expect(s.take(bracket)) }

func (s *scanner) next(bracket byte) bool { return !s.take(bracket) && s.expect(s.take(',')) }

func (s *scanner) key() string {
	key := s.quoted()
	s.expect(s.take(':'))
	return key
}

func (s *scanner) quoted() (text string) {
	closed := false
	if s.take('"') {
		text, s.rest, closed = strings.Cut(s.rest, `"`)
	}
	s.expect(closed)
	return text
}

func (s *scanner) string() string {
	text := s.quoted()
	s.expect(isPlain(text))
	return text
}

func (s *scanner) number() uint32 {
	end := max(strings.IndexAny(s.rest, ",}"), 0)
	digits := s.rest[:end]
	s.rest = s.rest[end:]
	return uint32(s.parse(digits, 32))
}

func (s *scanner) parse(digits string, bits int) uint64 {
	n, err := strconv.ParseUint(digits, 10, bits)
	s.expect(err == nil)
	return n
}

// oneOf reads the name of an enum's value, given those of its values from 1.
func (s *scanner) oneOf(names ...string) int {
	value := 1 + slices.Index(names, s.quoted())
	s.expect(value > 0)
	return value
}

// moment returns microseconds since 1970.
func (s *scanner) moment() int64 {
	t, err := time.Parse(time.RFC3339Nano, s.quoted())
	s.expect(err == nil)
	return t.UnixMicro()
}
