package survey

import (
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/survey/surveytest"
)

func TestARegionMayNotBeLostWhileAnyOwnerWouldWaitForIt(t *testing.T) {
	for _, region := range []string{"north", "south"} {
		statuses := surveytest.New().Statuses()
		for _, st := range statuses {
			st.NeverStandsIn = strings.HasPrefix(st.Node, region)
		}
		if stops := Of(statuses...).Slack().Stops; stops["north"] == 0 || stops["south"] == 0 {
			t.Errorf("if only %s has the setting, these would stop shards: %v", region, stops)
		}
	}
}

func TestAWitnessThatAnotherProgramHasFilledIsNotFillingUp(t *testing.T) {
	s := &Survey{Nodes: []Node{{Name: "witness-1", DiskFull: true, BudgetBytes: 1}}}
	if found := (examination{Survey: s}).disksFull(); len(found) != 1 || found[0].Remedy.Action != MakeRoom {
		t.Errorf("its troubles are %v", found)
	}
}

func TestARestartThatWouldStopBetsIsNotCalledSafe(t *testing.T) {
	statuses := surveytest.New().Statuses()
	for _, st := range statuses {
		st.NeverStandsIn = true
		for _, r := range st.Replicas {
			r.Voters = []string{"north-1", "south-1", "witness-1"}
		}
	}
	if d := Of(statuses...).Diagnose(false); !strings.Contains(d.Do.Detail, "north-1 or south-1 stops bets") {
		t.Errorf("%q stands beside %q", d.Do, d.Slack.Summary)
	}
}
