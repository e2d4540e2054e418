package main

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/url"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
)

const (
	probeEvery = 100 * time.Millisecond
	probeLimit = 500 * time.Millisecond // a node that is silent for longer gets no new bets
	redialWait = 5 * time.Second        // a connection that is silent for longer is given up
)

// Node is a node. Only the nemesis's clients know of the witness, and of nodes that are not members.
type Node struct{ Name, Site, URL string }

func (n Node) region() int { return slices.Index(sites[:], n.Site) }

// Cluster watches the nodes, and says where to send each shard's requests.
type Cluster struct {
	Token, CA string
	Nodes     []Node

	shards int // for each home
	// Each region's entrances, among the nodes that are ready, and among all that answer.
	ready, answering atomic.Pointer[[2][]uint8]

	mu        sync.Mutex
	views     []*pb.GetStatusResponse // nil while a node is silent
	sightings map[Sighting]time.Time

	// For the nemesis:
	detailed bool                  // views are whole, and not just routes
	heard    []Heard               // each node's last view, however old
	registry *pb.GetStatusResponse // the view with the newest list of members
}

// Heard is a view, and when it was asked for.
type Heard struct {
	*pb.GetStatusResponse
	asked time.Time
}

// member needs c.mu.
func (c *Cluster) member(n int) bool {
	return c.registry == nil || slices.ContainsFunc(c.registry.Nodes, func(m *pb.Node) bool { return m.Name == c.Nodes[n].Name })
}

func (c *Cluster) isMember(n int) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.member(n)
}

// openCluster watches the regions' nodes in a cluster.json or, in detail, all the nodes that are given.
func openCluster(path string, nodes ...Node) (*Cluster, error) {
	raw, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	c := &Cluster{sightings: map[Sighting]time.Time{}}
	if err := json.Unmarshal(raw, c); err != nil {
		return nil, err
	}
	c.Nodes = slices.DeleteFunc(c.Nodes, func(n Node) bool { return n.Site == "witness" })
	if c.detailed = nodes != nil; c.detailed {
		c.Nodes = nodes
	}
	c.views, c.heard = make([]*pb.GetStatusResponse, len(c.Nodes)), make([]Heard, len(c.Nodes))
	for n := range c.Nodes {
		go c.watch(n)
	}
	for range 600 {
		if time.Sleep(probeEvery); c.ready.Load() != nil {
			return c, nil
		}
	}
	return nil, errors.New("no node became ready")
}

type codec struct{}

func (codec) Name() string { return "proto" }
func (codec) Marshal(v any) ([]byte, error) {
	return v.(interface{ MarshalVT() ([]byte, error) }).MarshalVT()
}
func (codec) Unmarshal(b []byte, v any) error {
	return v.(interface{ UnmarshalVT([]byte) error }).UnmarshalVT(b)
}

func (c *Cluster) dial(n int) *grpc.ClientConn {
	u, err := url.Parse(c.Nodes[n].URL)
	must(err)
	creds := insecure.NewCredentials()
	if u.Scheme == "https" {
		roots := x509.NewCertPool()
		roots.AppendCertsFromPEM([]byte(c.CA))
		creds = credentials.NewTLS(&tls.Config{RootCAs: roots})
	}
	conn, err := grpc.NewClient("passthrough:///"+u.Host, grpc.WithTransportCredentials(creds),
		grpc.WithInitialWindowSize(8<<20), grpc.WithInitialConnWindowSize(8<<20),
		grpc.WithConnectParams(grpc.ConnectParams{
			Backoff:           backoff.Config{BaseDelay: probeEvery, Multiplier: 1.5, MaxDelay: probeLimit},
			MinConnectTimeout: 2 * time.Second,
		}),
		grpc.WithDefaultCallOptions(grpc.ForceCodec(codec{}), grpc.MaxCallRecvMsgSize(256<<20)))
	must(err)
	return conn
}

func (c *Cluster) authorized(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+c.Token)
}

func (c *Cluster) call(conn *grpc.ClientConn, limit time.Duration, method string, in, out any) error {
	ctx, cancel := context.WithTimeout(c.authorized(context.Background()), limit)
	defer cancel()
	return conn.Invoke(ctx, "/homeward.v1."+method, in, out)
}

func (c *Cluster) stream(ctx context.Context, conn *grpc.ClientConn, method string) (grpc.ClientStream, error) {
	return conn.NewStream(c.authorized(ctx), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, "/homeward.v1."+method)
}

func (c *Cluster) watch(n int) {
	conn, heard := c.dial(n), time.Now()
	for {
		view, asked := new(pb.GetStatusResponse), time.Now()
		if c.call(conn, probeLimit, "ClusterService/GetStatus", &pb.GetStatusRequest{RoutesOnly: !c.detailed}, view) == nil {
			heard = time.Now()
		} else if time.Since(heard) > redialWait/4 {
			conn.Close()
			conn, heard = c.dial(n), time.Now()
		}
		c.learn(n, view, asked)
		time.Sleep(probeEvery)
	}
}

func (c *Cluster) index(name string) int {
	return slices.IndexFunc(c.Nodes, func(n Node) bool { return n.Name == name })
}

