package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"slices"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/shard"
)

const (
	// itemsPerSubmit keeps a long batch from holding the outbox's lock for long.
	itemsPerSubmit = 1024
	// answersPerMessage keeps a message under the 4 MiB that gRPC clients accept
	// by default, even if every answer is the longest error.
	answersPerMessage = 4096
)

// stream serves one PlaceBets call with two goroutines. The receiver decodes and
// submits items. The backend drops answers in the outbox. The sender takes all that
// are there whenever it is free, so batches grow with load and no timer delays them.
type stream struct {
	*Server
	conn   *connect.BidiStream[pb.PlaceBetsRequest, pb.PlaceBetsResponse]
	outbox *outbox

	// The receiver's scratch space.
	calls []shard.Call

	// The sender's.
	controller *http.ResponseController
	messages   []answerMessage
	response   pb.PlaceBetsResponse
}

type answerMessage struct {
	answer pb.Answer
	record recordMessage
}

func (s betService) PlaceBets(ctx context.Context, conn *connect.BidiStream[pb.PlaceBetsRequest, pb.PlaceBetsResponse]) error {
	if !s.admission.streams.take(1, s.limits.streams) {
		return tooManyStreams.err()
	}
	defer s.admission.streams.release()

	st := &stream{
		Server:     s.Server,
		conn:       conn,
		outbox:     newOutbox(&s.limits, &s.admission.calls),
		controller: ctx.Value(controllerKey{}).(*http.ResponseController),
	}
	// The handler must be the sender, since nothing may be written after it
	// returns. Its return closes the request's body, which ends the receiver.
	defer st.outbox.abandon()
	go func() { st.outbox.seal(st.receive()) }()
	return st.send(ctx)
}

// receive submits items until there are no more. It returns nil if the client
// closed its side.
func (s *stream) receive() error {
	for s.outbox.awaitRoom() {
		batch, err := s.conn.Receive()
		switch {
		case errors.Is(err, io.EOF) && connect.CodeOf(err) != connect.CodeInvalidArgument:
			return nil
		case connect.CodeOf(err) == connect.CodeResourceExhausted:
			return invalid(errTooLarge(maxBatchBytes))
		case err != nil:
			return err
		case len(batch.Items) > maxBatch:
			return invalid(errBatchTooLong)
		}
		for items := range slices.Chunk(batch.Items, itemsPerSubmit) {
			s.submitItems(items)
		}
	}
	return nil
}

func (s *stream) submitItems(items []*pb.Item) {
	calls := slices.Grow(s.calls[:0], len(items))
	for _, item := range items {
		call := shard.Call{Ticket: shard.Ticket{Tag: item.Tag}}
		if err := decodeItem(&call.Request, item); err != nil {
			s.outbox.refuse(&call, malformed(err))
			continue
		}
		calls = append(calls, call)
	}
	if admitted := s.outbox.admit(calls); len(admitted) > 0 {
		s.backend.Submit(admitted)
	}
	s.calls = calls
}

// send delivers answers until the last one, and returns how the stream ended.
func (s *stream) send(ctx context.Context) error {
	// Headers go at once, so that a client knows that its stream was taken.
	if err := s.conn.Send(nil); err != nil {
		return err
	}
	var replies []reply
	for stopping := s.stopping; ; {
		select {
		case <-s.outbox.changed:
		case <-stopping:
			stopping = nil
			s.outbox.seal(shuttingDown.err())
		case <-ctx.Done():
			return ctx.Err()
		}
		var last bool
		replies, last = s.outbox.take(replies)
		for part := range slices.Chunk(replies, answersPerMessage) {
			s.metrics.observeReplies(part)
			if err := s.write(s.encode(part)); err != nil {
				return err
			}
		}
		if last {
			return s.outbox.ending()
		}
	}
}

// encode returns a message that is good until the next call.
func (s *stream) encode(replies []reply) *pb.PlaceBetsResponse {
	if len(s.messages) < len(replies) {
		s.messages = make([]answerMessage, min(2*len(replies), answersPerMessage))
	}
	s.response.Answers = s.response.Answers[:0]
	for i := range replies {
		r, m := &replies[i], &s.messages[i]
		if r.failed() {
			m.answer = pb.Answer{Tag: r.tag, Error: r.itemError(r.record.Key)}
		} else {
			m.answer = pb.Answer{Tag: r.tag, Record: m.record.encode(&r.record), DurableIn: siteNames[r.durableIn]}
		}
		s.response.Answers = append(s.response.Answers, &m.answer)
	}
	return &s.response
}

// write sends one message, and cuts off a client that will not read it. Setting a
// deadline for every write would cost two trips to the connection's goroutine.
func (s *stream) write(message *pb.PlaceBetsResponse) error {
	cut := make(chan struct{})
	watchdog := time.AfterFunc(s.limits.stall, func() {
		defer close(cut)
		s.log.Warn("cutting off a stream whose client stopped reading", "client", s.conn.Peer().Addr)
		_ = s.controller.SetWriteDeadline(time.Unix(0, 0)) // Over HTTP/2 this cannot fail.
	})
	err := s.conn.Send(message)
	if !watchdog.Stop() {
		<-cut // The controller must not be used after the handler returns.
	}
	return err
}
