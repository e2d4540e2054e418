package drill

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/load"
)

func TestASurgeIsOverOnlyOnceEverySecondIsNormal(t *testing.T) {
	calm, flooded := Second{Latency: Latency{Count: 50, P99: 40}, Answered: 50}, Second{Latency: Latency{Count: 300, P99: 900}, Answered: 90}
	refusing := calm
	refusing.Unanswered = 1
	seconds := []Second{calm, flooded, flooded, calm, refusing, calm, {}}
	for at := range seconds {
		seconds[at].At = at
	}
	surge := load.Surge{At: time.Second, For: 2 * time.Second}
	if r := surgeReport(surge, seconds); r.OfferedPerS != 300 || r.DecidedPerS != 90 || r.BackToNormal == nil || *r.BackToNormal != 2 {
		t.Errorf("got %+v, want 300 offered, 90 decided, and normal after 2 s", r)
	}
	if r := surgeReport(surge, seconds[:5]); r.BackToNormal != nil {
		t.Error("a run that ended while refusing bets was back to normal")
	}
}
