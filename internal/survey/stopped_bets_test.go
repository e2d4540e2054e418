package survey

import (
	"strings"
	"testing"
)

// The console picks its sign by the level, and a warning means that bets go on.
func TestAHaltIsNotShownAsIfBetsWentOn(t *testing.T) {
	statuses := statusesOf()
	for _, st := range statuses {
		for _, r := range st.Replicas {
			r.Halts = []string{"h1"}
		}
	}
	if d := Of(statuses...).Diagnose(false); !strings.Contains(d.Happened.Short, "halted") {
		t.Errorf("what happened: %v", d.Happened)
	} else if d.Level != Alarm {
		t.Errorf("every bet is rejected, and the level means that bets go on: %v", d.Level)
	}
}
