package driver

import (
	"context"
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/kestrel-odds/homeward/internal/core/lease"
	"github.com/kestrel-odds/homeward/internal/core/node"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

// startAlone runs one node of a cluster, which has no peer to talk to.
func startAlone(t *testing.T) *Driver {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	hosts := []string{"127.0.0.1"}
	c, err := bootstrap.Plan{North: hosts, South: hosts, Witness: hosts}.Config()
	must(err)
	must(bootstrap.Create(t.TempDir(), c, "cluster.json"))
	for i := range c.Nodes {
		c.Nodes[i].PeerListen, c.Nodes[i].PeerAddress = "127.0.0.1:0", ""
	}
	self := &c.Nodes[0]
	self.DataDir = t.TempDir()
	folder, err := c.OpenCredentials(*self)
	must(err)
	d, err := Start(Options{Config: c, Credentials: folder, Self: self.ID, Metrics: prometheus.NewRegistry(), Log: slog.New(slog.DiscardHandler)})
	must(err)
	t.Cleanup(func() { must(d.Close()) })
	return d
}

// The node calls done in a turn. If that blocked, it would never take another.
func TestACommandCanEndAfterItsCallerHasGivenUp(t *testing.T) {
	d := startAlone(t)
	ctx, giveUp := context.WithCancel(t.Context())
	pending := make(chan func(error), 1)
	err := d.ask(ctx, func(_ *node.Node, done func(error)) {
		pending <- done
		giveUp()
	})
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("the caller got %v", err)
	}
	ended := make(chan struct{})
	go func() {
		(<-pending)(nil)
		close(ended)
	}()
	select {
	case <-ended:
	case <-time.After(20 * time.Second):
		t.Fatal("done waits for a caller that has gone")
	}
}

// A test cannot set the machine's clock, so this looks for the monotonic reading itself.
// Methods such as UTC and Round drop it, and time.Since then falls back on the wall clock.
func TestLeasesAreTimedByTheMonotonicClock(t *testing.T) {
	if d := startAlone(t); d.started == d.started.Round(0) {
		t.Errorf("the node's time counts from %v, which has no monotonic reading", d.started)
	}
}

// With 8 s, an owner that went deaf stopped its shards for over 11 s.
func TestALongerLeaseThanAnOwnerReliesOnIsNotAskedFor(t *testing.T) {
	for setting, want := range map[time.Duration]time.Duration{time.Second: time.Second, 8 * time.Second: lease.Longest} {
		if got := nodeConfig(&config.Config{Lease: setting}, 0).Lease; got != want {
			t.Errorf("with a setting of %v, the lease is %v", setting, got)
		}
	}
}
