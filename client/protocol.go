package client

import (
	"errors"
	"fmt"
	"sync/atomic"
)

// fieldsSince is the protocol that added the fields of usesNewFields.
const fieldsSince = 14

// errNotSent ends a call that the gate has refused. Such a write is not in doubt.
var errNotSent = errors.New("nothing was sent")

// usesNewFields reports whether a node of protocol 13 would ignore part of a request, and so answer another.
// Later nodes refuse a field that they do not know, so this list never grows.
func usesNewFields(request Request) bool {
	switch r := request.(type) {
	case AccountChange:
		return !r.Until.IsZero()
	case AccountRead:
		return r.NewestFirst || !r.Since.IsZero() || !r.Before.IsZero()
	case remainingQuery:
		return true
	}
	return false
}

// protocolGate holds such requests back until a node has said that no older one is left. The protocol
// never falls, so it asks only until it has heard that. All the calls that wait share one question.
type protocolGate struct {
	asking atomic.Bool
	latest atomic.Pointer[protocolVerdict]
}

type protocolVerdict struct {
	at  instant
	err error // Nil if the protocol is in force.
}

// admits takes the instant at which a call began. With false and no error, the call must ask again later.
func (g *protocolGate) admits(c *Client, began instant) (bool, error) {
	switch v := g.latest.Load(); {
	case v != nil && v.err == nil:
		return true, nil
	case v != nil && v.at > began:
		return false, fmt.Errorf("%w: %w", errNotSent, v.err)
	}
	if g.asking.CompareAndSwap(false, true) {
		first, _ := parseRegion(c.options.Region)
		g.ask(c, first, first.other())
	}
	return false, nil
}

// ask goes on to the next region if a node says no, since one that is cut off may be behind.
func (g *protocolGate) ask(c *Client, via ...region) {
	learn := func(r Result) {
		if inForce := r.status.GetProtocol().GetInForce(); r.Err == nil && inForce < fieldsSince {
			if len(via) > 1 {
				g.ask(c, via[1:]...)
				return
			}
			r.Err = fmt.Errorf("%w: the request needs protocol %d, and %d is in force: upgrade every node first", ErrInvalid, fieldsSince, inForce)
		}
		g.latest.Store(&protocolVerdict{c.timers.now(), r.Err})
		g.asking.Store(false)
	}
	if c.Send(Call{Request: statusQuery{forGate: true}, Via: via[0].String(), Done: learn}) != nil {
		g.asking.Store(false) // The client is busy, or closed.
	}
}
