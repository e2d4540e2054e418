// Package upgrade changes the program or the settings of a cluster while it takes bets. It judges answers, and not times.
package upgrade

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/audit"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

func TestAnUpgradeWithinAProtocolNeedsNoStop(t *testing.T) {
	const flag = "-ldflags=-X github.com/kestrel-odds/homeward/internal/base/version.commit=v99.0.0"
	older, newer := harness.Binary(t), build(t, harness.Path(), flag)
	c := start(t, older)
	audited := c.keepBetting()
	c.install(newer)
	c.operate("node restart north south", "south-2 is back, and runs v99.0.0")

	t.Log("The way back is open.")
	c.install(older)
	c.operate("node restart south-1")
	c.install(newer)
	c.operate("node restart --all", "witness-1 is back, and runs v99.0.0")
	audited()
}

// build returns the program of the source in a folder.
func build(t *testing.T, source string, flags ...string) string {
	program := filepath.Join(t.TempDir(), "homeward")
	harness.Run(t, exec.Command("go", slices.Concat([]string{"build", "-C", source, "-o", program}, flags, []string{"./cmd/homeward"})...))
	return program
}

func TestTheLeaseIsChangedOneNodeAtATime(t *testing.T) {
	c := start(t, harness.Binary(t))
	audited := c.keepBetting()
	for _, lease := range []time.Duration{5 * time.Second, time.Second} {
		cfg, err := config.Load(c.configFile())
		harness.Must(t, err)
		cfg.Lease = lease
		harness.Must(t, bootstrap.SaveConfig(c.Dir, cfg))
		c.operate("node restart north south-1")
	}
	audited()
}

// cluster runs a program that can be replaced.
type cluster struct {
	*harness.Cluster
	t       *testing.T
	sdk     *client.Client
	program string
	funded  bool // Of its load.
}

func start(t *testing.T, program string) *cluster { return startWith(t, program, rig.Options{}) }

func startWith(t *testing.T, program string, o rig.Options) *cluster {
	c := &cluster{t: t, program: filepath.Join(t.TempDir(), "homeward")}
	c.install(program)
	o.Binary = c.program
	c.Cluster = harness.Start(t, o)
	c.sdk = c.Client()
	harness.Must(t, c.sdk.CreateMarkets(t.Context(), &client.Market{Id: "north.final", Selections: 2}))
	return c
}

func (c *cluster) install(program string) {
	harness.Must(c.t, rig.Install(program, c.program))
}

func (c *cluster) configFile() string { return filepath.Join(c.Dir, bootstrap.ConfigFile) }

func (c *cluster) run(program, line string) (string, error) {
	// A restart waits for ever for a node that the upgrade has broken.
	ctx, cancel := context.WithTimeout(c.t.Context(), 3*harness.Patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, program, strings.Fields(line)...)
	cmd.Env = append(os.Environ(), "HOMEWARD_DIR="+c.Dir)
	said, err := cmd.CombinedOutput()
	return string(said), err
}

func (c *cluster) operate(line string, phrases ...string) string {
	c.t.Helper()
	return c.operateWith(harness.Binary(c.t), line, phrases...)
}

func (c *cluster) operateWith(program, line string, phrases ...string) string {
	c.t.Helper()
	said, err := c.run(program, line)
	harness.Must(c.t, harness.Expect(err == nil, "%s: %v\n%s", line, err, said))
	harness.Must(c.t, harness.Mentions(said, phrases...))
	return said
}

func (c *cluster) refuse(program, line string, phrases ...string) {
	c.t.Helper()
	said, err := c.run(program, line)
	harness.Must(c.t, harness.Expect(err != nil, "%s was not refused:\n%s", line, said))
	harness.Must(c.t, harness.Mentions(said, phrases...))
}

// keepBetting sends one short load after another, since nobody knows how long a busy machine will
// take. The result ends that, and audits them all.
func (c *cluster) keepBetting() (audited func()) {
	var histories []*history.History
	var markets []string
	stop, stopped := make(chan struct{}), make(chan error, 1)
	go func() {
		defer close(stopped)
		for round := 0; ; round++ {
			w := load.Peak(3 * time.Second).Scaled(0.002)
			w.Prefix = fmt.Sprint("round", round, "-")
			w.Suspensions = 10
			if c.funded {
				w.Funded, w.Poor, w.Transfers, w.Cancels, w.Payouts = true, 0.2, 20, 0.1, 0.1
			}
			h, err := c.send(w)
			histories = append(histories, h...)
			markets = append(markets, w.MarketIDs()...)
			if err != nil {
				stopped <- err
				return
			}
			select {
			case <-stop:
				return
			default:
			}
		}
	}()
	c.t.Cleanup(func() { <-stopped })
	return func() {
		c.t.Helper()
		close(stop)
		harness.Must(c.t, <-stopped)
		c.AwaitEveryCopy()
		report, err := audit.Run(c.t.Context(), audit.Options{Cluster: c.Cluster.Cluster, Histories: histories, Created: markets})
		harness.Must(c.t, err)
		harness.Must(c.t, report.Err())
		harness.Must(c.t, harness.Expect(report.Unanswered == 0, "%d of %d requests got no answer", report.Unanswered, report.Requests))
		c.t.Logf("%d requests were audited, and the longest wait was %v", report.Requests, longestWait(histories))
	}
}

func (c *cluster) send(w load.Workload) ([]*history.History, error) {
	options := load.Options{Cluster: c.Cluster.Cluster, Source: w}
	bettors, err := load.Prepare(c.t.Context(), options)
	if err != nil {
		return nil, err
	}
	defer bettors.Close()
	groundwork, err := load.LayGroundwork(c.t.Context(), options, func(string) {})
	if err != nil {
		return nil, err
	}
	h := history.New()
	_, err = bettors.Run(c.t.Context(), h)
	return append(groundwork, h), err
}

func longestWait(histories []*history.History) (longest time.Duration) {
	for _, h := range histories {
		for e := range h.All() {
			longest = max(longest, e.Answered-e.Due)
		}
	}
	return longest
}
