package codec

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// The batches of PlaceBets have a shortcut past the generated code, which allocates
// every string and message by itself. Here an item's strings point into one copy of
// its bytes, and the items of an earlier batch are used again. At anything unusual it
// gives up and the generated code starts again, so it never has to explain an error.

// maxPlainItem exceeds any valid item or answer. It bounds what a string keeps alive.
const maxPlainItem = 1 << 10

// A field begins with its number, shifted, and one of these.
const (
	varint    = byte(protowire.VarintType)
	delimited = byte(protowire.BytesType)
)

// readBatch reads a message whose only field is a list, into the spare capacity of items.
func readBatch[T any](b []byte, items []*T, read func([]byte, *T) bool) (_ []*T, ok bool) {
	for len(b) > 0 {
		item, size := protowire.ConsumeBytes(b[1:])
		if b[0] != 1<<3|delimited || size < 0 || size > maxPlainItem {
			return nil, false
		}
		b = b[1+size:]
		n := len(items)
		if n < cap(items) && items[:n+1][n] != nil {
			items = items[:n+1]
		} else {
			items = append(items, new(T))
		}
		if !read(item, items[n]) {
			return nil, false
		}
	}
	return items, true
}

func readItem(b []byte, m *pb.Item) bool {
	spare := m.Bet
	*m = pb.Item{}
	w := wire{rest: string(b)}
	for w.rest != "" {
		switch w.field() {
		case 1<<3 | delimited:
			m.Market = w.text()
		case 2<<3 | delimited:
			m.Account = w.text()
		case 3<<3 | delimited:
			m.RequestId = w.text()
		case 4<<3 | delimited:
			if spare == nil {
				spare = new(pb.Bet)
			}
			w.require(m.Bet == nil) // Or the two would have to be merged.
			m.Bet = w.bet(spare)
		case 5<<3 | varint:
			m.MarketVersion = w.number()
		case 6<<3 | delimited:
			w.require(m.NotAfter == nil)
			m.NotAfter = w.time(new(timestamppb.Timestamp))
		case 7<<3 | varint:
			m.Tag = w.number()
		case 8<<3 | varint:
			m.Resolve = w.small() != 0
		default:
			w.require(false)
		}
	}
	return !w.gaveUp
}

// receipt is all that an answer's reader may keep, and so is new each time.
type receipt struct {
	record    pb.Record
	bet       pb.Bet
	decidedAt timestamppb.Timestamp
	durableIn [2]string
}

func readAnswer(b []byte, m *pb.Answer) bool {
	*m = pb.Answer{}
	w := wire{rest: string(b)}
	if w.rest != "" && w.field() == 1<<3|delimited {
		r := new(receipt)
		m.Record, m.DurableIn = w.record(r), r.durableIn[:0]
	}
	for m.Record != nil && w.rest != "" {
		switch w.field() {
		case 2<<3 | delimited:
			m.DurableIn = append(m.DurableIn, w.text())
		case 3<<3 | varint:
			m.Tag = w.number()
		default:
			w.require(false)
		}
	}
	if m.Record != nil && !w.gaveUp {
		return true
	}
	*m = pb.Answer{} // One refusal should not send its whole batch the long way.
	return m.UnmarshalVT(b) == nil
}

// wire reads protobuf's wire format. Once it has given up, what it returns means nothing.
type wire struct {
	rest   string
	gaveUp bool
}

func (outer *wire) record(into *receipt) *pb.Record {
	m, w := &into.record, wire{rest: outer.text()}
	for w.rest != "" {
		switch w.field() {
		case 1<<3 | delimited:
			m.Market = w.text()
		case 2<<3 | varint:
			m.Position = w.number()
		case 3<<3 | varint:
			m.Epoch = w.number()
		case 4<<3 | delimited:
			m.Account = w.text()
		case 5<<3 | delimited:
			m.RequestId = w.text()
		case 6<<3 | varint:
			m.Outcome = pb.Outcome(w.small())
		case 7<<3 | varint:
			m.Reason = pb.Reason(w.small())
		case 8<<3 | delimited:
			w.require(m.Bet == nil)
			m.Bet = w.bet(&into.bet)
		case 9<<3 | varint:
			m.Liability = int64(w.number())
		case 10<<3 | delimited:
			w.require(m.DecidedAt == nil)
			m.DecidedAt = w.time(&into.decidedAt)
		default:
			w.require(false)
		}
	}
	outer.require(!w.gaveUp)
	return m
}

func (outer *wire) bet(m *pb.Bet) *pb.Bet {
	*m = pb.Bet{}
	w := wire{rest: outer.text()}
	for w.rest != "" {
		switch w.field() {
		case 1<<3 | varint:
			m.Selection = uint32(w.small())
		case 2<<3 | varint:
			m.Side = pb.Side(w.small())
		case 3<<3 | varint:
			m.Price = uint32(w.small())
		case 4<<3 | varint:
			m.Stake = int64(w.number())
		default:
			w.require(false)
		}
	}
	outer.require(!w.gaveUp)
	return m
}

func (outer *wire) time(m *timestamppb.Timestamp) *timestamppb.Timestamp {
	w := wire{rest: outer.text()}
	for w.rest != "" {
		switch w.field() {
		case 1<<3 | varint:
			m.Seconds = int64(w.number())
		case 2<<3 | varint:
			m.Nanos = w.small()
		default:
			w.require(false)
		}
	}
	outer.require(!w.gaveUp)
	return m
}

// field reads the byte that begins a field, which the caller knows to be there.
func (w *wire) field() byte {
	c := w.rest[0]
	w.rest = w.rest[1:]
	return c
}

// number reads up to 63 bits.
func (w *wire) number() (n uint64) {
	for i := range min(len(w.rest), 9) {
		c := w.rest[i]
		if n |= uint64(c&0x7f) << (7 * i); c < 0x80 {
			w.rest = w.rest[i+1:]
			return n
		}
	}
	w.require(false)
	return 0
}

// small reads up to 31 bits.
func (w *wire) small() int32 {
	n := w.number()
	w.require(n < 1<<31)
	return int32(n)
}

func (w *wire) text() (s string) {
	n := w.number()
	if w.require(n <= uint64(len(w.rest))); !w.gaveUp {
		s, w.rest = w.rest[:n], w.rest[n:]
	}
	return s
}

// require gives up unless ok. With no input left, every loop then ends.
func (w *wire) require(ok bool) {
	if !ok {
		w.rest, w.gaveUp = "", true
	}
}
