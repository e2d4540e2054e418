// Package upgrade takes a cluster from each older protocol to the newest while it takes bets. The older
// program is this one, built without its later versions. It judges answers, and not times.
package upgrade

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/lab/audit"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// features tell whether a cluster uses something that a version brings. Whoever adds a version that clients can notice adds one.
var features = map[protocol.Version]func(*cluster) bool{
	protocol.AskerNames:     (*cluster).namesAskers,
	protocol.BatchedChanges: (*cluster).batchesChanges,
	protocol.Marks:          (*cluster).keepsMarks,
}

func (c *cluster) namesAskers() bool {
	receipt, err := c.sdk.SetMarketStatus(c.t.Context(), client.StatusChange{Market: "north.final", Status: client.Suspended})
	harness.Must(c.t, err)
	return receipt.AskedBy != ""
}

func (c *cluster) keepsMarks() bool {
	_, err := c.sdk.SetMarketStatus(c.t.Context(), client.StatusChange{Market: "north.$marks", Status: client.Suspended})
	if !errors.Is(err, client.ErrInvalid) {
		harness.Must(c.t, err)
	}
	return err == nil
}

func (c *cluster) batchesChanges() bool {
	access := homewardv1connect.NewAccessServiceClient(c.HTTPClient(), c.Nodes[0].URL)
	for range 5 { // Changes share a record only if they wait at the same time.
		var asked sync.WaitGroup
		for range 16 {
			create := connect.NewRequest(&pb.CreateTokenRequest{Token: &pb.Token{Name: "t" + strings.ToLower(rand.Text()), Role: "read"}})
			asked.Go(func() { _, _ = access.CreateToken(c.t.Context(), create) }) // The actions show which were made.
		}
		asked.Wait()
		var actions []*pb.Action
		harness.Await(c.t, "the actions", func() error {
			page, err := access.ListActions(c.t.Context(), connect.NewRequest(new(pb.ListActionsRequest)))
			if err == nil {
				actions = page.Msg.Actions
			}
			return err
		})
		for i := 1; i < len(actions); i++ {
			if actions[i].Position == actions[i-1].Position {
				return true
			}
		}
	}
	return false
}

func TestAnUpgradeNeedsNoStop(t *testing.T) {
	for from := protocol.Oldest; from < protocol.Newest; from++ {
		t.Run(fmt.Sprint("from protocol ", from), func(t *testing.T) { upgradeFrom(t, from) })
	}
}

func upgradeFrom(t *testing.T, from protocol.Version) {
	older, newer := harness.OlderBinary(t, from), harness.Binary(t)
	c := start(t, older)
	audited := c.keepBetting()

	t.Log("With one node left on the older program, the later features are off and the way back is open.")
	c.install(newer)
	c.operate("node restart north south", "waits for witness-1")
	time.Sleep(4 * time.Second) // Longer than nodes wait before they raise the protocol.
	c.expectFeaturesOf(from)
	c.install(older)
	c.operate("node restart south-1")

	t.Log("Once every node has the newer one, they come on.")
	c.install(newer)
	c.operate("node restart --all", fmt.Sprintf("protocol version %d is in force", protocol.Newest))
	c.expectFeaturesOf(protocol.Newest)
	c.operate("actions", "protocol raised")

	t.Log("The way back is now closed: to a restart, to a start, and to an empty disk.")
	c.install(older)
	c.refuse(newer, "node restart --all", "no node was touched", "north-1", "witness-1", "install a newer release")
	c.refuse(older, "serve --node north-2 --config "+c.configFile(), "install a newer release")
	c.Fault("wipe", "north-2")
	c.Fault("start", "north-2")
	harness.Await(t, "north-2 to say why it is turned away", func() error {
		return harness.Mentions(harness.Log(c.Dir, "north-2"), "install a newer release here")
	})
	harness.Await(t, "the status to say so", func() error {
		said, _ := c.run(newer, "status")
		return harness.Mentions(said, "refuses north-2 as too old")
	})
	c.Fault("kill", "north-2")
	c.install(newer)
	c.refuse(newer, "node restart --all", "no node was touched", "north-2 does not answer")
	c.Fault("start", "north-2")
	audited()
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
}

func start(t *testing.T, program string) *cluster {
	c := &cluster{t: t, program: filepath.Join(t.TempDir(), "homeward")}
	c.install(program)
	c.Cluster = harness.Start(t, rig.Options{Binary: c.program})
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

func (c *cluster) operate(line string, phrases ...string) {
	c.t.Helper()
	said, err := c.run(harness.Binary(c.t), line)
	harness.Must(c.t, harness.Expect(err == nil, "%s: %v\n%s", line, err, said))
	harness.Must(c.t, harness.Mentions(said, phrases...))
}

func (c *cluster) refuse(program, line string, phrases ...string) {
	c.t.Helper()
	said, err := c.run(program, line)
	harness.Must(c.t, harness.Expect(err != nil, "%s was not refused:\n%s", line, said))
	harness.Must(c.t, harness.Mentions(said, phrases...))
}

func (c *cluster) expectFeaturesOf(inForce protocol.Version) {
	c.t.Helper()
	for version, isUsed := range features {
		on := version <= inForce
		harness.Must(c.t, harness.Expect(isUsed(c) == on, "under protocol %d, the feature of %d should be on: %v", inForce, version, on))
	}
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
			h, err := c.send(w)
			histories = append(histories, h)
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
	}
}

func (c *cluster) send(w load.Workload) (*history.History, error) {
	bettors, err := load.Prepare(c.t.Context(), load.Options{Cluster: c.Cluster.Cluster, Source: w})
	if err != nil {
		return nil, err
	}
	defer bettors.Close()
	h := history.New()
	_, err = bettors.Run(c.t.Context(), h)
	return h, err
}
