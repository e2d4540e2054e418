package convert

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// This file reads the messages that carry nearly all traffic: a stream's bets, its reads of markets, and a single bet.
//
// The library makes seven allocations for a bet, after checkShape has been over it. These readers make one for
// a whole Reusable message. They only ever say yes: at any field that they do not expect, they leave the message to the library,
// which also words every error. FuzzStreamedAgainstTheLibrary compares the two.

// readStreamed reports whether it has read an empty message. If not, it has left that as it was.
func readStreamed(b []byte, message any) bool {
	message, room := unwrap(message)
	switch m := message.(type) {
	case *pb.PlaceBetsRequest:
		return readBets(string(b), m, room) // Its strings are parts of this one copy.
	case *pb.ReadMarketsRequest:
		return readReads(string(b), m, room)
	case *pb.PlaceBetRequest:
		return readSingleBet(string(b), m, room)
	}
	return false
}

// A tag is a field's number times eight, plus one of these.
const (
	number = protowire.VarintType
	text   = protowire.BytesType
)

func readBets(data string, m *pb.PlaceBetsRequest, room *room) bool {
	count, ok := countItems(data)
	if !ok {
		return false
	}
	room = room.sizedFor(count)
	items := room.itemList.take(count)[:0]
	wantsCredits := false
	r := fields{rest: data}
	for r.more() {
		switch r.tag() {
		case 1<<3 | text:
			item := room.items.next()
			items = append(items, item)
			r.require(readItem(r.text(), item, &room.bets, &room.times, true))
		case 2<<3 | number:
			wantsCredits = r.number() != 0
		default:
			return false
		}
	}
	if !r.failed {
		m.Items, m.WantsCredits = items, wantsCredits
	}
	return !r.failed
}

// readSingleBet relies on each of its fields having the same number in an item.
func readSingleBet(data string, m *pb.PlaceBetRequest, room *room) bool {
	var item pb.Item
	room = room.sizedFor(1)
	if !readItem(data, &item, &room.bets, &room.times, false) {
		return false
	}
	m.Market, m.Account, m.RequestId, m.Bet, m.Ref = item.Market, item.Account, item.RequestId, item.Bet, item.Ref
	m.MarketVersion, m.NotAfter, m.SentAt = item.MarketVersion, item.NotAfter, item.SentAt
	return true
}

// readItem takes a bet, or on a stream the resolve of one.
func readItem(data string, m *pb.Item, bets *bulk[pb.Bet], times *bulk[timestamppb.Timestamp], onStream bool) bool {
	r := fields{rest: data}
	for r.more() {
		switch r.tag() {
		case 1<<3 | text:
			m.Market = r.text()
		case 2<<3 | text:
			m.Account = r.text()
		case 3<<3 | text:
			m.RequestId = r.text()
		case 4<<3 | text:
			r.require(m.Bet == nil && readBet(r.text(), bets.into(&m.Bet)))
		case 5<<3 | number:
			m.MarketVersion = r.number()
		case 6<<3 | text:
			r.require(m.NotAfter == nil && readTime(r.text(), times.into(&m.NotAfter)))
		case 7<<3 | number:
			m.Tag = r.number()
			r.require(onStream)
		case 8<<3 | number:
			m.Resolve = r.number() != 0
			r.require(onStream)
		case 9<<3 | text:
			m.Ref = r.text()
		case 10<<3 | text:
			r.require(m.SentAt == nil && readTime(r.text(), times.into(&m.SentAt)))
		case 11<<3 | number:
			m.Kind = pb.RecordKind(r.number())
			r.require(onStream)
		default:
			return false
		}
	}
	return !r.failed
}

func readBet(data string, m *pb.Bet) bool {
	r := fields{rest: data}
	for r.more() {
		switch r.tag() {
		case 1<<3 | number:
			m.Selection = uint32(r.number())
		case 2<<3 | number:
			m.Side = pb.Side(r.number())
		case 3<<3 | number:
			m.Price = uint32(r.number())
		case 4<<3 | number:
			m.Stake = int64(r.number())
		default:
			return false
		}
	}
	return !r.failed
}

func readTime(data string, m *timestamppb.Timestamp) bool {
	r := fields{rest: data}
	for r.more() {
		switch r.tag() {
		case 1<<3 | number:
			m.Seconds = int64(r.number())
		case 2<<3 | number:
			m.Nanos = int32(r.number())
		default:
			return false
		}
	}
	return !r.failed
}

func readReads(data string, m *pb.ReadMarketsRequest, room *room) bool {
	count, ok := countItems(data)
	if !ok {
		return false
	}
	room = room.sizedFor(count)
	items := room.readList.take(count)[:0]
	r := fields{rest: data}
	for r.more() {
		if r.tag() != 1<<3|text {
			return false
		}
		item := room.reads.next()
		items = append(items, item)
		r.require(readRead(r.text(), item))
	}
	if !r.failed {
		m.Items = items
	}
	return !r.failed
}

func readRead(data string, m *pb.ReadItem) bool {
	r := fields{rest: data}
	for r.more() {
		switch r.tag() {
		case 1<<3 | text:
			m.Market = r.text()
		case 2<<3 | number:
			m.After = r.number()
		case 3<<3 | number:
			m.Limit = uint32(r.number())
		case 4<<3 | number:
			m.Consistency = pb.Consistency(r.number())
		case 5<<3 | number:
			m.Tag = r.number()
		case 6<<3 | number:
			m.AllKinds = r.number() != 0
		default:
			return false
		}
	}
	return !r.failed
}

// countItems counts the first field of a message whose only other one is a number, and is given at most once.
func countItems(data string) (count int, ok bool) {
	r, others := fields{rest: data}, 0
	for r.more() && count <= MaxBatch {
		switch r.tag() {
		case 1<<3 | text:
			r.text()
			count++
		case 2<<3 | number:
			r.number()
			others++
			r.require(others == 1)
		default:
			return 0, false
		}
	}
	return count, !r.failed && count <= MaxBatch
}

// fields reads a message. After a failure it is at its end.
type fields struct {
	rest   string
	failed bool
}

func (f *fields) more() bool { return f.rest != "" }

func (f *fields) require(ok bool) {
	if !ok {
		f.rest, f.failed = "", true
	}
}

// tag reads one byte, which is a whole tag for the first fifteen fields. Any longer one matches none of those.
func (f *fields) tag() protowire.Type {
	tag := f.rest[0]
	f.rest = f.rest[1:]
	return protowire.Type(tag)
}

func (f *fields) number() (v uint64) {
	const longest = 10
	for i := 0; i < len(f.rest) && i < longest; i++ {
		b := f.rest[i]
		if v |= uint64(b&0x7f) << (7 * i); b < 0x80 {
			f.rest = f.rest[i+1:]
			f.require(i < longest-1 || b <= 1)
			return v
		}
	}
	f.require(false)
	return 0
}

func (f *fields) text() (s string) {
	size := f.number()
	if f.require(size <= uint64(len(f.rest))); !f.failed {
		s, f.rest = f.rest[:size], f.rest[size:]
	}
	return s
}
