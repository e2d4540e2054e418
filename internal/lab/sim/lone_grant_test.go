package sim

import (
	"strings"
	"testing"
)

// South-1 wins a recovery, and dies before its grant reaches anybody. To the others its log now looks like one that was given up.
func TestAGrantThatOnlyItsWinnerHoldsStopsNoElection(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a second or two")
	}
	t.Parallel()
	const loneGrant = `
		bet kept at north-1
		crash north,witness
		start witness
		run 4s
		drop Append from south-1 to all
		recover without north
		until south-1 elected
		run 20ms
		crash south-1
		stop holding
		`
	for _, layout := range []string{"1+1+1", "2+2+1"} {
		for name, then := range map[string]string{
			"North returns":     "start north,south-1",
			"a power cut":       "crash all \n start all",
			"a second recovery": "start south-1 \n run 4s \n recover without north",
		} {
			t.Run(layout+"/"+name, func(t *testing.T) {
				s := &story{T: t}
				said := s.play("cluster " + layout + loneGrant + then + "\n run 8s \n resolve kept at south-1 \n rest")
				if strings.Count(said, "kept: accepted position=2") != 2 {
					t.Error(said)
				}
			})
		}
	}
}
