package sim

import (
	"fmt"
	"strings"
	"testing"
)

// South goes on without North, and then North without South. Neither recovery knows of the other, and every
// wall clock is an age behind. South then returns with its disk. The more recoveries it has been through, the
// likelier it is to have the higher epoch, although North's ledger is the one that counts.
func TestANodeThatWasGivenUpMayReturnWithItsDisk(t *testing.T) {
	const southRecovers = `
		wipe witness
		start witness
		run 2s
		recover without north,witness accepting loss
		run 6s
		`
	const northRecovers = `
		bet given-up at south-1
		crash south
		abandon south
		wipe witness
		start north,witness
		run 2s
		recover without south,witness accepting loss
		run 6s
		bet kept at north-1
		`
	for recoveries := 1; recoveries <= 2; recoveries++ {
		for name, returns := range map[string]string{
			"by itself": "start south \n run 5s",
			"in a power cut": `crash all
				start all
				run 8s
				crash south
				run 1s
				recover without south
				run 6s`,
		} {
			t.Run(fmt.Sprintf("%d/%s", recoveries, name), func(t *testing.T) {
				s := &story{T: t}
				s.play("cluster 1+1+1 \n skew all by -500000h \n crash north" + strings.Repeat(southRecovers, recoveries))
				if said := s.play(northRecovers + returns + "\n resolve kept at north-1 \n rest"); strings.Count(said, "kept: accepted position=2") != 2 {
					t.Error(said)
				}
			})
		}
	}
}
