package client

import (
	"errors"
	"iter"

	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// batches is all that differs between one kind of stream and another.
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
	return results(message.Answers, func(a *v1.Answer) Result { return Result{Receipt: Receipt{a.Record, a.DurableIn}} })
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
		*b.items[i] = v1.ReadItem{Market: r.Market, After: r.After, Limit: r.Limit, Consistency: consistencyOf(r.Local), Tag: p.tag}
	}
	b.message.Items = b.items[:len(batch)]
	return &b.message
}

func (*readBatches) decode(message *v1.ReadMarketsResponse) iter.Seq2[uint64, Result] {
	return results(message.Answers, func(a *v1.ReadAnswer) Result { return Result{Reading: a.Reading} })
}

// moneyBatches is the messages of WriteStream.
type moneyBatches struct{}

func (moneyBatches) encode(batch []taggedAttempt) *v1.WriteStreamRequest {
	writes := make([]*v1.Write, len(batch))
	for i, p := range batch {
		writes[i] = encodeWrite(p.call.Request)
		writes[i].Tag = p.tag
	}
	return &v1.WriteStreamRequest{Writes: writes}
}

func encodeWrite(request Request) *v1.Write {
	key, w := request.key(), new(v1.Write)
	switch r := request.(type) {
	case Deposit:
		w.Request = &v1.Write_Deposit{Deposit: &v1.DepositRequest{Account: key.Account, RequestId: key.RequestID, Amount: r.Amount}}
	case Withdrawal:
		w.Request = &v1.Write_Withdraw{Withdraw: &v1.WithdrawRequest{Account: key.Account, RequestId: key.RequestID, Amount: r.Amount}}
	case Payout:
		w.Request = &v1.Write_PayOut{PayOut: &v1.PayOutRequest{Market: key.Market, Account: key.Account, RequestId: key.RequestID, Amount: r.Amount}}
	case Resolve:
		if key.Kind == EntryKey {
			w.Request = &v1.Write_ResolveEntry{ResolveEntry: &v1.ResolveEntryRequest{Account: key.Account, RequestId: key.RequestID}}
		} else {
			w.Request = &v1.Write_ResolvePayout{ResolvePayout: &v1.ResolvePayoutRequest{Market: key.Market, Account: key.Account, RequestId: key.RequestID}}
		}
	}
	return w
}

func (moneyBatches) decode(message *v1.WriteStreamResponse) iter.Seq2[uint64, Result] {
	return results(message.Answers, func(a *v1.WriteAnswer) Result {
		if a.Entry != nil {
			return Result{Entry: EntryReceipt{a.Entry, a.DurableIn}}
		}
		return Result{Receipt: Receipt{a.Record, a.DurableIn}}
	})
}

// accountBatches is the messages of ReadAccounts.
type accountBatches struct{}

func (accountBatches) encode(batch []taggedAttempt) *v1.ReadAccountsRequest {
	items := make([]*v1.ReadAccountItem, len(batch))
	for i, p := range batch {
		r := p.call.Request.(AccountRead)
		items[i] = &v1.ReadAccountItem{Account: r.Account, After: r.After, Limit: r.Limit, Consistency: consistencyOf(r.Local), Tag: p.tag}
	}
	return &v1.ReadAccountsRequest{Items: items}
}

func (accountBatches) decode(message *v1.ReadAccountsResponse) iter.Seq2[uint64, Result] {
	return results(message.Answers, func(a *v1.ReadAccountAnswer) Result { return Result{Account: a.Reading} })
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
			} else if r = success(a); r.empty() {
				r = Result{Err: errEmptyAnswer}
			}
			if !yield(a.GetTag(), r) {
				return
			}
		}
	}
}

var errEmptyAnswer = &undecided{cause: errors.New("the answer has neither a result nor an error")}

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
