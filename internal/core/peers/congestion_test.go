package peers

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
)

func TestOnlyAQueueIsCongestion(t *testing.T) {
	for name, c := range map[string]struct {
		trouble func(*world)
		want    bool
	}{
		"a short queue": {func(w *world) { w.queue = 2 * lateBy }, false},
		"a long one":    {func(w *world) { w.queue = 5 * time.Second }, true},
		"a long way":    {func(w *world) { w.delay(n1, nodes, 600*ms) }, false},
		"a cut":         {func(w *world) { w.delay(s1, nodes[:2], cut) }, false},
		"a pause":       {func(w *world) { w.stopped[s1] = true }, false},
	} {
		w, ever := newWorld(t), false
		c.trouble(w)
		for step := range 40 {
			if w.run(100 * ms); step == 20 {
				clear(w.stopped)
			}
			ever = ever || w.views[n1].Of(s1).Congested
		}
		w.want(name, ever, c.want)
	}
}

func TestCongestionLastsWhileAThrottledSenderKeepsThePathBusy(t *testing.T) {
	w := newWorld(t)
	for _, step := range []struct {
		queue time.Duration
		want  bool
	}{{time.Second, true}, {2 * lateBy, true}, {0, false}} {
		w.queue = step.queue
		w.run(2 * congestedFor)
		w.want("with a queue of "+step.queue.String(), w.views[n1].Of(s1).Congested, step.want)
	}
}

func TestCongestionDoesNotFollowAPathToOtherLinks(t *testing.T) {
	for via, want := range map[topology.NodeID]bool{n2: true, w1: false} {
		w := newWorld(t)
		w.queue = 600 * ms
		v := w.views[n1]
		for !v.Of(s1).Congested {
			w.run(tick)
		}
		v.take(v.Peer(s1), via)
		w.run(2 * tick)
		w.want("by way of "+via.String(), v.Of(s1).Congested, want)
	}
}

func TestACongestedPathLeavesTheSitesLinkEvenIfItIsNotLate(t *testing.T) {
	w := newWorld(t)
	v := w.views[n1]
	v.take(v.Peer(s1), n2)
	v.Peer(s1).congestion.last(congestedFor, w.now)
	w.run(2 * troubleAfter)
	w.want("the relay", v.Of(s1).Via, w1)
}
