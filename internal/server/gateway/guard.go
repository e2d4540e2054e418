package gateway

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/pause"
)

const (
	// The guard looks at the memory every guardEvery, until guardFor after the last input.
	guardEvery = 10 * time.Millisecond
	guardFor   = time.Second
	// maxDropWait is how long the handlers of dropped connections get to return.
	maxDropWait = 10 * time.Second
	// barFor keeps a token that was the culprit from doing the same again at once.
	barFor = 2 * time.Second
	// maxWriteOffs bounds what may be written off as nobody's, in multiples of the margin.
	maxWriteOffs = 4
)

// guard is the last defence of a node's memory. The budgets charge estimates, which cannot
// foresee all that a library allocates for a hostile request. The guard measures: when
// clients really hold more than they are allowed, it drops their connections, one client
// after another, until they do not.
//
// What no dropping frees is written off, up to a bound.
type guard struct {
	server *Server
	conns  sync.Map                      // Each open *conn is a key.
	input  chan struct{}                 // Wakes the guard.
	paused atomic.Pointer[chan struct{}] // Set while input must wait for the channel to close.

	started    time.Time
	lookedAt   atomic.Int64 // When anybody last read the size of the stacks, in nanoseconds since started.
	stacksSeen atomic.Int64 // That size, when the guard itself last read it. Zero unless it is running.

	// Only the guard's goroutine uses these.
	nodeHeap    int64    // The part of the live heap that the last census found to be the node's.
	unclaimed   int64    // What has been written off, since dropping did not free it.
	overdrawn   int64    // What was still held beyond the allowance, once no more could be written off.
	collections int64    // How many garbage collections there had been at the last look.
	charged     [3]int64 // The most that clients were charged since the last collection, and before each of the last two.
}

// beforeInput is called when bytes have arrived from a client, before anything parses them.
func (g *guard) beforeInput(c *conn) {
	g.lookIfLate()
	signal(g.input)
	if resumed := g.paused.Load(); resumed != nil {
		select {
		case <-*resumed:
		case <-c.closing:
		}
	}
}

// lookIfLate stands in for a guard that is starved of CPU, or waits for a collection. Stacks can
// grow by gigabytes a second and start no collection, so input waits until the guard has seen them.
func (g *guard) lookIfLate() {
	seen := g.stacksSeen.Load()
	last := g.lookedAt.Load()
	now := int64(time.Since(g.started))
	if seen == 0 || now-last < int64(2*guardEvery) || !g.lookedAt.CompareAndSwap(last, now) {
		return
	}
	if readMemoryStats().stacks > seen+g.server.limits.unexplainedMemory {
		g.pauseInput()
	}
}

// look is how the guard itself reads the runtime's figures.
func (g *guard) look() memoryStats {
	stats := readMemoryStats()
	g.lookedAt.Store(int64(time.Since(g.started)))
	g.stacksSeen.Store(stats.stacks)
	return stats
}

// GuardMemory runs the guard until ctx ends. It takes all of the process's goroutines and
// all of net/http's memory for this server's clients, so the process must do little else with those.
func (s *Server) GuardMemory(ctx context.Context) {
	defer s.guard.resumeInput()
	defer s.guard.stacksSeen.Store(0)
	for {
		select {
		case <-s.guard.input:
		case <-ctx.Done():
			return
		}
		for range guardFor / guardEvery {
			if pause.For(ctx, guardEvery) != nil {
				return
			}
			s.guard.check(ctx)
		}
	}
}

// check costs next to nothing unless the memory that is not known to be the node's has grown.
// A growing ledger causes one census each time that it has grown by a whole allowance.
func (g *guard) check(ctx context.Context) {
	defer g.resumeInput()
	stats := g.look()
	allowed := g.allowance(stats)
	g.nodeHeap = min(g.nodeHeap, stats.liveHeap)
	if stats.stacks+stats.liveHeap-g.nodeHeap <= allowed {
		g.unclaimed = min(g.unclaimed, stats.stacks+stats.liveHeap-g.nodeHeap)
		g.overdrawn = 0
		return
	}
	if stats.stacks+stats.liveHeap-g.nodeHeap <= allowed+g.overdrawn {
		return // Everybody has been dropped in vain for this much.
	}
	held := stats.stacks
	if held <= allowed {
		held = g.measure()
	}
	if allowed = max(allowed, g.allowance(stats)); held > allowed+g.overdrawn {
		g.shed(ctx, held, allowed+g.overdrawn)
	}
}

// allowance is what clients may really hold: what they have drawn from the budgets, a quarter
// more, and a margin. It goes by the highest recent charge, because pools and dead goroutines
// keep their memory for up to two collections after it is released.
func (g *guard) allowance(stats memoryStats) int64 {
	if stats.collections != g.collections {
		g.collections = stats.collections
		g.charged = [3]int64{0, g.charged[0], g.charged[1]}
	}
	g.charged[0] = max(g.charged[0], g.server.usage.charged())
	charged := slices.Max(g.charged[:])
	return charged + charged/4 + g.server.limits.unexplainedMemory + g.unclaimed
}

// measure returns what clients really hold.
func (g *guard) measure() int64 {
	c := takeCensus()
	g.nodeHeap = c.node
	return c.clients + g.look().stacks
}

