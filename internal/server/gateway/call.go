package gateway

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// waiter collects the answers to the calls of one API request. Each call's tag is
// its index, so answers never contend, and a client that left holds nobody up.
type waiter struct {
	calls   *quota
	answers []shard.Answer
	left    atomic.Int64
	done    chan struct{}
}

// Answer implements shard.Caller.
func (w *waiter) Answer(tag uint64, a *shard.Answer) {
	w.answers[tag] = *a
	w.calls.release(1)
	if w.left.Add(-1) == 0 {
		close(w.done)
	}
}

// submit sends valid requests of one kind to the backend, all or none, and waits
// for their answers.
func (s *Server) submit(ctx context.Context, requests ...ledger.Request) ([]shard.Answer, error) {
	op, n := requests[0].Op, int64(len(requests))
	if !s.admission.calls.take(n, withHeadroom(s.limits.nodeCalls, op)) {
		return nil, nodeFull.err()
	}
	w := &waiter{calls: &s.admission.calls, answers: make([]shard.Answer, n), done: make(chan struct{})}
	w.left.Store(n)
	calls := make([]shard.Call, n)
	for i := range requests {
		calls[i] = shard.Call{Request: requests[i], Ticket: shard.Ticket{Caller: w, Tag: uint64(i)}}
	}
	s.backend.Submit(calls)
	select {
	case <-w.done:
		return w.answers, nil
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// ask submits one request, and returns its answer if that is OK.
func (s *Server) ask(ctx context.Context, r ledger.Request) (*shard.Answer, error) {
	answers, err := s.submit(ctx, r)
	if err != nil {
		return nil, err
	}
	if err := failureOf(&answers[0]).err(); err != nil {
		return nil, err
	}
	return &answers[0], nil
}

// serve is the whole of most API calls: decode one request, ask, and keep count.
func (s *Server) serve(ctx context.Context, op ledger.Op, decode func(*ledger.Request) error) (a *shard.Answer, err error) {
	defer s.metrics.observeCall(op, time.Now(), &err)
	var r ledger.Request
	if err := decode(&r); err != nil {
		return nil, invalid(err)
	}
	return s.ask(ctx, r)
}
