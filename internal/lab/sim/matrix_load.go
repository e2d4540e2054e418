package sim

import (
	"cmp"
	"slices"
	"strconv"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

const (
	steadyBets    = 50 // A second, over all shards.
	steadyAccount = "a-bettor"
)

// These are the SDK's habits. See package client.
const (
	hedgeAfter   = 120 * ms // A region that is silent for so long is not the only one tried.
	probeEvery   = 10 * ms
	failedAfter  = hedgeAfter + 2*probeEvery // A node that answers no probe for so long is avoided.
	refreshEvery = 250 * ms                  // For the routes.
	retryAfter   = 100 * ms                  // The gateway's hint, if the node gave none.
	minBackoff   = 10 * ms
	maxBackoff   = 320 * ms
	// After giveUpAfter a bet is left in doubt. The load takes it up again once it has stopped.
	giveUpAfter = 30 * time.Second
)

var regions = [...]topology.Site{topology.North, topology.South}

// steadyLoad sends bets when they are due, whatever became of earlier ones, and each until it
// is decided. It knows what the SDK does: which nodes answer, and the routes that they give.
// No fault touches its own links, and a dead node gives it silence.
type steadyLoad struct {
	*cluster
	markets []string // One for each shard.
	bets    []*steadyBet
	inDoubt []*steadyBet
	stopped bool
	// validFor, unless it is zero, gives each new bet a notAfter that far ahead.
	validFor time.Duration

	heardAt   map[*machine]time.Duration
	failed    map[*machine]bool
	entrances map[entranceKey]*machine
}

type entranceKey struct {
	region topology.Site
	slot   int
}

// steadyBet has at most one attempt under way in each region.
type steadyBet struct {
	schema.Request
	slot      int
	dueAt     time.Duration
	decidedAt time.Duration // Zero until its client has the answer.

	attempts [len(regions)]*attempt
	next     int // The region to try first.
	sentAt   time.Duration
	backoff  time.Duration
	timers   int // Counts them, so that a later one can call off an earlier.
}

type attempt struct{ at *machine }

// newSteadyLoad starts to create its markets.
func newSteadyLoad(c *cluster) *steadyLoad {
	l := &steadyLoad{cluster: c, heardAt: map[*machine]time.Duration{}, failed: map[*machine]bool{}, entrances: map[entranceKey]*machine{}}
	for _, ref := range c.referees {
		market := ref.marketNamed("steady")
		l.markets = append(l.markets, market)
		c.client.insist(schema.Request{Op: schema.Create, Key: schema.Key{Market: market}, Rules: schema.Rules{Selections: 2}}, func(*call.Answer) {})
	}
	l.probe()
	l.refreshRoutes(0)
	return l
}

// run sends bets until it is stopped. Half of them enter at the region that is not their home.
func (l *steadyLoad) run() {
	if l.stopped {
		return
	}
	b := &steadyBet{slot: l.IntN(len(l.markets)), dueAt: l.now, next: l.IntN(len(regions)), backoff: minBackoff}
	key := schema.Key{Market: l.markets[b.slot], Account: steadyAccount, RequestID: "r" + strconv.Itoa(len(l.bets))}
	b.Request = schema.Request{Op: schema.Place, Key: key, Bet: evens}
	if l.validFor != 0 {
		b.NotAfter = wallAtStart + schema.Micros((l.now + l.validFor).Microseconds())
	}
	l.bets = append(l.bets, b)
	l.client.undecided++
	l.advance(b)
	l.after(l.upTo(2*time.Second/steadyBets), l.run)
}

func (l *steadyLoad) stop() {
	l.stopped = true
	for _, b := range l.inDoubt {
		l.advanceAfter(b, l.upTo(time.Second))
	}
}

// advance makes a bet's next attempt, if a region is free for one.
func (l *steadyLoad) advance(b *steadyBet) {
	switch {
	case b.attempts[0] != nil && b.attempts[1] != nil:
	case l.now-b.dueAt > giveUpAfter && !l.stopped:
		l.inDoubt = append(l.inDoubt, b)
	case l.send(b, b.next) || l.send(b, 1-b.next):
		l.advanceAfter(b, hedgeAfter)
	default:
		l.advanceAfter(b, l.backOff(b))
	}
}

func (l *steadyLoad) advanceAfter(b *steadyBet, d time.Duration) {
	b.timers++
	timer := b.timers
	l.after(d, func() {
		if b.timers == timer && b.decidedAt == 0 {
			l.advance(b)
		}
	})
}

func (l *steadyLoad) backOff(b *steadyBet) time.Duration {
	wait := b.backoff/2 + l.upTo(b.backoff/2)
	b.backoff = min(2*b.backoff, maxBackoff)
	return wait
}

// send starts an attempt in a region, unless one is there or no node can take it.
func (l *steadyLoad) send(b *steadyBet, region int) bool {
	n := l.entrance(regions[region], b.slot)
	if n == nil || b.attempts[region] != nil {
		return false
	}
	try := &attempt{n}
	b.attempts[region] = try
	b.next = 1 - region
	b.sentAt = l.now
	l.client.call(n, b.Request, func(a *call.Answer) {
		switch {
		case b.decidedAt != 0:
		case !a.Code.Undecided():
			b.decidedAt = l.now
			l.client.undecided--
			if wait := l.now - b.dueAt; wait >= waitLimit {
				l.logf("bet %s waited %v", b.RequestID, wait.Round(ms))
			}
		case n.up() && b.attempts[region] == try: // A dead node says nothing, and probe has to find it out.
			b.attempts[region] = nil
			b.next = 1 - region
			l.advanceAfter(b, cmp.Or(a.RetryAfter, retryAfter)+l.backOff(b))
		}
	})
	return true
}

// entrance returns the node that the routes name, or else another in the region that answers, or nil.
func (l *steadyLoad) entrance(region topology.Site, slot int) *machine {
	if n := l.entrances[entranceKey{region, slot}]; n != nil && !l.failed[n] {
		return n
	}
	return l.firstHealthy(region, l.shards[slot].Number())
}

func (l *steadyLoad) firstHealthy(region topology.Site, from int) *machine {
	for i := range l.copies {
		if n := l.node(topology.Node(region, 1+(from+i)%l.copies)); !l.failed[n] {
			return n
		}
	}
	return nil
}

// answersClients is true of a process that is running, whatever the state of its disk and replicas.
func (n *machine) answersClients() bool { return n.up() && !n.process.paused }

func (l *steadyLoad) probe() {
	for _, n := range l.installed {
		if n.answersClients() {
			l.heardAt[n] = l.now
			delete(l.failed, n)
		} else if !l.failed[n] && l.now-l.heardAt[n] >= failedAfter {
			l.failed[n] = true
			l.reroute(n)
		}
	}
	l.after(probeEvery, l.probe)
}

// reroute stops waiting for a node that has failed. If it answers after all, that still counts.
func (l *steadyLoad) reroute(n *machine) {
	for _, b := range l.bets {
		region := slices.IndexFunc(b.attempts[:], func(try *attempt) bool { return try != nil && try.at == n })
		if b.decidedAt != 0 || region < 0 {
			continue
		}
		b.attempts[region] = nil
		b.next = 1 - region
		if b.attempts[b.next] == nil {
			l.advance(b)
		} else {
			l.advanceAfter(b, max(0, b.sentAt+hedgeAfter-l.now))
		}
	}
}

// refreshRoutes asks each region's nodes, in turn, for that region's entrances.
func (l *steadyLoad) refreshRoutes(turn int) {
	for _, region := range regions {
		n := l.firstHealthy(region, turn)
		if n == nil || !n.answersClients() {
			continue
		}
		for slot, route := range n.process.host.Status().Routes {
			for _, id := range route.Entrances {
				if id.Site() == region {
					l.entrances[entranceKey{region, slot}] = l.node(id)
				}
			}
		}
	}
	l.after(refreshEvery, func() { l.refreshRoutes(turn + 1) })
}
