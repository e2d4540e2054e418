package console

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/kestrel-odds/homeward/internal/survey"
	"github.com/kestrel-odds/homeward/internal/survey/surveytest"
)

func TestTheOthersTellOfAForkUntilItsNodeRunsAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		consoles, _ := open(t, surveytest.New())
		diagnose := func(w *world) survey.Diagnosis {
			statuses := w.Statuses()
			for _, status := range statuses {
				consoles[status.Node].Forks.AddTo(status)
			}
			return survey.Of(statuses...).Diagnose(false)
		}
		consoles["north-2"].AnnounceFork()
		time.Sleep(2 * lastBreath)

		without := surveytest.New()
		without.Kill("north-2")
		if d := diagnose(without); d.Safe != survey.NotSafe || !d.Raises("HomewardTwoLedgers") || d.Remedy.Action != "" {
			t.Errorf("it says %v %v", d.Bets, d.Do)
		}
		diagnose(surveytest.New())
		if d := diagnose(without); d.Safe != survey.Safe {
			t.Errorf("after it has run again, it says %v", d.Bets)
		}
	})
}
