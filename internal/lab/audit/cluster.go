package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/probe"
)

const (
	answerTimeout = 10 * time.Second      // Bounds one call to one node.
	retryPause    = 50 * time.Millisecond // Comes before a call is tried on the next.

	// maxFetching bounds the records asked of a region at once. A node refuses
	// pages once they queue, and a refused read could lose every race for a minute.
	// Even a short page takes a place in that queue, and weighs leastPage.
	maxFetching, leastPage = 48_000, 64
)

// cluster is the nodes that the audit reads from.
type cluster struct {
	access   client.Cluster
	nodes    *probe.Nodes
	streams  map[*probe.Node]*client.Client
	owners   *client.Client // Knows every node that answers, and asks the owner where it can.
	regions  []*region
	anywhere region // The nodes of all regions.
	patience time.Duration
}

// region is the nodes of one region that answered when the audit began.
type region struct {
	site  history.Sites
	nodes []*probe.Node
	turn  atomic.Uint32
	pages *semaphore.Weighted // Counts the records being fetched.

	mu      sync.Mutex
	failure error // Why the region cannot be audited. Once set, it is asked no more.
}

func dial(ctx context.Context, o Options) (*cluster, error) {
	nodes, err := probe.Dial(ctx, o.Cluster)
	if err != nil {
		return nil, err
	}
	c := &cluster{access: o.Cluster, nodes: nodes, patience: cmp.Or(o.Patience, DefaultPatience)}
	statuses := nodes.Statuses(ctx, answerTimeout)
	for _, site := range []history.Sites{history.North, history.South} {
		if site.String() == o.Without {
			continue
		}
		r := &region{site: site, pages: semaphore.NewWeighted(maxFetching)}
		for _, n := range nodes.All {
			if history.SiteOf(n.Name) == site && statuses[n.Name] != nil {
				r.nodes = append(r.nodes, n)
			}
		}
		if len(r.nodes) == 0 {
			r.giveUp(errors.New("none of its nodes answers"))
		}
		c.regions = append(c.regions, r)
		c.anywhere.nodes = append(c.anywhere.nodes, r.nodes...)
	}
	if len(c.anywhere.nodes) == 0 {
		nodes.Close()
		return nil, errors.New("no node of a region to be audited answers: start the cluster, and audit again")
	}
	c.streams = make(map[*probe.Node]*client.Client)
	if c.owners, err = openStreams(o.Cluster, c.anywhere.nodes...); err != nil {
		nodes.Close()
		return nil, err
	}
	for _, n := range c.anywhere.nodes {
		stream, err := openStreams(o.Cluster, n)
		if err != nil {
			c.close()
			return nil, err
		}
		c.streams[n] = stream
	}
	return c, nil
}

func (c *cluster) close() {
	for _, stream := range c.streams {
		stream.Close()
	}
	c.owners.Close()
	c.nodes.Close()
}

func (c *cluster) coverage() (audited []string, missed map[string]string) {
	missed = map[string]string{}
	for _, r := range c.regions {
		if err := r.failed(); err != nil {
			missed[r.site.String()] = err.Error()
		} else {
			audited = append(audited, r.site.String())
		}
	}
	return audited, missed
}

func (r *region) giveUp(why error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.failure = cmp.Or(r.failure, why)
}

func (r *region) failed() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.failure
}

// persist tries a call on the region's nodes in turn, until it succeeds or patience runs out.
func (c *cluster) persist(ctx context.Context, r *region, call func(context.Context, *probe.Node) error) error {
	deadline := time.Now().Add(c.patience)
	for {
		if err := cmp.Or(ctx.Err(), r.failed()); err != nil {
			return err
		}
		n := r.nodes[int(r.turn.Add(1))%len(r.nodes)]
		attempt, cancel := context.WithTimeout(ctx, answerTimeout)
		err := call(attempt, n)
		cancel()
		if err == nil {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("after trying for %s, %s: %w", c.patience, n.Name, err)
		}
		time.Sleep(retryPause)
	}
}
