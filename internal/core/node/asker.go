package node

import (
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// asker lets the node be its own client. Nothing in a node may block, so work that takes
// several requests or waits is written as a chain of functions, each of which says what
// to do next. The asker calls them, always from Step.
type asker struct {
	now     lease.Instant
	timers  []timer
	calls   []call.Call // Yet to be routed.
	open    map[uint64]func(*call.Answer)
	lastTag uint64
}

type timer struct {
	at lease.Instant
	do func()
}

// after calls do in the first step that is at least d from now.
func (a *asker) after(d time.Duration, do func()) {
	a.timers = append(a.timers, timer{a.now.Add(d), do})
}

// await calls then once a condition holds, or with false once the time is up.
func (a *asker) await(limit time.Duration, holds func() bool, then func(ok bool)) {
	if ok := holds(); ok || limit <= 0 {
		then(ok)
		return
	}
	deadline := a.now.Add(limit)
	a.after(tickEvery, func() { a.await(deadline.Since(a.now), holds, then) })
}

// ask sends a request, and sends it again while it is undecided, until the deadline.
func (a *asker) ask(req schema.Request, deadline lease.Instant, then func(*call.Answer, error)) {
	if a.open == nil {
		a.open = map[uint64]func(*call.Answer){}
	}
	a.lastTag++
	a.calls = append(a.calls, call.Call{Request: req, Ticket: call.Ticket{Caller: a, Tag: a.lastTag}})
	a.open[a.lastTag] = func(answer *call.Answer) {
		switch {
		case !answer.Code.Undecided():
			then(answer, nil)
		case a.now >= deadline:
			then(nil, fmt.Errorf("the registry cannot be reached: %s", answer.Detail))
		default:
			a.after(answer.RetryAfter, func() { a.ask(req, deadline, then) })
		}
	}
}

// Answer implements call.Caller.
func (a *asker) Answer(tag uint64, answer *call.Answer) {
	then, kept := a.open[tag], *answer
	delete(a.open, tag)
	a.after(0, func() { then(&kept) })
}

func (a *asker) due(t timer) bool { return t.at <= a.now }

func (a *asker) fireTimers() {
	for {
		i := slices.IndexFunc(a.timers, a.due)
		if i < 0 {
			return
		}
		do := a.timers[i].do
		a.timers = slices.Delete(a.timers, i, i+1)
		do()
	}
}

func (a *asker) takeCalls() []call.Call {
	calls := a.calls
	a.calls = nil
	return calls
}

// hasWork reports whether it should not wait for the next tick.
func (a *asker) hasWork() bool { return len(a.calls) > 0 || slices.ContainsFunc(a.timers, a.due) }
