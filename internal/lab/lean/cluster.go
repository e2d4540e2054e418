package lean

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/url"
	"sync"
	"sync/atomic"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/pause"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

const (
	// silence is how long a request waits before the other region is tried, and how long
	// a node may leave its health check unanswered.
	silence    = 120 * time.Millisecond
	checkEvery = 50 * time.Millisecond
	// warmWithin bounds the wait for nodes and connections before a load begins. Some may be down.
	warmWithin = 2 * time.Second
)

// Cluster is what the senders of one load know of the nodes: which answer, and where each shard is.
type Cluster struct {
	given  client.Cluster
	nodes  []*node
	in     [2][]*node // By region.
	routes [2]atomic.Pointer[routes]

	open      context.Context
	close     context.CancelFunc
	following sync.Once // The routes are asked for only once a sender needs them.
	running   sync.WaitGroup
}

// Bypass leads past the relay of a cluster on this machine, which would spend more on a small message than its
// sender does. It returns where the node with a client address really listens, and whether its machine is
// switched off. While it is, a sender hides every failure from itself, since a dead machine resets nothing.
type Bypass func(address string) (target string, off *atomic.Bool)

// Watch starts to check the nodes of both regions. A load balancer may stand for its region.
// The bypass may be nil. The caller must close the Cluster, after its senders.
func Watch(given client.Cluster, bypass Bypass) (*Cluster, error) {
	return watch(given, bypass, overHTTP1(1))
}

func watch(given client.Cluster, bypass Bypass, checker dial) (*Cluster, error) {
	given, err := given.Checked()
	if err != nil {
		return nil, err
	}
	c := &Cluster{given: given}
	for _, listed := range given.Nodes {
		r, takesBets := regionsByName[listed.Site]
		if !takesBets {
			continue
		}
		n := &node{name: listed.Name, index: len(c.nodes), region: r, checks: checker(given, listed.URL), off: new(atomic.Bool)}
		if n.url, err = url.Parse(listed.URL); err != nil {
			return nil, err
		}
		if n.address = addressOf(n.url); bypass != nil {
			n.address, n.off = bypass(n.address)
		}
		c.nodes, c.in[r] = append(c.nodes, n), append(c.in[r], n)
	}
	if len(c.nodes) == 0 {
		return nil, errors.New(`no node has the site "north" or "south": name each node's site in the cluster file`)
	}
	c.open, c.close = context.WithCancel(context.Background())
	for _, n := range c.nodes {
		c.running.Go(func() { n.watch(c.open) })
	}
	return c, nil
}

// Close ends the checks. It may be called more than once.
func (c *Cluster) Close() {
	c.close()
	c.running.Wait()
}

// Warm waits until every node has answered, or for two seconds. It fails if none has.
func (c *Cluster) Warm(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, warmWithin)
	defer cancel()
	var answered bool
	var failure error
	for _, n := range c.nodes {
		for n.silent() && pause.For(ctx, time.Millisecond) == nil {
		}
		answered = answered || !n.silent()
		if err := n.failure.Load(); err != nil {
			failure = *err
		}
	}
	if !answered {
		return fmt.Errorf("no node answers: %w", cmp.Or(failure, ctx.Err()))
	}
	return nil
}

// Nodes counts those that take bets.
func (c *Cluster) Nodes() int { return len(c.nodes) }

type region uint8

const (
	north region = iota
	south
)

var regionsByName = map[string]region{"north": north, "south": south}

func regionOf(site history.Sites) region {
	if site == history.South {
		return south
	}
	return north
}

func (r region) other() region       { return south - r }
func (r region) site() history.Sites { return history.North << r }

type health = int32

const (
	silent health = iota
	notReady
	ready
)

// node is one that takes bets, and the result of its last health check.
type node struct {
	name    string
	index   int // In Cluster.nodes.
	region  region
	url     *url.URL
	address string       // What a sender's own sockets dial.
	off     *atomic.Bool // See Bypass.

	checks  stub // With connections of its own, as a health checker has.
	health  atomic.Int32
	failure atomic.Pointer[error]
	heardAt atomic.Int64 // When it last answered anything, in Unix nanoseconds.
}

func (n *node) silent() bool { return n.health.Load() == silent }

func (n *node) heard(at time.Time) { n.heardAt.Store(at.UnixNano()) }

func (n *node) silentFor() time.Duration { return time.Since(time.Unix(0, n.heardAt.Load())) }

func (n *node) watch(ctx context.Context) {
	defer n.checks.close()
	for {
		n.check(ctx)
		if pause.For(ctx, checkEvery) != nil {
			return
		}
	}
}

// check does not take a node for silent while it answers requests.
func (n *node) check(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	slow := time.AfterFunc(silence, func() {
		if n.silentFor() > silence/2 {
			n.health.Store(silent)
		}
	})
	isReady, err := n.checks.ready(ctx)
	slow.Stop()
	if err != nil {
		n.failure.Store(&err)
		if n.silentFor() > checkEvery/2 {
			n.health.Store(silent)
		}
		return
	}
	n.heard(time.Now())
	if isReady {
		n.health.Store(ready)
	} else {
		n.health.Store(notReady)
	}
}
