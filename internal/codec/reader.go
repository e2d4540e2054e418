package codec

import (
	"iter"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// reader reads plain JSON. Once it has given up, what it returns means nothing.
type reader struct {
	rest   string
	gaveUp bool
}

func (r *reader) placeRequest(m *pb.PlaceBetRequest) {
	for name := range r.fields() {
		switch name {
		case "market":
			m.Market = r.text()
		case "account":
			m.Account = r.text()
		case "requestId":
			m.RequestId = r.text()
		case "bet":
			m.Bet = r.bet()
		case "marketVersion":
			m.MarketVersion = r.number(64)
		case "notAfter":
			m.NotAfter = r.time()
		case "ref":
			m.Ref = r.text()
		case "sentAt":
			m.SentAt = r.time()
		default:
			r.require(false)
		}
	}
}

func (r *reader) bet() *pb.Bet {
	m := new(pb.Bet)
	for name := range r.fields() {
		switch name {
		case "selection":
			m.Selection = uint32(r.number(32))
		case "side":
			m.Side = pb.Side(r.enum(pb.Side_value))
		case "price":
			m.Price = uint32(r.number(32))
		case "stake":
			m.Stake = int64(r.number(63))
		default:
			r.require(false)
		}
	}
	return m
}

// fields yields the names in an object, and leaves each value to the caller.
func (r *reader) fields() iter.Seq[string] {
	return func(yield func(string) bool) {
		seen := make([]string, 0, 10)
		r.require(r.take('{'))
		for more := true; more; more = r.take(',') {
			name := r.text()
			r.require(r.take(':') && !slices.Contains(seen, name))
			if seen = append(seen, name); !yield(name) {
				return
			}
		}
		r.require(r.take('}'))
	}
}

func (r *reader) text() string {
	r.require(r.take('"'))
	text, rest, closed := strings.Cut(r.rest, `"`)
	r.rest = rest
	r.require(closed && isPlain(text))
	return text
}

// isPlain reports whether JSON spells s as it is.
func isPlain(s string) bool {
	for i := range len(s) {
		if c := s[i]; c < ' ' || c > '~' || c == '"' || c == '\\' {
			return false
		}
	}
	return true
}

// number reads digits, with or without quotes.
func (r *reader) number(bits int) uint64 {
	var digits string
	if r.skipSpace(); strings.HasPrefix(r.rest, `"`) {
		digits = r.text()
	} else {
		end := 0
		for end < len(r.rest) && '0' <= r.rest[end] && r.rest[end] <= '9' {
			end++
		}
		digits, r.rest = r.rest[:end], r.rest[end:]
	}
	n, err := strconv.ParseUint(digits, 10, bits)
	r.require(err == nil && (digits[0] != '0' || digits == "0"))
	return n
}

func (r *reader) enum(values map[string]int32) int32 {
	value, known := values[r.text()]
	r.require(known)
	return value
}

// time reads a time in UTC. Go's parser also takes a comma, ten decimals, and an hour of one digit.
func (r *reader) time() *timestamppb.Timestamp {
	const longest = len("2006-01-02T15:04:05.999999999Z")
	text := r.text()
	t, err := time.Parse(time.RFC3339Nano, text)
	m := timestamppb.New(t)
	plainUTC := len(text) <= longest && strings.HasSuffix(text, "Z") && !strings.Contains(text, ",")
	r.require(err == nil && m.IsValid() && plainUTC && text[13] == ':')
	return m
}

// take consumes c, if it is next.
func (r *reader) take(c byte) bool {
	if r.skipSpace(); r.rest == "" || r.rest[0] != c {
		return false
	}
	r.rest = r.rest[1:]
	return true
}

func (r *reader) skipSpace() {
	for r.rest != "" && (r.rest[0] == ' ' || r.rest[0] == '\n' || r.rest[0] == '\r' || r.rest[0] == '\t') {
		r.rest = r.rest[1:]
	}
}

// require gives up unless ok. With no input left, every loop then ends.
func (r *reader) require(ok bool) {
	if !ok {
		r.rest, r.gaveUp = "", true
	}
}
