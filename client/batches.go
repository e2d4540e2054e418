package client

import (
	"errors"
	"iter"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// batches is all that differs between a stream of bets and one of reads.
type batches[Req, Res any] interface {
	// encode returns a message that is good until the next call.
	encode([]taggedAttempt) *Req
	// decode yields each answer's tag and result.
	decode(*Res) iter.Seq2[uint64, Result]
}

// betBatches is the messages of PlaceBets.
type betBatches struct {
	items   []*v1.Item // Reused from one message to the next, as are terms.
	terms   []*betTerms
	message v1.PlaceBetsRequest
}

// betTerms is the messages that a bet points to.
type betTerms struct {
	bet      v1.Bet
	notAfter timestamppb.Timestamp
}

func (b *betBatches) encode(batch []taggedAttempt) *v1.PlaceBetsRequest {
	for len(b.items) < len(batch) {
		b.items, b.terms = append(b.items, new(v1.Item)), append(b.terms, new(betTerms))
	}
	for i, p := range batch {
		key, item := p.call.Request.key(), b.items[i]
		*item = v1.Item{Market: key.Market, Account: key.Account, RequestId: key.RequestID, Tag: p.tag}
		if bet, ok := p.call.Request.(Bet); ok {
			item.Bet, item.MarketVersion, item.NotAfter = bet.terms(&b.terms[i].bet), bet.MarketVersion, bet.notAfter(&b.terms[i].notAfter)
		} else {
			item.Resolve = true
		}
	}
	b.message.Items = b.items[:len(batch)]
	return &b.message
}

func (*betBatches) decode(message *v1.PlaceBetsResponse) iter.Seq2[uint64, Result] {
	return results(message.Answers, func(a *v1.Answer) Result { return recordResult(a.Record, a.DurableIn) })
}

// readBatches is the messages of ReadMarkets.
type readBatches struct {
	items   []*v1.ReadItem // Reused from one message to the next.
	message v1.ReadMarketsRequest
}

func (b *readBatches) encode(batch []taggedAttempt) *v1.ReadMarketsRequest {
	for len(b.items) < len(batch) {
		b.items = append(b.items, new(v1.ReadItem))
	}
	for i, p := range batch {
		r := p.call.Request.(Read)
		*b.items[i] = v1.ReadItem{Market: r.Market, After: r.After, Limit: r.Limit, Consistency: r.consistency(), Tag: p.tag}
	}
	b.message.Items = b.items[:len(batch)]
	return &b.message
}

func (*readBatches) decode(message *v1.ReadMarketsResponse) iter.Seq2[uint64, Result] {
	return results(message.Answers, func(a *v1.ReadAnswer) Result {
		if a.Reading == nil {
			return Result{Err: errEmptyAnswer}
		}
		return Result{Reading: a.Reading}
	})
}

type answer interface {
	GetTag() uint64
	GetError() *v1.ItemError
}

func results[A answer](answers []A, success func(A) Result) iter.Seq2[uint64, Result] {
	return func(yield func(uint64, Result) bool) {
		for _, a := range answers {
			var r Result
			if failure := a.GetError(); failure != nil {
				r.Err = classifyItem(failure)
			} else {
				r = success(a)
			}
			if !yield(a.GetTag(), r) {
				return
			}
		}
	}
}

var errEmptyAnswer = &undecided{cause: errors.New("the answer has neither a result nor an error")}

func recordResult(record *Record, durableIn []string) Result {
	if record == nil {
		return Result{Err: errEmptyAnswer}
	}
	return Result{Receipt: Receipt{record, durableIn}}
}

func (b *Bet) terms(into *v1.Bet) *v1.Bet {
	*into = v1.Bet{Selection: b.Selection, Side: b.Side, Price: b.Price, Stake: b.Stake}
	return into
}

func (b *Bet) notAfter(into *timestamppb.Timestamp) *timestamppb.Timestamp {
	if b.NotAfter.IsZero() {
		return nil
	}
	*into = timestamppb.Timestamp{Seconds: b.NotAfter.Unix(), Nanos: int32(b.NotAfter.Nanosecond())}
	return into
}
