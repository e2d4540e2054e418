package service

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/lease"
)

func TestALateCallThatWasFreedDoesNotExpireToo(t *testing.T) {
	var w waiting
	var now lease.Instant
	answers := 0
	answer := func(call.Ticket) { answers++ }
	w.add(queuedOf(call.Call{Request: bet("a"), Progress: call.Progress{Deadline: now.Add(time.Millisecond)}}, now), now, 1)
	w.sweep(now.Add(1), answer)
	if w.expire(now.Add(time.Second), answer); answers != 1 || w.open != 0 {
		t.Errorf("it got %d answers, and %d calls are open", answers, w.open)
	}
}
