package client

import (
	"testing"
	"time"
)

func TestAnAlarmKnowsTheTimeThatThoseBeforeItTook(t *testing.T) {
	c := &Client{timers: newTimers()}
	expiring := func(at instant, done func(Result)) alarm {
		call := Call{Request: Read{Market: "north.final"}, Done: done}
		return alarm{&pendingCall{Call: call, client: c, cause: ErrBusy, timerAt: at, deadline: at}, at}
	}
	slow := expiring(0, func(Result) { c.timers.began = c.timers.began.Add(-time.Hour) })
	next := expiring(instant(time.Hour), func(Result) {})
	c.timers.ring([]alarm{slow, next})
	if !next.call.finished.Load() {
		t.Error("an hour passed during the first alarm, and the second did not notice")
	}
}

func TestAWokenBetDoesNotWaitForTheAlarmsOfABacklog(t *testing.T) {
	c := &Client{timers: newTimers()}
	expired := func(done func(Result)) *pendingCall {
		return &pendingCall{Call: Call{Request: Read{Market: "north.final"}, Done: done}, client: c, cause: ErrBusy}
	}
	rung, rungBefore := 0, -1
	woken := expired(func(Result) { rungBefore = rung })
	woken.ticket = (&seat{window: new(window)}).queue(woken)
	backlog := make([]alarm, 10_000)
	for i := range backlog {
		backlog[i].call = expired(func(Result) {
			if rung++; rung == 1 {
				c.timers.wake(woken)
			}
		})
	}
	if c.timers.ring(backlog); rungBefore < 0 || rungBefore > 100 {
		t.Errorf("the bet that was woken during the first alarm ran after %d of them", rungBefore)
	}
}
