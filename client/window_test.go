package client

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/api/admission"
)

// A seat that was never given up would narrow the window for good.
func TestABetThatItsRegionDidNotAnswerGivesUpItsSeat(t *testing.T) {
	w := &newWindows(1, 0)[0]
	lost, _ := w.rule.Admit(admission.Flow{}, 0)
	w.rule.Expired(lost, 0, 0) // So the rule is in force, with the least room.
	clock := &timers{began: time.Now()}
	for i := range 100 {
		s := seat{window: w, leg: north}
		if !s.take(false, 0) {
			t.Fatalf("bet %d found no seat, though no other is in flight", i)
		}
		s.leave(&Result{Region: south.String()}, clock, 0)
	}
}
