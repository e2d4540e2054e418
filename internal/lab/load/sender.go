package load

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// minWait makes rows that are due close together leave together, in one batch.
// It is the most that a row is held back on purpose, and counts as its latency.
const minWait = 500 * time.Microsecond

// sender sends one part of a load through a client of its own, so that senders
// share nothing but the history.
type sender struct {
	client      caller
	part, parts int
	meter       meter
	changes     changes
	open        sync.WaitGroup // The requests that have no entry yet.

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

func newSender(c caller, part, parts int) *sender {
	return &sender{client: c, part: part, parts: parts, meter: meter{tally: newTally()}, changes: newChanges()}
}

// run returns when every request that it sent has its entry.
func (s *sender) run(ctx context.Context, source Source, storm Storm) {
	defer context.AfterFunc(ctx, s.client.Close)()
	var bets *recentBets
	var storming sync.WaitGroup
	if storm.Rate > 0 {
		bets = newRecentBets()
		storming.Go(func() { s.storm(ctx, storm, bets) })
	}
	pace := pacer{history: s.history}
	for row := range source.rows(s.part, s.parts) {
		if !pace.await(ctx, row.due) {
			break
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
		s.changes.send(r, s.dispatch)
	} else {
		s.dispatch(r)
	}
	return r
}

func (s *sender) dispatch(r *request) {
	call := client.Call{Request: r.request(r.change.version(), r.deadline()), Via: regionNames[r.via], Deadline: s.deadline, Done: r.done, Observer: r}
	err := s.client.Send(call)
	for errors.Is(err, client.ErrBusy) {
		time.Sleep(time.Millisecond)
		err = s.client.Send(call)
	}
	if err != nil {
		r.done(client.Result{Err: err})
	}
}

var regionNames = [...]string{history.North: "north", history.South: "south"}

// pacer waits for rows to come due. It reads the clock only when it has caught up
// with its last reading.
type pacer struct {
	history *history.History
	now     time.Duration
}

// await returns false if ctx has ended.
func (p *pacer) await(ctx context.Context, due time.Duration) bool {
	if due <= p.now {
		return true
	}
	if p.now = p.history.Now(); due > p.now {
		_ = pause.For(ctx, max(due-p.now, minWait))
		p.now = p.history.Now()
	}
	return ctx.Err() == nil
}