// learn takes in one node's view, and works out the entrances again.
func (c *Cluster) learn(n int, view *pb.GetStatusResponse, asked time.Time) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.views[n] = nil; len(view.Routes) > 0 {
		c.views[n], c.heard[n] = view, Heard{view, asked}
		if c.registry == nil || view.RegistryPosition > c.registry.RegistryPosition {
			c.registry = view
		}
		if c.shards == 0 {
			c.shards = int(view.ShardsPerHome)
		}
	}
	for s, r := range view.Routes { // North's shards come first
		if key := (Sighting{Shard: s, Epoch: r.Epoch, Owner: r.Owner}); r.Owner != "" && c.sightings[key].IsZero() {
			if r.Shard != shardName(s, int(view.ShardsPerHome)) {
				must(fmt.Errorf("route %d is %s", s, r.Shard))
			}
			c.sightings[key] = time.Now()
		}
	}
	c.route(&c.answering, false)
	c.route(&c.ready, true)
}

func (c *Cluster) route(table *atomic.Pointer[[2][]uint8], readyOnly bool) {
	var routes [2][]uint8
	for region := range routes {
		var up []int
		for i, v := range c.views {
			if v != nil && (v.Ready || !readyOnly) && c.Nodes[i].region() == region && c.member(i) {
				up = append(up, i)
			}
		}
		for s := 0; len(up) > 0 && s < 2*c.shards; s++ {
			best, epoch := up[s%len(up)], uint64(0)
			for _, i := range up {
				r := c.views[i].Routes[s]
				for _, name := range r.Entrances {
					if e := c.index(name); r.Epoch > epoch && slices.Contains(up, e) {
						best, epoch = e, r.Epoch
					}
				}
			}
			routes[region] = append(routes[region], uint8(best))
		}
	}
	if routes[0] != nil || routes[1] != nil { // with no node left, the old routes are as good as any
		table.Store(&routes)
	}
}

func shardName(s, perHome int) string { return fmt.Sprintf("%s/%d", sites[s/perHome], s%perHome) }

// entrance picks a node in the region, or in the other if none there is ready.
func (c *Cluster) entrance(region, shard int) uint8 {
	return pick(c.ready.Load(), region, shard)
}

// fallback makes do with a node that is not ready, which may still own shards.
func (c *Cluster) fallback(region, shard int) uint8 {
	return pick(c.answering.Load(), region, shard)
}

func pick(routes *[2][]uint8, region, shard int) uint8 {
	if routes[region] == nil {
		region = 1 - region
	}
	return routes[region][shard]
}

func (c *Cluster) anyIn(region int) int {
	for {
		if n := rand.IntN(len(c.Nodes)); c.Nodes[n].region() == region && c.isMember(n) {
			return n
		}
	}
}

// anyAnswering picks any node that answers for its status, ready or not, in one of the first so many sites.
func (c *Cluster) anyAnswering(sites int) int {
	c.mu.Lock()
	defer c.mu.Unlock()
	for try := 0; ; try++ {
		if n := rand.IntN(len(c.Nodes)); c.Nodes[n].region() < sites && (try > 50 || c.views[n] != nil && c.member(n)) {
			return n
		}
	}
}

// Link keeps a two-way stream open to one node, and batches whatever has queued onto it.
type Link[T any] struct {
	mu    sync.Mutex
	queue []T
	wake  chan struct{}
}

const maxQueue, maxBatch = 20_000, 1000

// push reports false if the stream is too far behind. The caller's timer then tries again.
func (l *Link[T]) push(v T) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.queue) >= maxQueue {
		return false
	}
	l.queue = append(l.queue, v)
	return true
}

func (l *Link[T]) flush() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

func (l *Link[T]) take() []T {
	l.mu.Lock()
	defer l.mu.Unlock()
	taken := l.queue
	l.queue = nil
	return taken
}

func openLink[T any](ctx context.Context, wg *sync.WaitGroup, c *Cluster, n int, method string, encode func([]T) any, receive func(grpc.ClientStream) error) *Link[T] {
	l := &Link[T]{wake: make(chan struct{}, 1)}
	connect := func() {
		conn := c.dial(n)
		defer conn.Close()
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		watchdog := time.AfterFunc(redialWait, cancel)
		s, err := c.stream(ctx, conn, method)
		if watchdog.Stop(); err != nil {
			return
		}
		var waiting atomic.Bool
		wg.Go(func() {
			defer cancel()
			for receive(s) == nil {
				watchdog.Stop()
				waiting.Store(false)
			}
		})
		for {
			select {
			case <-ctx.Done():
				return
			case <-l.wake:
			}
			for batch := range slices.Chunk(l.take(), maxBatch) {
				if !waiting.Swap(true) {
					watchdog.Reset(redialWait)
				}
				if s.SendMsg(encode(batch)) != nil {
					return
				}
			}
		}
	}
	wg.Go(func() {
		for ctx.Err() == nil {
			connect()
			time.Sleep(probeEvery)
			l.take() // lost with the stream
		}
	})
	return l
}
