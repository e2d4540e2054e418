package node

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/base/wire"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

func witnessAs(boot topology.Boot) Sender {
	return Sender{Node: w1, Boot: boot, Incarnation: 1, Mark: 1}
}

func TestAReplacedMachineIsRefusedInProtocol12Too(t *testing.T) {
	for name, boots := range map[string][2]topology.Boot{"both": {91, 7}, "the old one": {91, 20}, "the new one": {20, 7}} {
		t.Run(name, func(t *testing.T) {
			r, old, replacement := newNodeRig(t, n1), witnessAs(boots[0]), witnessAs(boots[1])
			r.want("the old machine, at first", r.exchange(old, 3), true)
			for range 100 {
				replacement.Boot += 100
				r.want("each boot of the new one", r.exchange(replacement, 2), true)
			}
			r.want("the old one, when it comes back", r.exchange(old, 3), false)
			r.restart()
			r.want("the old one, after this node has restarted", r.exchange(old, 3), false)
			r.want("the new one, still", r.exchange(replacement, 1), true)
		})
	}
}

func TestAReplacedMachineOfProtocol12IsRefusedByANodeThatNeverMetIt(t *testing.T) {
	if knownissue.StillFails(t, "an-unmet-boot-of-the-last-release", "the old machine is taken") {
		return
	}
	r := newNodeRig(t, n1)
	r.exchange(witnessAs(7), 3)
	r.want("the old machine is taken", r.exchange(witnessAs(91), 3), false)
}

func TestALateHeartbeatOfProtocol12SupersedesNobody(t *testing.T) {
	r := newNodeRig(t, n1)
	r.exchange(witnessAs(7), 3)
	r.receive(&Frame{From: witnessAs(91), heartbeat: new(heartbeat)})
	r.want("the running process is taken", r.exchange(witnessAs(7), 1), true)
}

func TestABootThatTheLastReleaseMetHasItsPlace(t *testing.T) {
	var ns neighbors
	ns.recallMarks(diskMark{boot: 91, incarnation: 1, mark: 5}.append(wire.Uint(nil, w1)))
	if ns.refuses(witnessAs(91)) {
		t.Error("it is refused before it was replaced")
	}
	if ns.placeBoot(ns.get(w1), 7); !ns.refuses(witnessAs(91)) {
		t.Error("it is taken after it was replaced")
	}
}

func TestTooManyUnorderedBootsAreRefusedAndNoneIsForgotten(t *testing.T) {
	var ns neighbors
	for i := range topology.Boot(maxUnorderedBoots + 1) {
		ns.placeBoot(ns.get(w1), 2*i+1)
	}
	const last, upgraded = 2*maxUnorderedBoots - 1, 1 << 28
	for boot, want := range map[topology.Boot]bool{1: true, last: false, last + 2: true, upgraded: false} {
		if got := ns.refuses(witnessAs(boot)); got != want {
			t.Errorf("boot %d refused: %v, want %v", boot, got, want)
		}
	}
}
