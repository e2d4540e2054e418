package lean

import (
	"time"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// The items of a stream go from a request to bytes, and its answers from bytes to an entry. Messages in between
// would cost ten allocations each. This file knows only the usual answers, and leaves any other to the generated code.

// appendItem adds a bet or its resolve to a PlaceBetsRequest.
func appendItem(b []byte, r *Request, tag uint64) []byte {
	b, item := beginMessage(b, 1)
	if r.Op == history.Resolve {
		b = appendNumber(appendKey(b, &r.Key), 8, 1)
	} else {
		b = appendBetFields(b, r)
	}
	return endMessage(appendNumber(b, 7, tag), item)
}

func appendKey(b []byte, k *history.Key) []byte {
	return appendText(appendText(appendText(b, 1, k.Market), 2, k.Account), 3, k.RequestID)
}

// appendBetFields writes those that an Item shares with a PlaceBetRequest.
func appendBetFields(b []byte, r *Request) []byte {
	b, bet := beginMessage(appendKey(b, &r.Key), 4)
	b = appendNumber(appendNumber(b, 1, uint64(r.Bet.Selection)), 2, uint64(r.Bet.Side))
	b = appendNumber(appendNumber(b, 3, uint64(r.Bet.Price)), 4, uint64(r.Bet.Stake))
	b = appendNumber(endMessage(b, bet), 5, r.MarketVersion)
	if r.NotAfter != 0 {
		at, start := time.UnixMicro(r.NotAfter), 0
		b, start = beginMessage(b, 6)
		b = endMessage(appendNumber(appendNumber(b, 1, uint64(at.Unix())), 2, uint64(at.Nanosecond())), start)
	}
	return b
}

// appendRead adds a read with no page to a ReadMarketsRequest.
func appendRead(b []byte, r *Request, tag uint64) []byte {
	b, item := beginMessage(b, 1)
	if b = appendText(b, 1, r.Market); r.Op == history.ReadLocal {
		b = appendNumber(b, 4, uint64(v1.Consistency_CONSISTENCY_LOCAL))
	}
	const allKinds = 6
	return endMessage(appendNumber(appendNumber(b, 5, tag), allKinds, 1), item)
}

// tagOf returns that of an Answer, or of a ReadAnswer.
func tagOf(answer []byte, isRead bool) (tag uint64) {
	key := numberKey(3)
	if isRead {
		key = numberKey(2)
	}
	for f := (fields{rest: answer}); f.next(); {
		if f.key == key {
			tag = f.number
		}
	}
	return tag
}

// readAnswer reads an Answer into the entry of its request. If it has no record, the entry stays unanswered.
func readAnswer(b []byte, e *history.Entry) (refusal *v1.ItemError, ok bool) {
	if scanItemAnswer(b, e) {
		return nil, true
	}
	e.Result, e.Record, e.DurableIn = history.Unanswered, history.Record{}, 0
	var a v1.Answer
	if a.UnmarshalVT(b) != nil {
		return nil, false
	}
	if a.Error == nil && a.Record != nil {
		e.Take(client.Result{Receipt: client.Receipt{Record: a.Record, DurableIn: a.DurableIn}})
	}
	return a.Error, true
}

// scanItemAnswer also reads a PlaceBetResponse, which has the same fields. If it fails, it may have filled part of the entry.
func scanItemAnswer(b []byte, e *history.Entry) bool {
	f := fields{rest: b}
	for f.next() {
		switch f.key {
		case bytesKey(1):
			if e.Result == history.OK || !scanRecord(f.bytes, &e.Record, &e.Key) {
				return false
			}
			e.Result = history.OK
		case bytesKey(2):
			switch string(f.bytes) {
			case "north":
				e.DurableIn |= history.North
			case "south":
				e.DurableIn |= history.South
			case "witness":
				e.DurableIn |= history.Witness
			default:
				return false
			}
		case numberKey(3):
		default:
			return false
		}
	}
	return !f.failed && e.Result == history.OK
}

// scanRecord shares the request's names with the record, but only where their bytes are the same.
func scanRecord(b []byte, r *history.Record, asked *history.Key) bool {
	f := fields{rest: b}
	for f.next() {
		switch f.key {
		case bytesKey(1):
			r.Market = textLike(f.bytes, asked.Market)
		case numberKey(2):
			r.Position = f.number
		case numberKey(3):
			r.Epoch = f.number
		case bytesKey(4):
			r.Account = textLike(f.bytes, asked.Account)
		case bytesKey(5):
			r.RequestID = textLike(f.bytes, asked.RequestID)
		case numberKey(6):
			r.Outcome = history.Outcome(f.number)
		case numberKey(7):
			r.Reason = history.Reason(f.number)
		case bytesKey(8):
			f.expect(r.Bet == history.Bet{} && scanBet(f.bytes, &r.Bet))
		case numberKey(9):
			r.Liability = int64(f.number)
		case bytesKey(10):
			f.moment(&r.DecidedAt)
		case numberKey(14):
			r.MarketVersion = f.number
		case numberKey(17):
			f.expect(f.number == uint64(v1.RecordKind_RECORD_KIND_BET))
		case bytesKey(19):
			f.moment(&r.NotAfter)
		default:
			return false
		}
	}
	return !f.failed
}

func scanBet(b []byte, bet *history.Bet) bool {
	f := fields{rest: b}
	for f.next() {
		switch f.key {
		case numberKey(1):
			bet.Selection = uint32(f.number)
		case numberKey(2):
			bet.Side = history.Side(f.number)
		case numberKey(3):
			bet.Price = uint32(f.number)
		case numberKey(4):
			bet.Stake = int64(f.number)
		default:
			return false
		}
	}
	return !f.failed
}

// readReading is readAnswer for a ReadAnswer. The entry's View may have a guess at ServedBy.
func readReading(b []byte, e *history.Entry) (refusal *v1.ItemError, ok bool) {
	guess := e.View.ServedBy
	e.View.ServedBy = ""
	f := fields{rest: b}
	for f.next() {
		if f.key != numberKey(2) {
			f.expect(f.key == bytesKey(1) && e.Result != history.OK && scanView(f.bytes, &e.View, guess))
			e.Result = history.OK
		}
	}
	if !f.failed {
		return nil, true
	}
	e.Result, e.View = history.Unanswered, history.View{}
	var a v1.ReadAnswer
	if a.UnmarshalVT(b) != nil {
		return nil, false
	}
	if a.Error == nil && a.Reading != nil {
		e.Take(client.Result{Reading: a.Reading})
	}
	return a.Error, true
}

// scanView passes over the fields that a View lacks, such as the market's rules.
func scanView(b []byte, v *history.View, servedBy string) bool {
	f := fields{rest: b}
	for f.next() {
		switch f.key {
		case numberKey(1):
			v.Status = history.Status(f.number)
		case numberKey(2):
			v.Version = f.number
		case numberKey(3):
			v.Escrow = int64(f.number)
		case numberKey(4):
			v.Epoch = f.number
		case numberKey(5):
			v.Position = f.number
		case bytesKey(6):
			v.ServedBy = textLike(f.bytes, servedBy)
		case numberKey(7):
			v.Authoritative = f.number != 0
		case numberKey(12):
			v.Funds = int64(f.number)
		}
	}
	return !f.failed
}

func textLike(b []byte, likely string) string {
	if string(b) == likely {
		return likely
	}
	return string(b)
}
