package load

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/lean"
)

// sender sends one part of a load through a client of its own, so that senders
// share nothing but the history.
type sender struct {
	// It has one of these two.
	sdk        *client.Client
	lean       *lean.Sender
	makesCalls bool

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

func newSender(l lane, part, parts int) *sender {
	return &sender{rows: l.rows, beside: l.beside, part: part, parts: parts, meter: meter{tally: newTally()}, changes: newChanges(), creations: map[string]*creation{}}
}

// connected is what the SDK's client and a lean sender have in common.
type connected interface {
	Warm(context.Context) error
	Close()
}

func (s *sender) client() connected {
	if s.lean != nil {
		return s.lean
	}
	return s.sdk
}

// run returns when every request that it sent has its entry.
func (s *sender) run(ctx context.Context, storm Storm) {
	defer context.AfterFunc(ctx, s.client().Close)()
	if s.lean != nil {
		s.lean.Begin(s.history.Start(), s.deadline)
	}
	var bets *recentBets
	var storming sync.WaitGroup
	if storm.Rate > 0 && !s.beside {
		bets = newRecentBets()
		storming.Go(func() { s.storm(ctx, storm, bets) })
	}
	s.sendRows(ctx, storm, bets)
	storming.Wait()
	s.open.Wait()
}

// sendRows adds to bets, unless that is nil, those which the storm may repeat.
func (s *sender) sendRows(ctx context.Context, storm Storm, bets *recentBets) {
	s.pace.history = s.history
	if s.lean != nil { // So one goroutine does all of the sender's work, and nothing passes between cores.
		s.pace.turn = s.lean.Turn
		defer s.lean.TakeOver()()
	}
	for row := range s.rows(s.part, s.parts) {
		if !s.pace.await(ctx, row.due) {
			break
		}
		if row.afterTheRest {
			s.pace.blocked.Store(true)
			s.open.Wait()
		}
		switch repeatable := bets != nil && row.op == history.Place && row.due < storm.end(); {
		case row.creates:
			s.create(ctx, row.Market)
		case repeatable:
			bets.add(s.send(row))
		case s.lean != nil && !row.op.Changes(): // Nothing waits for its answer, so it needs no request.
			s.begin()
			s.sendLean(&row, row.version, nil, s.pace.now)
		default:
			s.send(row)
		}
	}
}

func (s *sender) begin() {
	s.open.Add(1)
	s.meter.begin()
}

// send blocks only while the client has all the requests in flight that it may.
func (s *sender) send(row row) *request {
	r := &request{row: row, sender: s}
	s.begin()
	if row.op.Changes() {
		s.changes.send(r, s.creations[r.Market].before(s.dispatch))
	} else {
		s.dispatch(r)
	}
	return r
}

func (s *sender) dispatch(r *request) {
	if s.lean != nil {
		s.sendLean(&r.row, r.marketVersion(), r, s.history.Now())
		return
	}
	call := client.Call{Request: r.request(r.marketVersion(), r.deadline(s.history)), Via: regionNames[r.via], Deadline: s.deadline, Done: r.done, Observer: r}
	err := s.sdk.Send(call)
	for errors.Is(err, client.ErrBusy) {
		s.pace.blocked.Store(true)
		time.Sleep(time.Millisecond)
		err = s.sdk.Send(call)
	}
	if err != nil {
		r.done(client.Result{Err: err})
	}
}

// sendLean takes the row's request as its note, if it has one.
func (s *sender) sendLean(r *row, marketVersion uint64, note any, now time.Duration) {
	request := lean.Request{
		Op: r.op, Key: r.Key, Bet: r.bet, Details: r.details, MarketVersion: marketVersion, NotAfter: r.deadlineInMicros(s.history),
		Row: r.number, Via: r.via, Retry: r.retry, Due: r.due, Note: note,
	}
	if s.makesCalls && r.op != history.Place {
		request.Call = r.request(marketVersion, r.deadline(s.history))
	}
	for !s.lean.Send(&request, now) {
		s.pace.blocked.Store(true)
		time.Sleep(lean.TurnEvery)
		s.lean.Turn()
		now = s.history.Now()
	}
}

// ended takes an entry. Its note is the row's request, if that has one.
func (s *sender) ended(e *history.Entry, note any) {
	s.history.Add(e)
	if e.Echo {
		return
	}
	if r, ok := note.(*request); ok {
		if r.entered.Store(true); r.change != nil {
			r.change.answered <- e.Record.Version
		}
	}
	s.meter.end(e)
	s.open.Done()
}

var regionNames = [...]string{history.North: "north", history.South: "south"}
