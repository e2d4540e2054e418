package line

import (
	"testing"
	"time"
)

// Busy nodes take longer than their round trips, for their beats, their turns and their waits for a core. That is no
// queue that a narrower window would shorten. These loads are far below the capacity, so no line may last.

type busyNodes struct {
	path        time.Duration // What probes measure.
	calm, burst time.Duration // What a write takes.
}

var busy = []busyNodes{{35 * ms, 45 * ms, 150 * ms}, {35 * ms, 105 * ms, 220 * ms}, {100 * ms, 170 * ms, 280 * ms}}

// calmly returns a cluster that has carried 20,000 writes a second for a while.
func (b busyNodes) calmly(hot bool) *model {
	m, c := newModel(400_000, b.path), bets(20_000)
	m.path, c.hot = b.calm, hot
	m.run(2*time.Second, c)
	m.path = b.burst
	return m
}

func TestABurstOnBusyNodesIsNotHeldBack(t *testing.T) {
	each(t, busy, func(t *testing.T, b busyNodes) {
		m := b.calmly(true)
		c := m.run(4*time.Second, bets(75_000).onOneMarket())
		m.drain()
		wantAll(t, c, b.burst+ms)
	})
}

// Until the first answers come, nothing tells a shard whose load has risen thirtyfold from one that is flooded.
func TestABurstOnAQuietShardOfBusyNodesWaitsOnlyAtFirst(t *testing.T) {
	each(t, busy, func(t *testing.T, b busyNodes) {
		m := b.calmly(false)
		first := m.run(1500*ms, bets(75_000).onOneMarket())
		rest := m.run(2*time.Second, bets(75_000).onOneMarket())
		m.drain()
		wantAll(t, first, b.burst*5/2)
		wantAll(t, rest, b.burst+ms)
	})
}

// Writes take longer here than any window allows, so a line must pay for the rest.
func TestABurstOnStarvedNodesIsCarried(t *testing.T) {
	each(t, []time.Duration{300 * ms, 450 * ms}, func(t *testing.T, took time.Duration) {
		m := busyNodes{35 * ms, 140 * ms, took}.calmly(true)
		c := m.run(5*time.Second, bets(50_000).onOneMarket())
		m.drain()
		wantAll(t, c, 2*took+50*ms)
	})
}

func TestAFailoverInABurstOnBusyNodesLeavesNoLine(t *testing.T) {
	const stall = 400 * ms
	each(t, busy, func(t *testing.T, b busyNodes) {
		m := b.calmly(true)
		c := m.run(2*time.Second, bets(75_000).onOneMarket())
		m.stop(0)
		m.run(stall, c)
		m.stop()
		m.run(time.Second, c)
		after := m.run(3*time.Second, bets(75_000).onOneMarket())
		m.drain()
		wantAll(t, c, stall+b.burst+5*ms)
		wantAll(t, after, b.burst+ms)
	})
}

// The new owner is known before it has caught up, so its first answers are late and the backlog passes for a flood.
func TestTheBacklogOfALongOutageIsSoonGone(t *testing.T) {
	m := newModel(0, 50*ms)
	m.path = 95 * ms
	c := m.run(1900*ms, bets(15_000).onOneMarket())
	m.capacity = 400_000
	began := m.now
	for m.Usage().Waiting > 0 {
		m.run(ms, c)
	}
	if took := m.now - began; took > 5*m.path {
		t.Errorf("the line took %v to go", took)
	}
}
