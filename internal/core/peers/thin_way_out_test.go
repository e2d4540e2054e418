package peers

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

func TestOneQueueMakesANodeAsSlowAsItsOwnBets(t *testing.T) {
	v := NewView(n1, settle, Time{})
	for _, id := range []topology.NodeID{s1, w1} {
		v.Peer(id).InTouch = true
	}
	delay := func(heldUp time.Duration) time.Duration {
		d, _ := v.secondSite(heldUp)
		return d
	}
	v.Send(v.Peer(s1), Live, nil, func(topology.NodeID, Envelope, []byte) {})
	if got := delay(congestedBy); got != 0 {
		t.Errorf("with no queue, its links add %v", got)
	}
	v.now.Awake = v.now.Awake.Add(congestedBy)
	if none, held := delay(0), delay(congestedBy); none != 0 || held != congestedBy {
		t.Errorf("with a queue they add %v if no bet waits for it, and %v if some do", none, held)
	}
}

func TestARegionThatHasFoundItsOwnLinksSlowMakesNoOtherNodeShaky(t *testing.T) {
	v := NewView(n1, settle, Time{})
	south := v.Peer(s1)
	south.Alive, south.contacts = true, []Contact{{Node: n1}, {Node: n2, Leg: 35 * ms}}
	v.judgeShaky()
	v.now.Awake = v.now.Awake.Add(troubleAfter)
	if v.judgeShaky(); !v.own.Shaky {
		t.Error("a node whose link alone is unfit is not shaky")
	}
	south.Slow = SlowLinks
	if v.judgeShaky(); v.own.Shaky {
		t.Error("it is still shaky on the word of a slow node")
	}
}
