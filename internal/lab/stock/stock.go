// Package stock sends requests as a program without the SDK would: one call for each, through
// an unmodified HTTP or gRPC library, to any ready node.
//
// It follows the advice of docs/stock-clients.md, and knows nothing else. It asks each node's /readyz,
// tries the other region after an error or 120 ms of silence, and waits before it sends a
// refused request again. It does not know where a market lives.
package stock

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/pause"
)

const (
	// silence is how long a call waits before the other region is tried, and how long
	// a node may leave its health check unanswered.
	silence    = 120 * time.Millisecond
	checkEvery = 50 * time.Millisecond
	// maxCalls bounds the goroutines. Beyond it, Send returns client.ErrBusy.
	maxCalls = 4000
	// maxStarted takes its place with a Starter, and bounds only memory.
	maxStarted = 100_000
	// One call in hedgeShare may try the other region while its first node still answers
	// others, after a burst of hedgeBurst. Any more would turn a stall into an overload.
	hedgeShare = 10
	hedgeBurst = 1000
)

// Stub calls one node through some library.
type Stub interface {
	// Invoke makes one call. An error that the node sent is a *connect.Error.
	Invoke(ctx context.Context, procedure string, request, response proto.Message) error
	// Ready makes one health check. It returns an error if the node gave no answer.
	Ready(ctx context.Context) (bool, error)
	Close()
}

// Starter is a Stub whose calls need no goroutine each.
type Starter interface {
	// Start begins a call and never blocks. done gets what Invoke would return, once, and from
	// another goroutine. Closing the Stub ends every call.
	Start(procedure string, request, response proto.Message, timeout time.Duration, done func(error))
	// Warm opens its connections, so that the first calls need not.
	Warm(ctx context.Context)
}

// Dial returns a stub for a node, without waiting for it.
type Dial func(cluster client.Cluster, url string) (Stub, error)

// Client has the methods of the SDK's that a load uses.
type Client struct {
	nodes     [2][]*node // By region.
	noResend  bool
	wheel     *wheel
	maxOpen   int64
	open      atomic.Int64
	hedgeDebt atomic.Int64 // Each hedge adds hedgeShare, and each new call pays one.

	ctx    context.Context // Ends when the Client is closed.
	cancel context.CancelFunc
	// parents end with ctx, and are for attempts to derive from. Each has a lock, and when
	// thousands of goroutines wait for one lock, Go's collector takes quadratic time.
	parents [64]context.Context
	closing sync.RWMutex // Keeps Close from missing a call that is starting.
	running sync.WaitGroup
}

// New connects to every node of the two regions. A load balancer may stand for its region.
// With noResend, a request is given up once every node that got it has refused it.
func New(cluster client.Cluster, dial Dial, noResend bool) (*Client, error) {
	c := &Client{noResend: noResend, maxOpen: maxCalls}
	c.ctx, c.cancel = context.WithCancel(context.Background())
	c.wheel = newWheel(c.ctx)
	for i := range c.parents {
		parent, cancel := context.WithCancel(context.Background())
		context.AfterFunc(c.ctx, cancel)
		c.parents[i] = parent
	}
	for _, n := range cluster.Nodes {
		region, takesBets := regions[n.Site]
		if !takesBets {
			continue
		}
		node, err := dialNode(cluster, n.URL, dial)
		if err != nil {
			c.Close()
			return nil, err
		}
		if _, ok := node.Stub.(Starter); ok {
			c.maxOpen = maxStarted
		}
		c.nodes[region] = append(c.nodes[region], node)
		c.running.Go(func() { node.watch(c.ctx) })
	}
	if len(c.nodes[north])+len(c.nodes[south]) == 0 {
		c.Close()
		return nil, errors.New(`no node has the site "north" or "south": name each node's site in the cluster file`)
	}
	return c, nil
}

type region int

const (
	north region = iota
	south
)

var (
	regions     = map[string]region{"north": north, "south": south}
	regionNames = [...]string{north: "north", south: "south"}
)

