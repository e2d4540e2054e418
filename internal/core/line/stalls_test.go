package line

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// A starved core and a slow witness look alike from the answers, which come late and in bunches. Yet a
// node must send less for the first and more for the second. A change that mends one tends to break the other.

// starve has the cluster run and stall by turns, as on a core that others share. It answers about 1,500 writes a second.
func (m *model) starve(random *rand.Rand, length time.Duration, c *client) {
	between := func(least, most time.Duration) time.Duration {
		return (least + time.Duration(random.Int64N(int64(most-least)))).Truncate(ms)
	}
	for end := m.now + length; m.now < end; {
		m.capacity = 5000
		m.run(between(20*ms, 200*ms), c)
		m.capacity = 0
		m.run(between(10*ms, 500*ms), c)
	}
}

func TestNoWriteWaitsLongInAnOverloadOnAStarvedCore(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		random, m := rand.New(rand.NewPCG(seed, 0)), newModel(0, usualPath)
		m.starve(random, 5*time.Second, bets(1000).onOneMarket())
		c := bets(6000).onOneMarket().with(keepingToCredits)
		for m.starve(random, 15*time.Second, c); c.open() > 0; {
			m.starve(random, time.Second, bets(0))
		}
		if c.longest > 10*time.Second*2/3 {
			t.Errorf("seed %d: %v", seed, c)
		}
	}
}

func TestAStarvedNodeIsBackToNormalOnceItsBacklogIsGone(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		m := newModel(8000, usualPath)
		m.run(5*time.Second, bets(3000).onOneMarket())
		m.starve(rand.New(rand.NewPCG(seed, 0)), 7*time.Second, bets(18_000).onOneMarket())
		m.capacity = 8000
		m.run(3*time.Second, bets(3000).onOneMarket())
		after := m.run(5*time.Second, bets(3000).onOneMarket())
		m.drain()
		wantAll(t, after, usualPath)
	}
}

func TestAStallDuringAnOverloadLetsNoMoreThrough(t *testing.T) {
	t.Parallel()
	m := newModel(100_000, usualPath)
	flood := m.run(2*time.Second, bets(300_000).onOneMarket())
	before := m.Usage().Sent
	m.capacity = 0
	for stall := ms; stall <= 2*holdFor; stall += ms { // So also after the replica has given up on the first of them.
		if m.run(ms, flood); m.queued() > before*11/10 {
			t.Fatalf("in %v it went from %d at the owner to %d", stall, before, m.queued())
		}
	}
}

// All that is let through meanwhile reaches the next owner at once.
func TestAFloodGetsNoFurtherWhileItsShardChangesOwners(t *testing.T) {
	t.Parallel()
	m := newModel(0, usualPath)
	flood := m.run(100*ms, bets(500_000).onOneMarket())
	before := m.Usage().Sent
	m.stop(0)
	m.run(300*ms, flood)
	m.stop()
	others := m.run(100*ms, bets(1000), flood)
	if m.Usage().Sent > before*11/10 || others.refused+others.expired > 0 {
		t.Errorf("%d had been sent before, and %d afterwards; on other markets: %v", before, m.Usage().Sent, others)
	}
}

// Nobody has said yet that the shard has no owner, and its replica goes on answering retries.
func TestAStormOfRetriesDoesNotHideAFailover(t *testing.T) {
	t.Parallel()
	m := newModel(100_000, usualPath)
	c, retries := bets(25_000).onOneMarket(), bets(1000).onOneMarket().with(func(c *client) { c.retry = true })
	m.run(2*time.Second, c)
	for _, spell := range []struct {
		capacity int
		length   time.Duration
	}{{5000, 100 * ms}, {100_000, 300 * ms}, {0, 350 * ms}, {200_000, 350 * ms}} {
		m.capacity = spell.capacity
		m.run(spell.length, c, retries)
	}
	m.drain()
	wantAll(t, c, 350*ms+usualPath+ms)
	wantAll(t, retries, 0)
}

// leaveOverloaded takes away the loans and the spare places that a client's shard would have, as a flood does.
func (m *model) leaveOverloaded(c *client) {
	m.offer(c)
	for _, g := range m.open {
		g.overloaded = true
		for q := range g.queues {
			q.spare.overloaded, q.spare.waitedAt = true, m.now
		}
	}
}