// shed drops suspects until the memory is back within what is allowed. The runtime cannot
// say whose memory it is, so the culprit is whoever's dropping frees it.
func (g *guard) shed(ctx context.Context, held, allowed int64) {
	suspects := g.suspects()
	for i, s := range suspects {
		g.server.log.Warn("clients hold more memory than they may, so connections are being dropped",
			"held_mib", held>>20, "allowed_mib", allowed>>20, "token", s.name(), "connections", len(s.conns))
		g.server.metrics.droppedForMemory.Add(float64(len(s.conns)))
		g.pauseInput()
		s.barUntil(time.Now().Add(maxDropWait + barFor))
		for _, c := range s.conns {
			c.cutOff()
		}
		patience := 50 * time.Millisecond
		if i == len(suspects)-1 {
			patience = time.Second // Giving up on the last one raises the allowance.
			g.resumeInput()
		}
		held = g.settle(ctx, s, allowed, patience)
		s.sentence(held <= allowed)
		if held <= allowed {
			g.server.log.Warn("dropping this client freed the memory", "token", s.name())
			return
		}
	}
	g.writeOff(held - allowed)
}

// writeOff gives up on memory that dropping did not free. Beyond the bound, it is tolerated only for as long as it stays.
func (g *guard) writeOff(excess int64) {
	margin := g.server.limits.unexplainedMemory
	excess += margin / 2
	written := min(excess, maxWriteOffs*margin-g.unclaimed)
	g.unclaimed += written
	g.overdrawn += excess - written
	g.server.log.Warn("dropping connections has not freed the memory",
		"written_off_mib", g.unclaimed>>20, "beyond_that_mib", g.overdrawn>>20)
}

// settle returns what clients hold once dropping s has freed all that it will. Work that has
// begun cannot be interrupted, and collecting meanwhile keeps its garbage from adding to the peak.
func (g *guard) settle(ctx context.Context, s *suspect, allowed int64, patience time.Duration) (held int64) {
	// A sync.Pool keeps its contents for two collections.
	const collectionsToFree = 3
	ctx, cancel := context.WithTimeout(ctx, maxDropWait)
	defer cancel()
	began := time.Now()
	for quiet := 0; ; {
		if !s.busy() {
			quiet++
		}
		before := held
		held = g.measure()
		if quiet == 0 && before > 0 && held > before {
			g.resumeInput() // It is still at work and the memory still grows, so the others need not wait.
		}
		falling := held < before-before/32
		freed := quiet > 0 && held <= allowed
		stuck := quiet > collectionsToFree && !falling && time.Since(began) > patience
		if freed || stuck || pause.For(ctx, guardEvery) != nil {
			return held
		}
	}
}

// pauseInput keeps the culprit from taking more while others are tried. It lasts for a few
// collections, however long those take: clients go round a silent node, and a dead one costs more.
func (g *guard) pauseInput() {
	resumed := make(chan struct{})
	g.paused.CompareAndSwap(nil, &resumed)
}

func (g *guard) resumeInput() {
	if resumed := g.paused.Swap(nil); resumed != nil {
		close(*resumed)
	}
}

// suspect is one token and its connections, or all of the anonymous connections.
type suspect struct {
	account   *account // Nil for the anonymous.
	charged   int64    // With what requests that have no token hold on its connections.
	conns     []*conn
	convicted bool // It was the culprit when it was last dropped.
}

// suspects lists the anonymous first, then the tokens that were the culprit before, then those
// that can only read, then the rest. Within each, the heaviest comes first.
func (g *guard) suspects() []*suspect {
	var list []*suspect
	byAccount := map[*account]*suspect{}
	for key := range g.conns.Range {
		c := key.(*conn)
		a := c.account()
		s := byAccount[a]
		if s == nil {
			s = &suspect{account: a}
			if a != nil {
				s.charged = a.memory.inUse() + a.sockets.inUse()
				s.convicted = a.convicted
			}
			byAccount[a] = s
			list = append(list, s)
		}
		s.conns = append(s.conns, c)
		s.charged += c.strangersHold()
	}
	slices.SortFunc(list, func(a, b *suspect) int {
		return cmp.Or(cmp.Compare(a.rank(), b.rank()), cmp.Compare(b.charged, a.charged))
	})
	return list
}

func (s *suspect) rank() int {
	switch {
	case s.account == nil:
		return 0
	case s.convicted:
		return 1
	case s.account.role == roleRead:
		return 2
	}
	return 3
}

// sentence keeps a culprit out for a while, and has it tried first next time. It lets anybody else back in.
func (s *suspect) sentence(guilty bool) {
	if s.account == nil {
		return
	}
	s.account.convicted = guilty
	if guilty {
		s.barUntil(time.Now().Add(barFor))
	} else {
		s.barUntil(time.Time{})
	}
}

func (s *suspect) name() string {
	if s.account == nil {
		return "none"
	}
	return s.account.name
}

// barUntil has the token's requests refused unread. Every client is anonymous at first, so those cannot be barred.
func (s *suspect) barUntil(end time.Time) {
	if s.account != nil {
		s.account.barredUntil.Store(&end)
	}
}

func (s *suspect) busy() bool {
	return slices.ContainsFunc(s.conns, func(c *conn) bool { return c.requests.Load() > 0 })
}
