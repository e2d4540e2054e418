package client

import (
	"context"

	"connectrpc.com/connect"
)

// Transport carries attempts to one node as separate calls. Set [Options.Transport]
// to use one in place of the SDK's streams. The Client still routes, hedges and
// retries, and watches the node's health.
type Transport interface {
	// Run sends each attempt and finishes it. It returns once the channel is closed
	// and every attempt is finished. Until it receives them, attempts wait in the Client.
	Run(attempts <-chan Attempt)
	// Capacity returns how many attempts it can always have open at once. The Client
	// delays a hedge to a node that has more than that waiting.
	Capacity() int
	// Warm opens connections ahead of the first attempts. See [Client.Warm].
	Warm(ctx context.Context)
}

// Attempt is one try at a request, for a [Transport] to send.
type Attempt struct {
	session *session
	outbox  *outbox
	tagged  taggedAttempt
}

// Request returns what to send.
func (a Attempt) Request() Request { return a.tagged.call.Request }

// Finish reports the node's answer, and must be called exactly once. It takes a
// Receipt, a Reading or an Err. Only a Connect error that came from the node can
// be final: after any other, the request is sent again.
func (a Attempt) Finish(r Result) {
	if r.Err == nil || connect.IsWireError(r.Err) {
		a.session.heard.Store(true)
	}
	if r.Err != nil {
		r = Result{Err: classify(r.Err)}
	} else if r.Receipt.Record == nil && r.Reading == nil && !isAdministrative(a.Request()) {
		r = Result{Err: errEmptyAnswer}
	}
	a.outbox.remove(a.tagged.tag)
	a.tagged.end(r)
}

// serve hands an outbox's attempts to run, until the session ends.
func (s *session) serve(o *outbox, run func(<-chan Attempt)) {
	attempts := make(chan Attempt)
	defer close(attempts)
	s.client.background.Go(func() { run(attempts) })
	for batch := make([]taggedAttempt, 0, 64); await(s.ctx, o.wake); {
		for _, tagged := range o.take(batch) {
			attempts <- Attempt{s, o, tagged}
		}
	}
}
