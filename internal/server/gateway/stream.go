package gateway

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-odds/homeward/internal/core/shard"
)

const (
	// weightPerSubmit keeps a long batch from holding the outbox's lock for long,
	// and from running far ahead of a client that does not read.
	weightPerSubmit = 1024
	// weightPerMessage keeps a message under the 4 MiB that gRPC clients accept
	// by default, even if every answer is the longest error.
	weightPerMessage = 4096
)

// stream serves one streaming call with two goroutines. The receiver decodes and
// submits items. The backend drops answers in the outbox. The sender takes all that
// are there whenever it is free, so batches grow with load.
type stream[Req, Res any] struct {
	*Server
	conn    *connect.BidiStream[Req, Res]
	batches batches[Req, Res]
	outbox  *outbox

	calls      []shard.Call             // The receiver's scratch space.
	controller *http.ResponseController // The sender's.
}

func serveStream[Req, Res any](ctx context.Context, s *Server, conn *connect.BidiStream[Req, Res], b batches[Req, Res]) error {
	if !s.admission.streams.take(1, s.limits.streams) {
		return tooManyStreams.err()
	}
	defer s.admission.streams.release(1)

	st := &stream[Req, Res]{
		Server:     s,
		conn:       conn,
		batches:    b,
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
func (s *stream[Req, Res]) receive() error {
	for s.outbox.awaitRoom() {
		batch := s.batches.blank()
		switch err := s.conn.Conn().Receive(batch); {
		case errors.Is(err, io.EOF) && connect.CodeOf(err) != connect.CodeInvalidArgument:
			return nil
		case connect.CodeOf(err) == connect.CodeResourceExhausted:
			return invalid(errTooLarge(maxBatchBytes))
		case err != nil:
			return err
		case s.batches.count(batch) > maxBatch:
			return invalid(errBatchTooLong)
		}
		for next := 0; next < s.batches.count(batch); {
			s.outbox.awaitRoom() // If it is sealed meanwhile, the rest are refused.
			next = s.submitSome(batch, next)
		}
	}
	return nil
}

// submitSome submits a batch's items from next on, and returns where it stopped.
func (s *stream[Req, Res]) submitSome(batch *Req, next int) int {
	calls, count := s.calls[:0], s.batches.count(batch)
	for weight := int64(0); next < count && weight < weightPerSubmit; next++ {
		calls = append(calls, shard.Call{})
		call := &calls[len(calls)-1]
		if err := s.batches.decode(call, batch, next); err != nil {
			s.outbox.refuse(call, malformed(err))
			calls = calls[:len(calls)-1]
			continue
		}
		weight += weightOf(&call.Request)
	}
	if admitted := s.outbox.admit(calls); len(admitted) > 0 {
		s.backend.Submit(admitted)
	}
	s.calls = calls
	return next
}

// send delivers answers until the last one, and returns how the stream ended.
func (s *stream[Req, Res]) send(ctx context.Context) error {
	// Headers go at once, so that a client knows that its stream was taken.
	if err := s.conn.Send(nil); err != nil {
		return err
	}
	var replies []reply
	for stopping := s.stopping.Done(); ; {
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
		for rest := replies; len(rest) > 0; {
			part := fillMessage(rest)
			rest = rest[len(part):]
			s.metrics.observeReplies(part)
			if err := s.write(s.batches.encode(part)); err != nil {
				return err
			}
		}
		if last {
			return s.outbox.ending()
		}
		if len(replies) < weightPerSubmit {
			time.Sleep(answerGap(s.admission.calls.used.Load()))
		}
	}
}

// answerGap is how long a stream lets answers gather after a small message. A
// message costs as much CPU as dozens of bets do, so a node with very many calls in
// flight trades a few milliseconds for fuller ones. At the peak it has no need to.
func answerGap(inFlight int64) time.Duration {
	const calm, perCall, longest = 1500, 4 * time.Microsecond, 6 * time.Millisecond
	return min(time.Duration(max(inFlight-calm, 0))*perCall, longest)
}

// fillMessage returns as many of the first replies as fit in one message.
func fillMessage(replies []reply) []reply {
	weight := replies[0].weight()
	for i := 1; i < len(replies); i++ {
		if weight += replies[i].weight(); weight > weightPerMessage {
			return replies[:i]
		}
	}
	return replies
}

// write sends one message, and cuts off a client that will not read it. Setting a
// deadline for every write would cost two trips to the connection's goroutine.
func (s *stream[Req, Res]) write(message *Res) error {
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
