package gateway

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/transport/h2"
)

// directCall serves one of singles over HTTP/2, with no goroutine and without Connect.
// The connection's reader decodes and submits it, and its writer encodes the answer.
//
// It only ever says yes. Whatever is wrong or unusual about a request, its token or its message, the
// call declines, and serveHTTP judges the request from its start. And it says yes by the functions that
// serveHTTP uses: authorize, the codecs, the table of singles and prepare. FuzzDirectCalls compares the two.
type directCall struct {
	exchange exchange // It has no request and no ResponseWriter, and only pays.
	*offer
	reply h2.Reply

	request   schema.Request
	submitted time.Time
	waiter    waiter
	answer    [1]call.Answer
	deadline  *time.Timer // Nil unless the client gave a time-out.

	settled   atomic.Bool // The node has answered, or time has run out.
	failure   failure     // Set by whichever came first.
	uncounted atomic.Bool // It has been submitted, and is not yet in the metrics.

	// lastUses counts which of the node, Respond and End are done with the call. See used.
	lastUses atomic.Int32
}

// directCalls spares most calls a kilobyte of fresh memory, which is never in the processor's cache.
var directCalls = sync.Pool{New: func() any { return new(directCall) }}

// used is the last thing that each user of a call does with it. Only a call that all three have finished with is used again.
// Any other, such as one whose client has gone or whose timer has fired, may yet be touched, and is left to the collector.
func (d *directCall) used() {
	if d.lastUses.Add(1) == 3 {
		*d = directCall{}
		directCalls.Put(d)
	}
}

// maxDirectRecords keeps a long page from holding up the bets on its connection while it is encoded.
const maxDirectRecords = 32

// Offer implements h2.Session.
func (s session) Offer(head *h2.Head, reply h2.Reply) h2.Call {
	o := s.server.offerOf(head)
	if o == nil {
		return nil
	}
	a, d := o.account, directCalls.Get().(*directCall)
	d.offer, d.reply = o, reply
	d.exchange = exchange{server: s.server, conn: s.conn, token: o.token, account: a, payer: &a.memory, refs: 1, arrived: time.Now(), traceparent: o.plain.traceparent, patience: o.plain.patience}
	if a.barred() || !d.exchange.take(o.plain.cost(), forRequests) {
		return nil
	}
	s.beginRequest(a)
	return d
}

// Start implements h2.Call.
func (d *directCall) Start(body []byte) bool {
	if !d.method.read(&d.request, d.plain.format, body) || d.request.Limit > maxDirectRecords {
		return false
	}
	d.waiter = waiter{exchange: &d.exchange, answers: d.answer[:], done: d.answered}
	calls, refusal := d.waiter.prepare(d.exchange.conn.scratch[:0], d.request)
	if refusal == wrongToken {
		return false
	}
	d.submitted = time.Now()
	d.uncounted.Store(true)
	if d.plain.timeout > 0 {
		d.deadline = time.AfterFunc(d.plain.timeout, d.expire)
	}
	d.exchange.ref() // For a second request, if the client has gone by then.
	d.exchange.server.usage.singles.Add(1)
	d.submit(calls, refusal)
	return true
}

func (d *directCall) submit(calls []call.Call, refusal failure) {
	if refusal.failed() {
		d.finish(refusal)
	} else {
		d.exchange.server.backend.Submit(calls)
	}
}

// answered runs on the node's own goroutine.
func (d *directCall) answered() {
	if f := failureOf(&d.answer[0]); needsOwner(&d.request, f.code) {
		go d.askOwner() // Submit may block.
	} else {
		d.finish(f)
	}
}

func (d *directCall) askOwner() {
	d.request.Local = false
	d.submit(d.waiter.prepare(nil, d.request))
}

func (d *directCall) finish(f failure) {
	noTimerFired := d.deadline == nil || d.deadline.Stop()
	d.exchange.server.usage.singles.Add(-1)
	d.exchange.unref()
	if d.settle(f); noTimerFired {
		d.used()
	}
}

var timedOut = failure{code: connect.CodeDeadlineExceeded, detail: context.DeadlineExceeded.Error()}

func (d *directCall) expire() { d.settle(timedOut) }

func (d *directCall) settle(f failure) {
	if d.settled.CompareAndSwap(false, true) {
		d.failure = f
		d.reply.Ready()
	}
}

// Respond implements h2.Call.
func (d *directCall) Respond(r *h2.Response) {
	defer d.used()
	if d.failure.retryAfter != 0 {
		d.count(d.plain.format.writeRefusal(r, d.exchange.server.errors, d.failure))
		return
	}
	err := d.failure.err()
	if d.failure == timedOut {
		d.count(context.DeadlineExceeded)
	} else {
		d.count(err)
	}
	if err == nil {
		d.exchange.server.metrics.countRejections(d.method.op, d.answer[0].Record.Reason(), 1)
		err = d.writeAnswer(r)
	}
	if err != nil {
		d.plain.format.writeError(r, d.exchange.server.errors, err)
	}
}

func (d *directCall) writeAnswer(r *h2.Response) error {
	if d.method.op != schema.Place {
		return d.plain.format.write(r, d.method.encode(&d.answer[0]))
	}
	scratch := placedBets.Get().(*placedBet)
	defer placedBets.Put(scratch)
	return d.plain.format.write(r, scratch.encode(&d.answer[0]))
}

// End implements h2.Call.
func (d *directCall) End(why error) {
	if why == os.ErrDeadlineExceeded {
		d.exchange.server.metrics.cutOff.Inc()
	}
	d.count(context.Canceled)
	d.exchange.finish()
	d.used()
}

func (d *directCall) count(err error) {
	if d.uncounted.CompareAndSwap(true, false) {
		d.exchange.server.metrics.observeCall(d.method.op, d.submitted, &err)
		d.exchange.traceCall(&d.request, d.submitted, d.givenAnswer(), err)
	}
}

// givenAnswer returns nil while the node may yet write the answer, as after a time-out or a hang-up.
func (d *directCall) givenAnswer() *call.Answer {
	if d.waiter.left.Load() > 0 {
		return nil
	}
	return &d.answer[0]
}
