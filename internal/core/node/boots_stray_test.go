package node

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

func TestANodeOfProtocol12IsTakenAgainOnceADeafSpareHasGone(t *testing.T) {
	if knownissue.StillFails(t, "a-sound-old-node-stays-refused", "the sound machine is taken again") {
		return
	}
	r, sound := newNodeRig(t, n1), witnessAs(7)
	if !r.exchange(sound, 3) {
		t.Fatal("it is refused before any spare has run")
	}
	spare := Sender{Node: w1, Boot: 1 << 28} // It has no generation, and hears nobody.
	for range 10 {
		r.receive(&Frame{From: spare, heartbeat: new(heartbeat)})
		r.exchange(sound, 1)
	}
	r.want("the sound machine is taken again", r.exchange(sound, 200), true)
}
