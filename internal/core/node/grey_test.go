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

// probedLink is a link whose echoes take as long as a test says.
type probedLink struct {
	detour
	now  lease.Instant
	sent []lease.Instant
}

// run passes some time, and reports whether the log then goes round.
func (l *probedLink) run(d, roundTrip time.Duration, stalled bool) bool {
	for end := l.now.Add(d); l.now < end; l.now = l.now.Add(tickEvery) {
		if (l.via == 0 || l.onTrial(l.now)) && l.probe(l.now) {
			l.sent = append(l.sent, l.now)
		}
		h := heartbeat{stalled: stalled}
		for _, at := range l.sent {
			if l.now.Since(at) >= roundTrip {
				h.echo = at
			}
		}
		l.judge(&h, []topology.NodeID{w1}, l.now)
	}
	return l.via != 0
}

func TestAThinLinkIsAvoidedUntilItPassesATrial(t *testing.T) {
	const ms = time.Millisecond
	l := probedLink{now: lease.Instant(time.Hour)}
	for i, step := range []struct {
		lasts, roundTrip time.Duration
		stalled, detour  bool
	}{
		{time.Second, 40 * ms, false, false},
		{time.Second, 130 * ms, false, false}, // A short queue.
		{250 * ms, time.Hour, false, false},   // One retransmission.
		{time.Second, 40 * ms, false, false},
		{time.Second, time.Hour, true, false}, // The peer is starved.
		{time.Second, 40 * ms, false, false},
		{time.Second, 250 * ms, false, true}, // A queue that stays.
		{shortestRest + trialTime, 250 * ms, false, true},
		{shortestRest + time.Second, 40 * ms, false, true}, // It rests for twice as long.
		{shortestRest, 40 * ms, false, false},
		{450 * ms, time.Hour, false, true},
		{shortestRest + trialTime, 40 * ms, false, false},
	} {
		if got := l.run(step.lasts, step.roundTrip, step.stalled); got != step.detour {
			t.Fatalf("step %d: detour is %v", i, got)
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
	if got := n.now.Awake.Since(0); got != stallAfter+stallAfter {
		t.Errorf("it was awake for %v", got)
	}
}

func TestALinkThatFailsEveryTrialStillGetsAnother(t *testing.T) {
	d := detour{thin: true, rest: longestRest}
	d.probe(1)
	now := lease.Instant(thinLinkAfter + 2)
	d.clearAt = now // Only the one very late probe is against it.
	if d.judge(new(heartbeat), []topology.NodeID{w1}, now); d.trialAt.Since(now) != longestRest {
		t.Errorf("the next trial is in %v", d.trialAt.Since(now))
	}
}
