package client

import (
	"errors"
	"iter"
	"time"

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

// betBatches is the messages of PlaceBets and of MoveFunds.
type betBatches struct {
	items   []*v1.Item // Reused from one message to the next, as are terms.
	terms   []*betTerms
	message v1.PlaceBetsRequest
}

// betTerms is what an item points to.
type betTerms struct {
	bet      v1.Bet
	notAfter timestamppb.Timestamp
	amount   int64
}

func (b *betBatches) encode(batch []taggedAttempt) *v1.PlaceBetsRequest {
	for len(b.items) < len(batch) {
		b.items, b.terms = append(b.items, new(v1.Item)), append(b.terms, new(betTerms))
	}
	for i, p := range batch {
		key, item := p.call.Request.key(), b.items[i]
		*item = v1.Item{Market: key.Market, Account: key.Account, RequestId: key.RequestID, Kind: key.Kind, Tag: p.tag}
		b.terms[i].fill(item, p.call.Request)
	}
	b.message.Items = b.items[:len(batch)]
	b.message.WantsCredits = true
	return &b.message
}

// fill gives an item all of a request but its key.
func (t *betTerms) fill(item *v1.Item, request Request) {
	switch r := request.(type) {
	case Bet:
		t.bet = v1.Bet{Selection: r.Selection, Side: r.Side, Price: r.Price, Stake: r.Stake}
		item.Bet, item.Ref, item.MarketVersion = &t.bet, r.Ref, r.MarketVersion
		if !r.NotAfter.IsZero() {
			item.NotAfter = timestamp(&t.notAfter, r.NotAfter)
		}
	case Cancel:
		item.BetRequestId = r.BetRequestID
	case Release:
		item.BetRequestId, item.Cause, item.WholeMarket = r.BetRequestID, r.Cause, r.WholeMarket
		if !r.All {
			t.amount, item.Amount = r.Amount, &t.amount
		}
	case Payout:
		t.amount, item.Amount = r.Amount, &t.amount
	case Reversal:
		item.PayoutRequestId = r.PayoutRequestID
	case Deposit:
		t.amount, item.Amount, item.EntryKind = r.Amount, &t.amount, v1.EntryKind_ENTRY_KIND_DEPOSIT
	case Withdrawal:
		t.amount, item.Amount, item.EntryKind = r.Amount, &t.amount, v1.EntryKind_ENTRY_KIND_WITHDRAWAL
	case LimitChange:
		item.EntryKind, item.LimitKind, item.LimitPeriod = v1.EntryKind_ENTRY_KIND_LIMIT_CHANGE, r.Kind, r.Period
		if !r.Lift || r.Amount != 0 {
			t.amount, item.Amount = r.Amount, &t.amount
		}
	case Resolve:
		item.Resolve = true
	}
}

func (*betBatches) decode(message *v1.PlaceBetsResponse) iter.Seq2[uint64, Result] {
	return results(message.Answers, func(a *v1.Answer) Result {
		if a.Entry != nil {
			return Result{Entry: EntryReceipt{a.Entry, a.DurableIn}}
		}
		return recordResult(a.Record, a.DurableIn)
	})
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
		*b.items[i] = v1.ReadItem{Market: r.Market, After: r.After, Limit: r.Limit, Consistency: consistency(r.Local), AllKinds: r.AllKinds, Tag: p.tag}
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

// accountBatches is the messages of ReadAccounts.
type accountBatches struct {
	items   []*v1.ReadAccountItem // Reused from one message to the next.
	message v1.ReadAccountsRequest
}

func (b *accountBatches) encode(batch []taggedAttempt) *v1.ReadAccountsRequest {
	for len(b.items) < len(batch) {
		b.items = append(b.items, new(v1.ReadAccountItem))
	}
	for i, p := range batch {
		r := p.call.Request.(AccountRead)
		*b.items[i] = v1.ReadAccountItem{
			Account: r.Account, After: r.After, Limit: r.Limit, Consistency: consistency(r.Local), Tag: p.tag,
			NewestFirst: r.NewestFirst, Since: timestampIfAny(r.Since), Before: timestampIfAny(r.Before),
		}
	}
	b.message.Items = b.items[:len(batch)]
	return &b.message
}

func (*accountBatches) decode(message *v1.ReadAccountsResponse) iter.Seq2[uint64, Result] {
	return results(message.Answers, func(a *v1.ReadAccountAnswer) Result {
		if a.Reading == nil {
			return Result{Err: errEmptyAnswer}
		}
		return Result{Account: a.Reading}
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

func timestamp(into *timestamppb.Timestamp, t time.Time) *timestamppb.Timestamp {
	*into = timestamppb.Timestamp{Seconds: t.Unix(), Nanos: int32(t.Nanosecond())}
	return into
}

func timestampIfAny(t time.Time) *timestamppb.Timestamp {
	if t.IsZero() {
		return nil
	}
	return timestamppb.New(t)
}
