package harness

import (
	"cmp"
	"context"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/ops/devdir"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// Cluster is a `homeward dev` that stops when its test ends.
type Cluster struct {
	client.Cluster        // The token, and the nodes.
	Dir            string // What --dir takes.

	t       *testing.T
	rig     *rig.Rig
	options rig.Options
}

// Small fills in what o leaves out, so that the cluster suits two busy cores.
// There are two nodes in a region, so each has a replica of all four shards.
func Small(t *testing.T, o rig.Options) rig.Options {
	t.Helper()
	if o.Binary == "" { // Most tests use both kinds of account. An older program lacks the setting.
		o.PlainAccounts = cmp.Or(o.PlainAccounts, config.PlainAlways)
	}
	o.Dir, o.Binary = cmp.Or(o.Dir, t.TempDir()), cmp.Or(o.Binary, Binary(t))
	o.Nodes, o.Shards, o.Lease = cmp.Or(o.Nodes, 2), cmp.Or(o.Shards, 2), cmp.Or(o.Lease, time.Second)
	o.RTT, o.WitnessRTT = cmp.Or(o.RTT, 4*time.Millisecond), cmp.Or(o.WitnessRTT, 6*time.Millisecond)
	return o
}

// Start returns a cluster in which every shard has an owner. See Small for its shape.
func Start(t *testing.T, o rig.Options) *Cluster {
	t.Helper()
	o = Small(t, o)
	r, err := rig.Start(t.Context(), o)
	Must(t, err)
	c := &Cluster{Cluster: r.Cluster(), Dir: o.Dir, t: t, rig: r, options: o}
	t.Cleanup(func() { Finish(t, c.rig, o.Dir, "") })
	return c
}

// Restart stops every node, and then starts them all on the same disks and ports.
func (c *Cluster) Restart() {
	c.t.Helper()
	Must(c.t, c.rig.Close())
	c.startAgain()
}

// Reconfigure is Restart, with a change to the configuration while the nodes are stopped.
func (c *Cluster) Reconfigure(edit func(*config.Config)) {
	c.t.Helper()
	Must(c.t, c.rig.Close())
	cfg, err := config.Load(filepath.Join(c.Dir, bootstrap.ConfigFile))
	Must(c.t, err)
	edit(cfg)
	Must(c.t, bootstrap.SaveConfig(c.Dir, cfg))
	c.startAgain()
}

// Reload takes up the token that a salvage has left.
func (c *Cluster) Reload() {
	c.t.Helper()
	Must(c.t, c.rig.Reload())
	c.Cluster = c.rig.Cluster()
}

func (c *Cluster) startAgain() {
	c.t.Helper()
	r, err := rig.Start(c.t.Context(), c.options)
	Must(c.t, err)
	c.rig = r
}

// Finish stops a cluster, and shows the end of its logs if the test failed. The
// test fails if any node but mayExit had stopped by itself.
func Finish(t *testing.T, r *rig.Rig, dir, mayExit string) {
	if exits, err := r.Exits(); err == nil { // The test may have closed the rig.
		for _, exit := range exits {
			if exit.Node != mayExit {
				t.Error(exit)
			}
		}
	}
	if err := r.Close(); err != nil {
		t.Error(err)
	}
	if t.Failed() {
		for _, n := range r.Cluster().Nodes {
			t.Logf("%s:\n%s", n.Name, lastLines(Log(dir, n.Name)))
		}
	}
}

// Log returns all that a node of the cluster in dir has logged.
func Log(dir, node string) string {
	text, _ := os.ReadFile(filepath.Join(dir, "logs", node+".log")) // A missing log mentions nothing.
	return string(text)
}

func lastLines(text string) string {
	lines := strings.SplitAfter(text, "\n")
	return strings.Join(lines[max(0, len(lines)-20):], "")
}

// File returns the path of the cluster's cluster.json.
func (c *Cluster) File() string { return devdir.ClusterFile(c.Dir) }

// URL returns where a node serves.
func (c *Cluster) URL(node string) string {
	return c.Nodes[slices.IndexFunc(c.Nodes, func(n client.Node) bool { return n.Name == node })].URL
}

// Fault does what `homeward fault` does.
func (c *Cluster) Fault(action, target string) {
	c.t.Helper()
	Must(c.t, c.rig.Fault(action, target))
}

// AwaitEveryCopy waits until `homeward status` would say that every shard has every copy.
func (c *Cluster) AwaitEveryCopy() {
	c.t.Helper()
	Await(c.t, "every shard to have every copy", func() error {
		s, err := survey.Surveyor{Cluster: c.Cluster, Timeout: time.Second}.Take(c.t.Context())
		if err != nil {
			return err
		}
		return Expect(!slices.ContainsFunc(s.Shards, func(s survey.Shard) bool { return !s.Redundant }), "they are %+v", s.Shards)
	})
}

// Client returns an SDK client that is closed when the test ends.
func (c *Cluster) Client() *client.Client {
	c.t.Helper()
	sdk, err := client.New(c.Cluster, client.Options{Patience: 2 * Patience})
	Must(c.t, err)
	c.t.Cleanup(sdk.Close)
	return sdk
}

// Load creates a workload's markets, funds its accounts if it asks for that, and sends it in the background
// until its duration or the test is over. wait returns once every request is final.
func (c *Cluster) Load(w load.Workload) (wait func() *history.History) {
	c.t.Helper()
	l, err := load.Prepare(c.t.Context(), load.Options{Cluster: c.Cluster, Source: w})
	Must(c.t, err)
	_, err = load.LayGroundwork(c.t.Context(), load.Options{Cluster: c.Cluster, Source: w}, func(string) {})
	Must(c.t, err)
	h, done := history.New(), make(chan struct{})
	go func() {
		defer close(done)
		defer l.Close()
		if _, err := l.Run(c.t.Context(), h); err != nil && !errors.Is(err, context.Canceled) {
			c.t.Error(err)
		}
	}()
	c.t.Cleanup(func() { <-done })
	return func() *history.History {
		<-done
		return h
	}
}
