package client

import (
	"context"
	"errors"
	"fmt"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
)

const (
	// maxBatch bounds one stream message.
	maxBatch = 1024
	// A batch is whatever was queued while the one before was being written, so
	// a lone bet leaves at once. But waking a goroutine and writing a message
	// cost more than many bets do, so no three small batches leave within batchGap.
	batchGap = time.Millisecond
)

type betStream = connect.BidiStreamForClient[v1.PlaceBetsRequest, v1.PlaceBetsResponse]

// runStreams opens a stream whenever there is something to send and none is open.
func (s *session) runStreams() {
	for await(s.ctx, s.batched.wake) {
		signal(s.batched.wake) // Pass the token on to the stream's sender.
		err := s.runStream()
		for _, a := range s.batched.settleAll() {
			a.end(Result{Err: err})
		}
		sleep(s.ctx, minBackoff)
	}
}

// runStream returns when the stream has ended, with the error for the attempts
// that it leaves unanswered.
func (s *session) runStream() error {
	ctx, cancel := context.WithCancel(s.ctx)
	stream := s.streams.PlaceBets(ctx)
	sent := make(chan struct{})
	go func() {
		defer close(sent)
		s.sendBatches(ctx, stream)
		_ = stream.CloseRequest() // The receiver learns of any error.
	}()
	answered, err := s.receiveAnswers(stream)
	cancel()
	<-sent
	_ = stream.CloseResponse()

	// A stream that was refused at the door carried nothing. Any other end says
	// nothing about its items, whatever the code.
	if refusal := classify(err); !answered && errors.Is(refusal, ErrDenied) {
		return refusal
	}
	return &undecided{cause: fmt.Errorf("the stream to %s ended: %w", s.url, err)}
}

func (s *session) sendBatches(ctx context.Context, stream *betStream) {
	batch := make([]parcel, 0, maxBatch)
	var message v1.PlaceBetsRequest
	var items []*v1.Item // Reused from one message to the next, as are terms.
	var terms []*v1.Bet
	var last, beforeLast time.Time
	for await(ctx, s.batched.wake) {
		if len(batch) < maxBatch {
			time.Sleep(batchGap - time.Since(beforeLast))
		}
		last, beforeLast = time.Now(), last
		if batch = s.batched.take(batch); len(batch) == 0 {
			continue
		}
		for len(items) < len(batch) {
			items, terms = append(items, new(v1.Item)), append(terms, new(v1.Bet))
		}
		for i, p := range batch {
			fillItem(items[i], terms[i], p)
		}
		message.Items = items[:len(batch)]
		clear(batch)
		if stream.Send(&message) != nil {
			return
		}
	}
}

func fillItem(item *v1.Item, terms *v1.Bet, p parcel) {
	key := p.flight.Request.key()
	*item = v1.Item{Market: key.Market, Account: key.Account, RequestId: key.RequestID, Tag: p.tag}
	bet, ok := p.flight.Request.(Bet)
	if !ok {
		item.Resolve = true
		return
	}
	item.Bet, item.MarketVersion, item.NotAfter = bet.terms(terms), bet.MarketVersion, bet.notAfter()
}

func (b *Bet) terms(into *v1.Bet) *v1.Bet {
	*into = v1.Bet{Selection: b.Selection, Side: b.Side, Price: b.Price, Stake: b.Stake}
	return into
}

func (b *Bet) notAfter() *timestamppb.Timestamp {
	if b.NotAfter.IsZero() {
		return nil
	}
	return timestamppb.New(b.NotAfter)
}

func (s *session) receiveAnswers(stream *betStream) (answered bool, _ error) {
	for {
		message, err := stream.Receive()
		if err != nil {
			return answered, err
		}
		answered = true
		s.heard.Store(true)
		for _, answer := range message.Answers {
			if a, ok := s.batched.settle(answer.Tag); ok {
				a.end(itemResult(answer))
			}
		}
	}
}

func itemResult(answer *v1.Answer) Result {
	if answer.Error != nil {
		return Result{Err: classifyItem(answer.Error)}
	}
	return recordResult(answer.Record, answer.DurableIn)
}

func recordResult(record *Record, durableIn []string) Result {
	if record == nil {
		return Result{Err: &undecided{cause: errors.New("the answer has neither a record nor an error")}}
	}
	return Result{Receipt: Receipt{record, durableIn}}
}

// await takes a token from wake, unless ctx ends first.
func await(ctx context.Context, wake <-chan struct{}) bool {
	select {
	case <-wake:
		return true
	case <-ctx.Done():
		return false
	}
}
