package load

import (
	"errors"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// request is a row on its way. In the SDK it observes its own call, and turns what
// it sees into entries of the history.
type request struct {
	row
	sender  *sender
	change  *change      // Only on a change of status.
	sent    atomic.Int64 // By the history's clock. Zero until the first attempt.
	entered atomic.Bool  // It has its entry, so any further answer is an echo.
}

// Sent implements client.Observer.
func (r *request) Sent() { r.sent.Store(int64(r.sender.history.Now())) }

// Answered implements client.Observer.
func (r *request) Answered(result client.Result) {
	e := r.entry(result)
	e.Echo = r.entered.Swap(true)
	r.sender.ended(&e, r)
}

// done makes the entry of a request that got no answer to observe.
func (r *request) done(result client.Result) {
	if !r.entered.Swap(true) {
		e := r.entry(result)
		r.sender.ended(&e, r)
	}
}

func (r *request) entry(result client.Result) history.Entry {
	e := history.Entry{
		Op: r.op, Key: r.Key, Bet: r.bet, Details: r.details, MarketVersion: r.marketVersion(), Row: r.number, Via: r.via, Retry: r.retry,
		Due: r.due, Sent: time.Duration(r.sent.Load()), Answered: r.sender.history.Now(),
		Result: resultOf(result.Err), From: history.SiteOf(result.Region), NotAfter: r.deadlineInMicros(r.sender.history),
	}
	if e.Sent == 0 {
		e.Sent = e.Answered // It never found a node, so it was in doubt for no time.
	}
	switch {
	case e.Result == history.Unanswered:
		e.Shed = r.sender.noResend && time.Now().Before(r.sender.deadline)
	case e.Result == history.OK:
		e.Take(result)
	}
	return e
}

// marketVersion returns the version that a bet or a change of status names, or zero.
func (r *request) marketVersion() uint64 { return max(r.version, r.change.version()) }

// deadline returns a bet's notAfter, or the zero time if it has none.
func (r *row) deadline(h *history.History) time.Time {
	if r.notAfter == 0 {
		return time.Time{}
	}
	return time.UnixMicro(r.deadlineInMicros(h))
}

// deadlineInMicros counts from 1970, and returns zero for none.
func (r *row) deadlineInMicros(h *history.History) int64 {
	if r.notAfter == 0 {
		return 0
	}
	return h.Start().Add(r.notAfter).UnixMicro()
}

func resultOf(err error) history.Result {
	switch {
	case err == nil:
		return history.OK
	case errors.Is(err, client.ErrConflict):
		return history.AlreadyExists
	case errors.Is(err, client.ErrNotFound):
		return history.NotFound
	case errors.Is(err, client.ErrInvalid), errors.Is(err, client.ErrDenied):
		return history.Refused
	}
	return history.Unanswered
}

var statuses = [...]client.MarketStatus{history.Suspend: client.Suspended, history.Reopen: client.Open, history.Close: client.Closed}

// request takes the version that the request names, and a bet's deadline.
func (r *row) request(marketVersion uint64, notAfter time.Time) client.Request {
	if r.Book().Statement {
		return r.accountRequest(marketVersion)
	}
	switch r.op {
	case history.Place:
		return client.Bet{
			Market: r.Market, Account: r.Account, RequestID: r.RequestID,
			Selection: r.bet.Selection, Side: client.Side(r.bet.Side), Price: r.bet.Price, Stake: r.bet.Stake,
			MarketVersion: marketVersion, NotAfter: notAfter,
		}
	case history.Cancel, history.Release, history.PayOut, history.Reverse:
		return r.requestAfterwards()
	case history.Resolve:
		return client.Resolve{Market: r.Market, Account: r.Account, RequestID: r.RequestID, Kind: client.Kind(r.Kind)}
	case history.ReadOwner, history.ReadLocal:
		return client.Read{Market: r.Market, Limit: uint32(r.limit), AllKinds: true, Local: r.op == history.ReadLocal}
	}
	return client.StatusChange{Market: r.Market, RequestID: r.RequestID, Status: statuses[r.op], MarketVersion: marketVersion}
}
