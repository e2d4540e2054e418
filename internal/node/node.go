// Package node drives a process's replicas with real disks, sockets and clocks,
// and takes each call to a replica that can answer it.
//
// It adds no rule of its own about what is safe: that is package shard's work.
// It promises that a shard's Effects are carried out in order, that a write is
// reported as synced only when it is, and that a node whose storage fails or
// whose invariants break stops at once.
//
// A call's way, in order:
//
//	router.go     to a replica here, or to one on another node (away.go)
//	routes.go     which replica that should be
//	inbox.go      where calls and messages wait for the loop
//	admission.go  which calls go first, and which are refused
//	loop.go       the turns in which the replicas (replica.go) are driven
//	serve.go      the heavy part of a turn, on as many cores as it needs
//	pace.go       how often it turns and seals
//	outbox.go     gathering frames for other nodes; frames.go takes theirs apart
//
// Beside the loop:
//
//	watch.go      the chores
//	pulse.go      what nodes say of themselves; neighbors.go keeps what was heard
//	roster.go     who the nodes are, and which should keep each shard
//	registrar.go  how a change to that spreads; amend.go makes one
//	confirm.go    making sure that no such change has been missed
//	leave.go      stopping without anyone waiting for a lease
//	space.go      what a disk that fills up means for the replicas
//	heal.go       mending the disk while the node runs
//	repair.go     which failures a new Start can mend
//	excerpts.go   reading the logs for the feed; fetches.go asks other nodes to
//	status.go     what operators see, with origin.go, metrics.go and gauges.go
//	events.go     what the console shows, with sampler.go and notes.go
package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"runtime/debug"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/storage/index"
	"github.com/kestrel-odds/homeward/internal/storage/store"
	"github.com/kestrel-odds/homeward/internal/transport/credentials"
	"github.com/kestrel-odds/homeward/internal/transport/peer"
)

const (
	// settle is how long a returning replica must stay healthy before it gets a shard back.
	settle = 3 * time.Second
	// catchUpBytesPerSecond bounds what a node reads for replicas that lag.
	catchUpBytesPerSecond = 32 << 20
)

// Options are all required.
type Options struct {
	Config      *config.Config
	Credentials *credentials.Folder
	Self        topology.NodeID
	Metrics     prometheus.Registerer
	Log         *slog.Logger
}

// Node is one running member of a cluster. Any goroutine may call it.
type Node struct {
	Options
	boot    topology.Boot
	started time.Time
	shards  []topology.ShardID // All of the cluster's.

	disk    *store.Disk
	indexes *index.Store // Nil at the witness.
	mesh    *peer.Mesh

	loop      loop
	replicas  []*replica // By slot. Those that the node does not keep are dormant.
	neighbors neighbors
	router    router
	roster    atomic.Pointer[roster]
	registrar registrar
	leaving   atomic.Bool
	wasReady  atomic.Bool // In this boot.
	room      atomic.Pointer[room]
	fetches   fetches
	origin    atomic.Pointer[[]byte] // See Status.Origin.
	metrics   metrics
	events    events
	sampler   sampler
	notes     chan []byte

	running chan struct{} // Closed once all of the above is set.
	ctx     context.Context
	stop    context.CancelCauseFunc
	workers sync.WaitGroup
}

// Start opens the node's storage and joins the cluster.
func Start(o Options) (*Node, error) {
	n := &Node{
		Options: o, boot: topology.Boot(rand.Uint64() | 1), started: time.Now(),
		registrar: registrar{offered: make(chan *registry.Registry, 1), doubts: make(chan chan<- error)},
		shards:    topology.Shards(o.Config.Shards),
		running:   make(chan struct{}),
		notes:     make(chan []byte, maxNotes),
	}
	n.ctx, n.stop = context.WithCancelCause(context.Background())
	n.loop = loop{
		Node: n, inbox: inbox{wake: make(chan struct{}, 1)}, outbox: outbox{node: n},
		catchUp: sharedBudget{budget: shard.Budget{BytesPerSecond: catchUpBytesPerSecond}},
	}
	n.neighbors.init(n)
	n.fetches.init(n)
	if err := n.open(); err != nil {
		n.stop(err)
		return nil, n.Close()
	}
	n.follow(n.roster.Load())
	n.router.init(n)
	n.metrics.init(n)
	n.checkRoom()
	close(n.running)
	n.spawn(n.loop.run)
	n.spawn(n.watch)
	n.spawn(n.healLog)
	n.spawn(n.scrubIndex)
	n.spawn(n.tradeRegistries)
	n.spawn(n.readRegistry)
	n.spawn(n.makeRegistryCurrent)
	n.spawn(func() { n.settleDoubts(n.confirmRegistry) })
	n.spawn(n.learnOrigin)
	return n, nil
}

