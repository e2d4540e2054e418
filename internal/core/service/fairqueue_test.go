package service

import (
	"fmt"
	"testing"
)

func TestAFullQueueDropsTheNewestRunsOfTheTokenWithMostCalls(t *testing.T) {
	type run struct {
		name  string // Its first letter is its token.
		calls int
	}
	for name, c := range map[string]struct {
		queued []run // These came in under a higher bound.
		pushed run
		want   string // The runs that are dropped, to keep to 10 calls.
	}{
		"it just fits":                    {[]run{{"a1", 6}}, run{"b1", 4}, "[]"},
		"the pusher has most":             {[]run{{"a1", 3}, {"b1", 4}}, run{"b2", 4}, "[b2]"},
		"the pusher has as many":          {[]run{{"a1", 6}}, run{"b1", 6}, "[b1]"},
		"another has more":                {[]run{{"a1", 4}, {"a2", 4}}, run{"b1", 3}, "[a2]"},
		"calls count, and not runs":       {[]run{{"a1", 1}, {"a2", 1}, {"a3", 1}, {"b1", 6}}, run{"c1", 2}, "[b1]"},
		"one run is not enough":           {[]run{{"a1", 7}, {"a2", 1}, {"a3", 1}, {"a4", 1}}, run{"b1", 2}, "[a4 a3]"},
		"the lead changes hands":          {[]run{{"a1", 3}, {"a2", 2}, {"b1", 3}, {"b2", 2}}, run{"c1", 4}, "[a2 b2]"},
		"it only makes up for the push":   {[]run{{"a1", 20}, {"a2", 2}, {"a3", 2}}, run{"b1", 2}, "[a3]"},
		"over the bound, it gets no more": {[]run{{"a1", 20}}, run{"a2", 1}, "[a2]"},
	} {
		var f fairQueue[run]
		held := 0
		push := func(r run) *tokenQueue[run] {
			own := f.queueOf(0, uint16(r.name[0]))
			f.push(own, 0, r.calls, r)
			held += r.calls
			return own
		}
		for _, r := range c.queued {
			push(r)
		}
		var dropped []string
		f.trim(push(c.pushed), c.pushed.calls, 10, func(r *run) { dropped, held = append(dropped, r.name), held-r.calls })
		if got := fmt.Sprint(dropped); got != c.want || f.count != held {
			t.Errorf("%s: it dropped %s, want %s, and counts %d of %d calls", name, got, c.want, f.count, held)
		}
		for f.count > 0 {
			held -= f.pop(f.next()).calls
		}
		if held != 0 {
			t.Errorf("%s: %d calls were neither dropped nor served", name, held)
		}
	}
}

func TestDroppingARunFreesOnlyTheCallsThatItHasLeft(t *testing.T) {
	var f fairQueue[string]
	started, other := f.queueOf(1, 0), f.queueOf(2, 0)
	f.push(started, 0, 10, "started")
	f.resize(started, started.oldest(), -3)
	f.push(other, 0, 4, "other")
	var dropped []string
	f.trim(other, 4, 10, func(name *string) { dropped = append(dropped, *name) })
	if got := fmt.Sprint(dropped, f.count, started.count, other.count); got != "[started] 4 0 4" {
		t.Errorf("the dropped runs and the counts are %s", got)
	}
}
