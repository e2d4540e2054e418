package load

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// sender sends one part of a load through a client of its own, so that senders
// share nothing but the history.
type sender struct {
	client      caller
	rows        schedule
	part, parts int
	beside      bool // As its lane.
	pace        pacer
	meter       meter
	changes     changes
	creations   map[string]*creation // By market. Only the goroutine that sends the rows uses it.
	open        sync.WaitGroup       // The requests that have no entry yet.

	history  *history.History
	deadline time.Time
	noResend bool
}

// caller is the SDK's client, or a stock one.
type caller interface {
	Warm(context.Context) error
	Send(client.Call) error
	Close()
}

func newSender(c caller, rows schedule, part, parts int) *sender {
	return &sender{client: c, rows: rows, part: part, parts: parts, meter: meter{tally: newTally()}, changes: newChanges(), creations: map[string]*creation{}}
}

// run returns when every request that it sent has its entry.
func (s *sender) run(ctx context.Context, storm Storm) {
	defer context.AfterFunc(ctx, s.client.Close)()
	var bets *recentBets
	var storming sync.WaitGroup
	if storm.Rate > 0 && !s.beside {
		bets = newRecentBets()
		storming.Go(func() { s.storm(ctx, storm, bets) })
	}
	s.pace.history = s.history
	for row := range s.rows(s.part, s.parts) {
		if !s.pace.await(ctx, row.due) {
			break
		}
		if row.creates {
			s.create(ctx, row.Market)
			continue
		}
		r := s.send(row)
		if bets != nil && row.op == history.Place && row.due < storm.end() {
			bets.add(r)
		}
	}
	storming.Wait()
	s.open.Wait()
}

// send blocks only while the client has all the requests in flight that it may.
func (s *sender) send(row row) *request {
	r := &request{row: row, sender: s}
	s.open.Add(1)
	s.meter.begin()
	if row.op.Changes() {
		s.changes.send(r, s.creations[r.Market].before(s.dispatch))
	} else {
		s.dispatch(r)
	}
	return r
}

func (s *sender) dispatch(r *request) {
	call := client.Call{Request: r.request(r.marketVersion(), r.deadline()), Via: regionNames[r.via], Deadline: s.deadline, Done: r.done, Observer: r}
	err := s.client.Send(call)
	for errors.Is(err, client.ErrBusy) {
		s.pace.blocked.Store(true)
		time.Sleep(time.Millisecond)
		err = s.client.Send(call)
	}
	if err != nil {
		r.done(client.Result{Err: err})
	}
}

var regionNames = [...]string{history.North: "north", history.South: "south"}