func (r region) other() region { return south - r }

// Warm waits until every node has answered, or for two seconds. It fails if none has.
func (c *Client) Warm(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, 2*time.Second)
	defer cancel()
	var answered bool
	var failure error
	for _, nodes := range c.nodes {
		for _, n := range nodes {
			for n.health.Load() == silent && pause.For(ctx, time.Millisecond) == nil {
			}
			if starter, ok := n.Stub.(Starter); ok && n.health.Load() != silent {
				starter.Warm(ctx)
			}
			answered = answered || n.health.Load() != silent
			if err := n.failure.Load(); err != nil {
				failure = *err
			}
		}
	}
	if !answered {
		return fmt.Errorf("no node answers: %w", cmp.Or(failure, ctx.Err()))
	}
	return nil
}

// Send starts a call, which must have a Via, a Deadline and an Observer. It never blocks.
func (c *Client) Send(request client.Call) error {
	c.closing.RLock()
	defer c.closing.RUnlock()
	if c.ctx.Err() != nil {
		return client.ErrClosed
	}
	if c.open.Add(1) > c.maxOpen {
		c.open.Add(-1)
		return client.ErrBusy
	}
	if c.hedgeDebt.Load() > 0 {
		c.hedgeDebt.Add(-1)
	}
	c.running.Add(1)
	(&call{Call: request, client: c, next: regions[request.Via]}).advance(0)
	return nil
}

// Close ends every call, and returns once their callbacks have.
func (c *Client) Close() {
	c.closing.Lock()
	c.cancel()
	c.closing.Unlock()
	c.running.Wait()
}

// mayHedge throttles hedges, as gRPC's own hedging does.
func (c *Client) mayHedge() bool {
	if c.hedgeDebt.Load() >= hedgeShare*hedgeBurst {
		return false
	}
	c.hedgeDebt.Add(hedgeShare)
	return true
}

// pick draws one of a region's nodes that are at least this healthy, or returns nil.
func (c *Client) pick(r region, least health) (chosen *node) {
	candidates := 0
	for _, n := range c.nodes[r] {
		if n.health.Load() < least {
			continue
		}
		candidates++
		if rand.N(candidates) == 0 {
			chosen = n
		}
	}
	return chosen
}

type health = int32

const (
	silent health = iota
	notReady
	ready
)

// node is a stub, and the result of its last health check.
type node struct {
	Stub
	checks  Stub // With a connection of its own, as a health checker has.
	health  atomic.Int32
	failure atomic.Pointer[error]
	heardAt atomic.Int64 // When it last answered anything, in Unix nanoseconds.
}

func dialNode(cluster client.Cluster, url string, dial Dial) (*node, error) {
	calls, err := dial(cluster, url)
	if err != nil {
		return nil, err
	}
	checks, err := dial(cluster, url)
	if err != nil {
		calls.Close()
		return nil, err
	}
	return &node{Stub: calls, checks: checks}, nil
}

func (n *node) heard() { n.heardAt.Store(time.Now().UnixNano()) }

func (n *node) silentFor() time.Duration { return time.Since(time.Unix(0, n.heardAt.Load())) }

// watch checks the node until ctx ends, and then closes it.
func (n *node) watch(ctx context.Context) {
	defer n.Close()
	defer n.checks.Close()
	for {
		n.check(ctx)
		if pause.For(ctx, checkEvery) != nil {
			return
		}
	}
}

// check does not take a node for silent while it answers calls.
func (n *node) check(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	slow := time.AfterFunc(silence, func() {
		if n.silentFor() > silence/2 {
			n.health.Store(silent)
		}
	})
	isReady, err := n.checks.Ready(ctx)
	slow.Stop()
	if err != nil {
		n.failure.Store(&err)
		n.health.Store(silent)
		return
	}
	n.heard()
	if isReady {
		n.health.Store(ready)
	} else {
		n.health.Store(notReady)
	}
}
