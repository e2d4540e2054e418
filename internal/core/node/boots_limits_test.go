package node

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

func TestNoNumberOfRestartsPushesOutAClonedMachine(t *testing.T) {
	if knownissue.StillFails(t, "a-cloned-machine-is-forgotten", "the original is taken in the end") {
		return
	}
	r := newNodeRig(t, n1)
	r.exchange(oldMachine, 2)
	clone := oldMachine
	for i := range 2 * maxEndedBoots {
		clone.Boot++
		if r.exchange(clone, 2); i == 0 {
			r.want("the original is taken at first", r.exchange(oldMachine, 3), false)
		}
	}
	r.want("the original is taken in the end", r.exchange(oldMachine, 3), false)
}

func TestAReplacementOutlastsAnOldMachineThatIsStartedAgain(t *testing.T) {
	if knownissue.StillFails(t, "a-supervised-old-machine-stops-its-replacement", "the replacement is taken") {
		return
	}
	r := newNodeRig(t, n1)
	clear(r.beats) // Their clocks stand still.
	r.restart()
	r.roster.Protocol = tellsOfEndedBoots
	r.exchange(oldMachine, 2)
	r.exchange(newMachine, 5)
	r.exchange(oldMachine, 1) // It has the address from here on, so the replacement is silent.
	r.want("the old machine is told to stop", r.toldOfEnded(w1, endedBoot{w1, oldMachine.Boot, restarted}), true)

	r.run(time.Second)
	again, began := oldMachine, r.now.Mono
	again.Boot++
	r.exchange(again, 1)
	for _, p := range r.sent[w1] {
		for _, f := range p.Frames {
			if f.rival != nil && f.rival.of == again.Boot && f.rival.ranAfter > began {
				return // It stops again.
			}
		}
	}
	r.exchange(again, 2)
	r.want("the replacement is taken", r.exchange(newMachine, 1), true)
}