func (n *Node) open() (err error) {
	defer func() {
		if p := recover(); p != nil {
			err = n.asError(p)
		}
	}()
	if n.disk, err = store.Open(n.dataDir(), n.Config.Charter(), n.Self, store.Options{Log: n.Log}); err != nil {
		return err
	}
	if found := n.disk.Found(); found != store.Intact {
		n.Log.Warn("this node will rebuild itself from its peers before it votes or answers", "disk", found.String())
	}
	if n.Self.Site().IsRegion() {
		if n.indexes, err = index.Open(n.disk.IndexDir(), index.Options{Log: n.Log, Shards: len(n.shards)}); err != nil {
			return err
		}
	}
	n.roster.Store(n.newRoster(n.savedRegistry()))
	if err := n.openReplicas(); err != nil {
		return err
	}
	n.mesh, err = peer.Listen(peer.Options{
		Config: n.Config, Credentials: n.Credentials, Self: n.Self, Boot: n.boot, Peers: n.contacts(n.roster.Load().Registry), Receive: n.receive, Log: n.Log,
		Disk: func() (topology.Incarnation, topology.Mark) { return n.disk.Incarnation(), n.disk.Mark() },
	})
	return err
}

func (n *Node) dataDir() string {
	self, _ := n.Config.Node(n.Self)
	return self.DataDir
}

func (n *Node) now() shard.Time {
	t := time.Now()
	return shard.Time{Mono: lease.Instant(t.Sub(n.started)), Wall: ledger.Micros(t.UnixMicro())}
}

// spawn runs one of the node's goroutines.
func (n *Node) spawn(run func()) { n.workers.Go(func() { n.guard(run) }) }

// guard stops the whole node if run panics.
func (n *Node) guard(run func()) {
	defer func() {
		if p := recover(); p != nil {
			n.stop(n.asError(p))
		}
	}()
	run()
}

func (n *Node) asError(panicked any) error {
	err, ok := panicked.(error)
	if !ok {
		err = fmt.Errorf("%v", panicked)
	}
	if !Repairable(err) {
		n.Log.Error("stopping", "error", err, "stack", string(debug.Stack()))
	}
	return err
}

// Recover lets those of this node's shards that have no owner elect one without the given nodes.
func (n *Node) Recover(p lease.Permission) error {
	for _, id := range p.Without {
		if n.roster.Load().Node(id).State == registry.Removed {
			return fmt.Errorf("the cluster has no node %v", id)
		}
	}
	n.Log.Warn("an operator has given up on some nodes", "without", p.Without, "accept_loss", p.AcceptLoss)
	n.eachShard(func(s *shard.Shard, now shard.Time) { s.Recover(now, p) })
	return nil
}

// eachShard has the loop call f on each replica, soon.
func (n *Node) eachShard(f func(*shard.Shard, shard.Time)) {
	n.loop.inbox.post(func(news *news) { news.errands = append(news.errands, f) })
}

// Failed is closed when the node has stopped by itself. Close then says why.
func (n *Node) Failed() <-chan struct{} { return n.ctx.Done() }

// Close stops the node, and returns what made it fail, if anything did. If that
// error is Repairable, the storage is left such that a new Start will mend it.
func (n *Node) Close() error {
	n.stop(nil)
	n.workers.Wait()
	n.registrar.adopt.Lock() // An Amend may be saving its change.
	defer n.registrar.adopt.Unlock()
	if n.mesh != nil {
		n.mesh.Close()
	}
	cause := context.Cause(n.ctx)
	if errors.Is(cause, context.Canceled) {
		cause = nil
	}
	return errors.Join(cause, n.closeStorage(cause))
}
