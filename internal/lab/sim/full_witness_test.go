package sim

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

func TestOneFullWitnessOfThreeIsNoWorseThanADeadOne(t *testing.T) {
	if testing.Short() {
		t.Skip("each case takes a second or two")
	}
	for name, free := range map[string]int64{"full": nearlyFull, "exhausted": onlyForRepair} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newTrial(Cell{Layout: Layout{2, 3}}, 1, nil)
			c.site(topology.Witness)[0].leaveFree(free)
			c.saboteur.inflict(lastingFault{kind: dead, node: c.site(topology.North)[0].id})
			requireNoStall(t, c, stallLimit)
		})
	}
}
