package survey

import (
	"strings"
	"testing"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/survey/surveytest"
)

func TestNobodyIsToldToWaitForANodeThatHearsNoOther(t *testing.T) {
	for _, c := range []struct {
		silence time.Duration
		speaks  uint32
		level   Level
		do      string
	}{
		{time.Second, 15, Mending, "Wait"},
		{time.Minute, 15, Warning, "Mend the links of north-2"},
		{time.Minute, 14, Warning, "Install a newer release on north-2"},
	} {
		w := surveytest.New()
		w.Restarted, w.Silence = []string{"north-2"}, c.silence
		for _, site := range []string{"north", "south", "witness"} {
			w.Cut("north-2", site)
		}
		statuses := w.Statuses()
		for _, s := range statuses {
			if s.Protocol = (&pb.Protocol{InForce: 15, Newest: 15}); s.Node == "north-2" {
				s.Protocol = &pb.Protocol{InForce: c.speaks, Newest: c.speaks}
			}
		}
		if d := Of(statuses...).Diagnose(false); d.Level != c.level || d.Do.Short != c.do {
			t.Errorf("after %v, at protocol %d: %s, and %v", c.silence, c.speaks, d.Level, d.Do)
		}
	}
}

// By default, a cluster that has funds rejects every plain bet.
func TestNothingIsSaidOfPlainBetsWhileFundedOnesAreStopped(t *testing.T) {
	for _, trouble := range []func(*world){func(w *world) { w.Reconciling = true }, func(w *world) { w.FundsOnHold = true }} {
		if said := diagnose(trouble).Bets.String(); !strings.Contains(said, "funded bets") || strings.Contains(said, "plain") {
			t.Error(said)
		}
	}
}
