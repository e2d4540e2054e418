package lean

import (
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// A bet and its answer are nearly all of a load's JSON, and encoding/json would cost more than
// the rest of the call. This file knows only their usual form, and leaves any other to that library.

// appendBet returns false for a bet that has a name which needs escaping.
func appendBet(b []byte, m *v1.PlaceBetRequest) (_ []byte, ok bool) {
	ok = true
	text := func(key, value string) {
		ok = ok && isPlain(value)
		b = append(append(append(b, key...), value...), '"')
	}
	moment := func(key string, t *timestamppb.Timestamp) {
		if t != nil {
			b = append(t.AsTime().AppendFormat(append(b, key...), time.RFC3339Nano), '"')
		}
	}
	text(`{"market":"`, m.Market)
	text(`,"account":"`, m.Account)
	text(`,"requestId":"`, m.RequestId)
	b = strconv.AppendUint(append(b, `,"bet":{"selection":`...), uint64(m.Bet.Selection), 10)
	text(`,"side":"`, v1.Side_name[int32(m.Bet.Side)])
	b = strconv.AppendUint(append(b, `,"price":`...), uint64(m.Bet.Price), 10)
	b = append(strconv.AppendInt(append(b, `,"stake":"`...), m.Bet.Stake, 10), `"}`...)
	if m.MarketVersion != 0 {
		b = append(strconv.AppendUint(append(b, `,"marketVersion":"`...), m.MarketVersion, 10), '"')
	}
	if m.Ref != "" {
		text(`,"ref":"`, m.Ref)
	}
	moment(`,"notAfter":"`, m.NotAfter)
	return append(b, '}'), ok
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

// scanAnswer returns false for anything that it does not expect, and may then have filled part of m.
func scanAnswer(text []byte, m *v1.PlaceBetResponse) bool {
	s := scanner{rest: string(text)} // The names share this one allocation.
	for more := s.open('{'); more; more = s.next('}') {
		switch s.key() {
		case "record":
			m.Record = s.record()
		case "durableIn":
			m.DurableIn = make([]string, 0, 3)
			for more := s.open('['); more; more = s.next(']') {
				m.DurableIn = append(m.DurableIn, s.string())
			}
		default:
			s.expect(false)
		}
	}
	return !s.failed && s.rest == ""
}

// scanner reads JSON. Once it has failed, it finds nothing more.
type scanner struct {
	rest   string
	failed bool
}

func (s *scanner) record() *v1.Record {
	r := new(v1.Record)
	for more := s.open('{'); more; more = s.next('}') {
		switch s.key() {
		case "market":
			r.Market = s.string()
		case "account":
			r.Account = s.string()
		case "requestId":
			r.RequestId = s.string()
		case "ref":
			r.Ref = s.string()
		case "position":
			r.Position = s.parse(s.string(), 64)
		case "epoch":
			r.Epoch = s.parse(s.string(), 64)
		case "marketVersion":
			r.MarketVersion = s.parse(s.string(), 64)
		case "liability":
			r.Liability = int64(s.parse(s.string(), 63))
		case "outcome":
			r.Outcome = v1.Outcome(s.enum(v1.Outcome_value))
		case "reason":
			r.Reason = v1.Reason(s.enum(v1.Reason_value))
		case "kind":
			r.Kind = v1.RecordKind(s.enum(v1.RecordKind_value))
		case "decidedAt":
			r.DecidedAt = s.moment()
		case "notAfter":
			r.NotAfter = s.moment()
		case "bet":
			r.Bet = s.bet()
		default:
			s.expect(false)
		}
	}
	return r
}

func (s *scanner) bet() *v1.Bet {
	b := new(v1.Bet)
	for more := s.open('{'); more; more = s.next('}') {
		switch s.key() {
		case "selection":
			b.Selection = s.number()
		case "side":
			b.Side = v1.Side(s.enum(v1.Side_value))
		case "price":
			b.Price = s.number()
		case "stake":
			b.Stake = int64(s.parse(s.string(), 63))
		default:
			s.expect(false)
		}
	}
	return b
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

func (s *scanner) enum(values map[string]int32) int32 {
	value, known := values[s.quoted()]
	s.expect(known)
	return value
}

func (s *scanner) moment() *timestamppb.Timestamp {
	t, err := time.Parse(time.RFC3339Nano, s.quoted())
	s.expect(err == nil)
	return timestamppb.New(t)
}
