// Package rig runs a whole cluster on one machine, and breaks it on request.
//
// Each node is a real process with its own disk. Every link between nodes, and
// every client connection but those of [Rig.Bypass], passes through a relay in the
// supervisor, which is the process that `homeward dev` runs. The nodes cannot tell that they are
// being tested. On Linux they die with the supervisor, however it dies.
//
// Supervise is the supervisor. Attach reaches one that is running, and Start
// runs one as a child, so that a load generator's pauses never delay the relay.
package rig

import (
	"context"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/ops/devdir"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

// What the rig keeps in its folder, beside the files that package devdir names.
const (
	lockFile = "dev.lock"
	logsDir  = "logs"
)

const (
	pollEvery    = 20 * time.Millisecond
	startTimeout = 2 * time.Minute
)

// Rig is a running cluster that this process started.
type Rig struct {
	*Control
	dir        string
	cluster    atomic.Pointer[client.Cluster]
	machines   []config.Node
	off        []atomic.Bool // Of each machine, for Bypass.
	supervisor *child
	log        string
	close      func() error
}

// Start runs a cluster, and returns once every shard has an owner and
// cluster.json is written. ctx bounds only the start.
func Start(ctx context.Context, o Options) (*Rig, error) {
	if err := o.resolve(); err != nil {
		return nil, err
	}
	r := &Rig{dir: o.Dir, log: filepath.Join(o.Dir, logsDir, "dev.log")}
	dev := exec.Command(o.Binary, o.devArgs()...)
	if o.Threads > 0 {
		dev.Env = append(dev.Environ(), fmt.Sprint("GOMAXPROCS=", o.Threads)) // The nodes inherit it.
	}
	var err error
	if r.supervisor, err = startChild(dev, r.log); err != nil {
		return nil, err
	}
	r.close = sync.OnceValue(r.stop)
	if err := r.awaitReady(ctx, o.Dir); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

func (r *Rig) awaitReady(ctx context.Context, dir string) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for !r.attachIfReady(dir) {
		select {
		case <-time.After(pollEvery):
		case <-r.supervisor.exited:
			return fmt.Errorf("the cluster did not start: %s", strings.TrimPrefix(r.supervisor.lastWords(), "homeward: "))
		case <-ctx.Done():
			return fmt.Errorf("the cluster did not become ready: %w; see the logs in %s", ctx.Err(), filepath.Dir(r.log))
		}
	}
	return nil
}

// attachIfReady ignores files that some other supervisor left. Ours removes a
// stale cluster.json before it writes its control file.
func (r *Rig) attachIfReady(dir string) bool {
	control, err := Attach(dir)
	if err != nil || control.access.PID != r.supervisor.pid() {
		return false
	}
	c, err := config.Load(filepath.Join(dir, bootstrap.ConfigFile))
	if err != nil {
		return false
	}
	r.Control, r.machines = control, c.Nodes
	r.off = make([]atomic.Bool, len(c.Nodes))
	return r.Reload() == nil
}

// Reload reads cluster.json again, as after a salvage has put a new token there.
func (r *Rig) Reload() error {
	cluster, err := devdir.KeyringOf(r.dir).Load()
	if err == nil {
		r.cluster.Store(&cluster)
	}
	return err
}

// Cluster returns what cluster.json holds, and the operator's token.
func (r *Rig) Cluster() client.Cluster { return *r.cluster.Load() }

// WithSpares is Cluster for a client that must follow the adding of a spare. Without TLS, it would not trust a URL that it had only learnt.
func (r *Rig) WithSpares() client.Cluster {
	cluster := r.Cluster()
	cluster.Nodes = slices.Clone(cluster.Nodes)
	for _, n := range r.machines {
		if !slices.ContainsFunc(cluster.Nodes, devdir.Named(n)) {
			cluster.Nodes = append(cluster.Nodes, client.Node{URL: n.URL})
		}
	}
	return cluster
}

// Close stops every process, and leaves the data. It may be called again.
func (r *Rig) Close() error { return r.close() }

func (r *Rig) stop() error {
	r.supervisor.signal(syscall.SIGTERM)
	r.supervisor.awaitOrKill(time.Now().Add(3 * stopTimeout))
	if state := r.supervisor.cmd.ProcessState; !state.Success() {
		return fmt.Errorf("the supervisor ended with %v; see %s", state, r.log)
	}
	return nil
}
