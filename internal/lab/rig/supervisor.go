package rig

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/ops/devdir"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/transport/credentials"
)

const (
	// stragglerWait is how long the start waits for every node to be ready.
	// After that one will do: it knows an owner for each shard, and the others
	// may have a long history to rebuild.
	stragglerWait = 15 * time.Second
	// waitingAfter is how long a start may take before it is worth explaining.
	waitingAfter = 2 * time.Second
	// stopTimeout is how long a node has between SIGTERM and SIGKILL.
	stopTimeout = 4 * time.Second
)

// Events tells Supervise's caller what happens. Every field is required.
type Events struct {
	Waiting func(Summary) // No node is ready yet. It is called again at doubling intervals.
	Ready   func(Summary)
	Exited  func(Exit) // It is called from another goroutine.
}

// Summary describes a cluster whose nodes have been started.
type Summary struct {
	Config                 *config.Config
	Cluster                client.Cluster // Set once it is ready.
	Dir, Logs, ClusterFile string
	Reused                 bool // The data is from an earlier run.
}

type supervisor struct {
	opts    Options
	network *network
	machine machine
	exits   exitLog

	mu       sync.Mutex // Lets one fault at a time at the nodes.
	nodes    map[topology.NodeID]*node
	stopping bool
}

// Supervise runs a cluster until ctx ends, and then stops every node.
func Supervise(ctx context.Context, o Options, events Events) error {
	if err := o.resolve(); err != nil {
		return err
	}
	s := &supervisor{opts: o, network: newNetwork(), nodes: make(map[topology.NodeID]*node)}
	s.exits.report = events.Exited
	defer s.network.close()
	unlock, err := s.lock()
	if err != nil {
		return err
	}
	defer unlock()

	summary := Summary{Dir: o.Dir, Logs: s.path(logsDir), ClusterFile: s.path(devdir.ReadyFile), Reused: devdir.Exists(o.Dir)}
	if summary.Config, err = s.prepare(); err != nil {
		return err
	}
	defer s.stopNodes()
	if err := s.startNodes(summary.Config); err != nil {
		return err
	}
	control, err := s.serveControl()
	if err != nil {
		return err
	}
	defer control.Close()
	if err := s.found(ctx, summary.Config); err != nil {
		return err
	}
	if err := s.awaitReady(ctx, summary, events); err != nil || ctx.Err() != nil {
		return err
	}
	if err := s.publish(ctx, summary.Config); err != nil {
		return err
	}
	if summary.Cluster, err = s.access(summary.Config); err != nil {
		return err
	}
	events.Ready(summary)
	<-ctx.Done()
	return nil
}

func (s *supervisor) path(name string) string { return filepath.Join(s.opts.Dir, name) }

// lock keeps a second supervisor out of the folder. It removes the files that
// say that a cluster is running, both now and at the end.
func (s *supervisor) lock() (unlock func(), err error) {
	if !devdir.Exists(s.opts.Dir) {
		if _, err := os.Stat(s.path(bootstrap.ConfigFile)); err == nil {
			return nil, fmt.Errorf("%s holds a cluster that `homeward dev` did not make: run that one with `homeward serve`, or choose another --dir", s.opts.Dir)
		}
	}
	if err := os.MkdirAll(s.opts.Dir, 0o755); err != nil {
		return nil, err
	}
	f, err := os.OpenFile(s.path(lockFile), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(f.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		f.Close()
		return nil, fmt.Errorf("a cluster is already running in %s: stop it, or choose another --dir", s.opts.Dir)
	}
	withdraw := func() {
		os.Remove(s.path(devdir.ReadyFile))
		os.Remove(s.path(devdir.ControlFile))
	}
	withdraw()
	return func() {
		withdraw()
		f.Close()
	}, nil
}

func (s *supervisor) startNodes(c *config.Config) error {
	s.machine = divide(usableCores(), runtime.GOMAXPROCS(0), c.FounderIDs())
	if s.machine.divided() {
		if err := confine(os.Getpid(), s.machine.rest); err != nil {
			return fmt.Errorf("keep the relay off the nodes' cores: %w", err)
		}
	}
	for _, n := range c.Nodes {
		s.nodes[n.ID] = &node{
			threads: s.machine.threads,
			cores:   s.machine.coresOf(n.ID),
			Node:    n,
			command: []string{s.opts.Binary, "serve", "--config", s.path(bootstrap.ConfigFile), "--node", n.ID.String()},
			log:     filepath.Join(s.path(logsDir), n.ID.String()+".log"),
			power:   s.network.power[n.ID],
			exits:   &s.exits,
		}
		if err := s.nodes[n.ID].start(); err != nil {
			return err
		}
	}
	return nil
}

func (s *supervisor) stopNodes() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stopping = true
	var stopped sync.WaitGroup
	for _, n := range s.nodes {
		stopped.Go(n.stop)
	}
	stopped.Wait()
}

// awaitReady returns nil if ctx ends, since that is a request to stop.
func (s *supervisor) awaitReady(ctx context.Context, summary Summary, events Events) error {
	c, explainAfter := summary.Config, waitingAfter
	cluster, err := s.access(c)
	if err != nil {
		return err
	}
	probe := &http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true, TLSClientConfig: cluster.TLS()}}
	for began := time.Now(); ctx.Err() == nil; time.Sleep(pollEvery) {
		ready := s.countReady(probe, c)
		if exits := s.exits.list(); len(exits) > 0 {
			return errors.New(exits[0].String())
		}
		late := time.Since(began) > stragglerWait
		if ready >= len(cluster.Nodes) || late && ready > 0 {
			s.exits.startReporting()
			return nil
		}
		if waited := time.Since(began); ready == 0 && waited > explainAfter {
			events.Waiting(summary)
			explainAfter = 2 * waited
		}
	}
	return nil
}

func (s *supervisor) countReady(probe *http.Client, c *config.Config) (ready int) {
	for _, n := range c.Nodes {
		response, err := probe.Get(s.opts.scheme() + n.APIListen + "/readyz")
		if err != nil {
			continue
		}
		response.Body.Close()
		if response.StatusCode == http.StatusOK {
			ready++
		}
	}
	return ready
}

// publish writes cluster.json.
func (s *supervisor) publish(ctx context.Context, c *config.Config) error {
	unlock, err := bootstrap.Lock(ctx, s.opts.Dir, func(string) {}) // A node may be being added.
	if err != nil {
		return err
	}
	defer unlock()
	cluster, err := s.access(c)
	if err != nil {
		return err
	}
	return devdir.Keyring{File: s.path(devdir.ReadyFile)}.Save(cluster)
}

// access returns how clients reach the cluster in this run.
func (s *supervisor) access(c *config.Config) (client.Cluster, error) {
	stored, err := devdir.Keyring{File: s.path(devdir.StoredFile)}.Load()
	if err != nil {
		return client.Cluster{}, err
	}
	cluster := client.Cluster{Token: stored.Token, OperatorToken: stored.OperatorToken}
	if s.opts.TLS {
		bundle, err := os.ReadFile(s.path(credentials.CAFile))
		if err != nil {
			return client.Cluster{}, err
		}
		cluster.CA = string(bundle)
	}
	for _, n := range c.Nodes {
		if slices.ContainsFunc(stored.Nodes, devdir.Named(n)) {
			cluster.Nodes = append(cluster.Nodes, devdir.ClientNode(n))
		}
	}
	return cluster, nil
}
