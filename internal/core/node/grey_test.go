package node

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// These test what a node makes of links and disks that are neither well nor dead.

func TestTheLogGoesRoundACutOnlyWhileAWitnessReachesBothEnds(t *testing.T) {
	var d detour
	witness := []topology.NodeID{w1}
	for i, step := range []struct {
		h         *heartbeat
		witnesses []topology.NodeID
		want      topology.NodeID
	}{{new(heartbeat), witness, 0}, {nil, witness, w1}, {nil, nil, 0}, {&heartbeat{deaf: true}, witness, w1}, {new(heartbeat), witness, 0}} {
		if d.judge(step.h, step.witnesses, 0); d.via != step.want {
			t.Fatalf("step %d: by way of %v", i, d.via)
		}
	}
}

func TestAThinLinkIsAvoidedForLongerEachTime(t *testing.T) {
	var d detour
	now, witness := lease.Instant(1), []topology.NodeID{w1}
	after := func(wait time.Duration, h heartbeat) topology.NodeID {
		now = now.Add(wait)
		d.judge(&h, witness, now)
		return d.via
	}
	for _, h := range []heartbeat{{echo: now}, {stalled: true}} {
		if d.probe(now); after(thinLinkAfter+1, h) != 0 {
			t.Fatalf("the link was blamed, with %+v", h)
		}
	}
	for _, avoided := range []time.Duration{shortestDetour, 2 * shortestDetour} {
		if d.probe(now); after(thinLinkAfter, heartbeat{}) != 0 || after(1, heartbeat{}) != w1 || after(avoided-1, heartbeat{}) != w1 || after(1, heartbeat{}) != 0 {
			t.Fatalf("it was not avoided for %v", avoided)
		}
	}
}

func TestAMessageOnADetourKeepsItsSenderAndItsChannel(t *testing.T) {
	var first, second Outbox
	first.addDetour(w1, &shard.Message{From: n1, To: s1, Epoch: 4, Body: &shard.Append{Bulk: true}})
	atWitness := drain(t, &first, Bulk)[0].Messages[0]
	atWitness.Boot = 7
	second.addDetoured(&atWitness)
	if m := drain(t, &second, Bulk)[0].Messages[0]; m.From != n1 || m.To != s1 || m.Boot != 7 || m.Epoch != 4 {
		t.Errorf("got %+v", m)
	}
}

func TestOnlyADiskThatStaysSlowerThanItsPeersIsSlow(t *testing.T) {
	const fast, slow = 2 * time.Millisecond, 150 * time.Millisecond
	var s slowness
	var now lease.Instant
	for i, step := range []struct {
		own, others, lasts time.Duration
		want               bool
	}{
		{slowSync, 0, time.Minute, false},
		{slow, fast, slowAfter / 2, false},
		{fast, fast, time.Second, false},
		{slow, slow / 2, time.Minute, false},
		{slow, fast, 2 * slowAfter, true},
		{fast, fast, wellAfter, true},
		{fast, fast, time.Second, false},
	} {
		for end := now.Add(step.lasts); now < end; now = now.Add(tickEvery) {
			s.sample(step.own)
			s.judge([]time.Duration{step.others, 0, time.Hour}, now)
		}
		if s.slow != step.want {
			t.Fatalf("step %d: slow is %v", i, s.slow)
		}
	}
}

func TestANodeDoesNotCountTheTimeInWhichItWasNotRunning(t *testing.T) {
	var n Node
	for _, mono := range []time.Duration{stallAfter, stallAfter + time.Hour} {
		n.observe(shard.Time{Mono: lease.Instant(mono)})
	}
	if got := n.now.Awake.Since(0); got != stallAfter+stallCounts {
		t.Errorf("it was awake for %v", got)
	}
}