// workOff offers a backlog that grows by so many writes a millisecond, as fast as credits allow up to most in each, and returns what is left.
// What is refused or expires is offered again.
func (m *model) workOff(length time.Duration, c *client, backlog, growth, most int) int {
	for range length / ms {
		before := c.open() + c.decided
		c.rate = 1000 * min(backlog+growth, most)
		m.run(ms, c)
		backlog += growth - (c.open() + c.decided - before)
	}
	return backlog
}

var slowSyncs = []time.Duration{70 * ms, 150 * ms, 260 * ms, 500 * ms, 800 * ms}

func TestNoKeyStaysLongInDoubtBehindASlowWitness(t *testing.T) {
	each(t, append([]time.Duration{time.Second}, slowSyncs...), func(t *testing.T, sync time.Duration) {
		resolves := func(c *client) { c.op, c.priority = schema.Resolve, call.Urgent }
		for _, c := range []*client{bets(0), bets(0).with(resolves)} {
			m := newModel(100_000, 2*sync)
			m.bunch = sync
			m.leaveOverloaded(c.onOneMarket().with(keepingToCredits))
			if left := m.workOff(10*time.Second, c, 5000, 1, 20); left+m.Usage().Waiting > 0 {
				t.Errorf("after 10 s, %d were still held back, and %d in the line", left, m.Usage().Waiting)
			}
			later := client{rate: 1000, op: c.op, priority: c.priority, hot: true}
			m.run(15*time.Second, &later)
			m.drain()
			wantAll(t, &later, 3*sync)
		}
	})
}

// The line learns only after two seconds that the disk has become slow.
func TestABacklogBehindASlowDiskIsWorkedOff(t *testing.T) {
	each(t, slowSyncs, func(t *testing.T, sync time.Duration) {
		m, c := newModel(100_000, usualPath), bets(0).onOneMarket().with(keepingToCredits)
		m.path, m.bunch = 2*sync, sync
		m.leaveOverloaded(c)
		backlog := m.workOff(2*time.Second, c, 0, 5, 50)
		m.tell(m.path)
		if backlog = m.workOff(4*time.Second+40*sync, c, backlog, 5, 50); backlog+m.Usage().Waiting > 0 {
			t.Errorf("%d are still held back, and %d in the line", backlog, m.Usage().Waiting)
		}
	})
}

func TestAKickOffOnALongPathIsNotTakenForASurge(t *testing.T) {
	each(t, []time.Duration{90 * ms, 130 * ms, 200 * ms, 300 * ms}, func(t *testing.T, path time.Duration) {
		m := newModel(100_000, path)
		m.run(5*time.Second, bets(1000).onOneMarket())
		c := m.run(3*time.Second, bets(25_000).onOneMarket())
		m.drain()
		wantAll(t, c, path+ms)
	})
}

func TestAnOverloadOnALongPathKeepsTheClusterBusy(t *testing.T) {
	const capacity = 10_000
	each(t, []time.Duration{300 * ms, time.Second}, func(t *testing.T, path time.Duration) {
		m := newModel(capacity, path)
		surge := m.run(5*time.Second, bets(3*capacity).with(keepingToCredits))
		before := surge.decided
		if m.run(5*time.Second, surge); surge.decided-before < 5*capacity*9/10 {
			t.Errorf("%d a second were decided", (surge.decided-before)/5)
		}
	})
}

func TestRefusalsEndAfterASurgeInWhichThePathGrew(t *testing.T) {
	each(t, []time.Duration{110 * ms, 300 * ms, time.Second}, func(t *testing.T, path time.Duration) {
		m := newModel(10_000, usualPath)
		m.run(3*time.Second, bets(30_000))
		m.path = path
		m.tell(path)
		m.run(3*time.Second, bets(30_000))
		m.run(2*time.Second, bets(5000))
		after := m.run(5*time.Second, bets(5000))
		m.drain()
		wantAll(t, after, path+Longest)
	})
}

func TestASurgeOnEveryMarketDoesNotShutOutTheLargest(t *testing.T) {
	t.Parallel()
	m := newModel(50_000, usualPath)
	hot := m.run(time.Second, bets(15_000).onOneMarket())
	m.run(3*time.Second, hot, bets(150_000))
	if m.drain(); hot.decided < hot.offered*9/10 {
		t.Error(hot)
	}
}
