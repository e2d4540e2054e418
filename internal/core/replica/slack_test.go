package replica

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/lease"
)

func TestOnlyASteadyHighRateWidensTheSlack(t *testing.T) {
	var r release
	var now lease.Instant
	var applied uint64
	for _, c := range []struct {
		name            string
		perSecond, want uint64
		keepsUp         bool
		lasts           time.Duration
	}{
		{"one entry in a beat", 300, BehindEntries, true, 2 * time.Second},
		{"a spurt", 2000, BehindEntries, true, slackTime},
		{"full batches", 2000, 1000, true, time.Second},
		{"a backlog", 20_000, BehindEntries, false, 2 * time.Second},
		{"full batches again", 2000, 1000, true, time.Second},
		{"a cut", 0, BehindEntries, true, slackTime},
	} {
		for range c.lasts / (10 * time.Millisecond) {
			applied, now = applied+c.perSecond/100, now.Add(10*time.Millisecond)
			r.rate.note(applied, c.keepsUp, now)
		}
		if r.slack() != c.want {
			t.Errorf("after %s the slack is %d entries, want %d", c.name, r.slack(), c.want)
		}
	}
}
