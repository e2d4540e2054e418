package gateway

import (
	"fmt"
	"sync"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// maxSlips bounds the slips that wait for the desk, and those that it submits at once.
// A connection that finds the queue full waits its turn.
const maxSlips = 1024

// desk decodes and submits the bets of all express connections, so that their own
// goroutines allocate nothing. While the collector runs, Go makes every goroutine that
// allocates do at least 64 KiB of its work first. With a goroutine for each of
// thousands of connections, that stops them all until the collection is over.
type desk struct {
	mu    sync.Mutex
	users int
	slips chan *slip
}

// slip is one bet on its way through the desk and the backend.
type slip struct {
	body   []byte
	calls  *quota
	done   chan struct{} // Takes a token once the rest is set.
	answer shard.Answer
	failure
}

func (s *Server) newSlip() *slip {
	return &slip{calls: &s.admission.calls, done: make(chan struct{}, 1)}
}

// Answer implements shard.Caller.
func (s *slip) Answer(_ uint64, a *shard.Answer) {
	s.calls.release(1)
	s.answer = *a
	s.end(failureOf(a))
}

func (s *slip) end(f failure) {
	s.failure = f
	s.done <- struct{}{}
}

// joinDesk returns the desk's queue. The desk works until everyone has left.
func (s *Server) joinDesk() (slips chan<- *slip, leave func()) {
	d := &s.desk
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.users++; d.users == 1 {
		d.slips = make(chan *slip, maxSlips)
		go s.runDesk(d.slips)
	}
	return d.slips, func() {
		d.mu.Lock()
		defer d.mu.Unlock()
		if d.users--; d.users == 0 {
			close(d.slips)
		}
	}
}

func (s *Server) runDesk(slips <-chan *slip) {
	var calls []shard.Call
	var bet pb.PlaceBetRequest
	for slip := range slips {
		calls = append(calls, shard.Call{Ticket: shard.Ticket{Caller: slip}})
		if refusal := s.admitSlip(&calls[len(calls)-1].Request, slip, &bet); refusal.failed() {
			calls = calls[:len(calls)-1]
			slip.end(refusal)
		}
		if len(calls) == maxSlips || len(calls) > 0 && len(slips) == 0 {
			s.backend.Submit(calls)
			calls = calls[:0]
		}
	}
}

func (s *Server) admitSlip(r *ledger.Request, slip *slip, scratch *pb.PlaceBetRequest) failure {
	scratch.Reset()
	if err := (jsonCodec{}).Unmarshal(slip.body, scratch); err != nil {
		return malformed(fmt.Errorf("unmarshal message: %w", err)) // In Connect's words.
	}
	if err := decodePlace(r, scratch); err != nil {
		return malformed(err)
	}
	if !s.admission.calls.take(1, s.limits.nodeCalls) {
		return nodeFull
	}
	return failure{}
}
