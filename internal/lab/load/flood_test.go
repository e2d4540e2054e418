package load

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

func TestAnUnrulySurgeIsSentInFullBesideItsSuspensions(t *testing.T) {
	w := small()
	w.Suspensions, w.Surge = 100, Surge{For: 100 * time.Millisecond, Times: 3, Unruly: true}
	want := 0
	for _, l := range w.unrulyLanes() {
		for range l.rows(0, 1) {
			want++
		}
	}
	refuse := func(c call.Call) {
		c.Caller.Answer(c.Tag, &call.Answer{Code: call.Overloaded, RetryAfter: time.Second})
	}
	h, _ := run(t, prepare(t, refuse, Options{Source: w, NoResend: true}))
	got := map[history.Op]int{}
	for e := range h.All() {
		if !e.Echo {
			got[e.Op]++
			want--
		}
	}
	if want != 0 || got[history.Place] < countRows(small())[history.Place] || got[history.Suspend] == 0 {
		t.Errorf("the history has %v, and lacks %d", got, want)
	}
}
