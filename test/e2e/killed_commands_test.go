package e2e

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
	"github.com/kestrel-odds/homeward/internal/ops/devdir"
	"github.com/kestrel-odds/homeward/test/harness"
)

// killer stands between a command and the nodes, and kills the command as it makes a chosen call, which is then lost.
type killer struct {
	t    *testing.T
	keys devdir.Keyring // Its nodes are reached by way of the killer.

	mu      sync.Mutex
	command *os.Process // Nil once it has been killed.
	at      fatalCall
	seen    map[generation.Step]int
}

// fatalCall is the first, second or third of a run's calls of one kind.
type fatalCall struct {
	step generation.Step
	nth  int
}

// callsTo lists those that change some nodes, and the look that follows the adoption of the token.
func callsTo(nodes int) (calls []fatalCall) {
	for _, step := range []generation.Step{generation.Stop, generation.Save, generation.Apply} {
		for i := range nodes {
			calls = append(calls, fatalCall{step, i + 1})
		}
	}
	return append(calls, fatalCall{look, 1})
}

func newKiller(t *testing.T, c *harness.Cluster) *killer {
	k := &killer{t: t, keys: devdir.KeyringOf(t.TempDir())}
	file, err := devdir.KeyringOf(c.Dir).Load()
	must(t, err)
	for i, n := range file.Nodes {
		target, err := url.Parse(n.URL)
		must(t, err)
		proxy := httputil.NewSingleHostReverseProxy(target)
		proxy.ErrorHandler = func(http.ResponseWriter, *http.Request, error) { panic(http.ErrAbortHandler) }
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !k.kills(stepOf(r)) {
				proxy.ServeHTTP(w, r)
			}
		}))
		server.Config.Protocols = new(http.Protocols)
		server.Config.Protocols.SetHTTP1(true)
		server.Config.Protocols.SetUnencryptedHTTP2(true)
		server.Start()
		t.Cleanup(server.Close)
		file.Nodes[i].URL = server.URL
	}
	must(t, k.keys.Save(file))
	return k
}

// These stand for the call that allows a generation's first elections, and for a look at the status once it has begun.
const permit, look generation.Step = "permit", "look"

func stepOf(r *http.Request) generation.Step {
	switch r.URL.Path {
	case homewardv1connect.ClusterServiceRecoverProcedure:
		return permit
	case homewardv1connect.ClusterServiceObeyProcedure:
		body, _ := io.ReadAll(r.Body) // The node refuses one that was cut short.
		r.Body = io.NopCloser(bytes.NewReader(body))
		var call pb.ObeyRequest
		var req generation.Request
		if proto.Unmarshal(body, &call) == nil && json.Unmarshal(call.Step, &req) == nil {
			return req.Step
		}
	}
	return look
}

func (k *killer) kills(step generation.Step) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	if step != look || k.seen[generation.Apply] > 0 {
		k.seen[step]++
	}
	if k.command == nil || k.at != (fatalCall{step, k.seen[step]}) {
		return false
	}
	_ = k.command.Kill()
	k.command = nil
	return true
}

// runTwice kills a command at a call, and runs it again.
func (k *killer) runTwice(at fatalCall, args ...string) {
	args = append(args, "--cluster", k.keys.File)
	first := exec.CommandContext(k.t.Context(), harness.Binary(k.t), args...)
	first.Stderr = k.t.Output()
	k.mu.Lock()
	err := first.Start()
	k.command, k.at, k.seen = first.Process, at, map[generation.Step]int{}
	k.mu.Unlock()
	must(k.t, err)
	err = first.Wait()
	must(k.t, expect(first.ProcessState.ExitCode() == -1, "it ended before the call %v: %v", at, err))
	succeeds(k.t, args)
}

// client has the token that the last command left.
func (k *killer) client(c *harness.Cluster) *client.Client {
	file, err := k.keys.Load()
	must(k.t, err)
	c.Token = file.Token
	return c.Client()
}

func TestAFoundingThatIsKilledAtAnyStepIsFinishedByTheNextRun(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	c := harness.Start(t, rig.Options{Nodes: 1, Copies: 1, Shards: 1})
	k := newKiller(t, c)
	for _, at := range callsTo(3) {
		for _, action := range []string{"wipe", "start"} {
			for _, n := range c.Nodes {
				c.Fault(action, n.Name)
			}
		}
		k.runTwice(at, "found")
		must(t, k.client(c).CreateMarkets(t.Context(), &client.Market{Id: "north.m", Selections: 2}))
	}
}

// Each time, one region is lost with a bet that only the witness can give to the other.
func TestASalvageThatIsKilledAtAnyStepIsFinishedByTheNextRun(t *testing.T) {
	skipIfShort(t)
	t.Parallel()
	var running errgroup.Group
	running.SetLimit(5) // They mostly wait, so they share one test's turn.
	for _, at := range append(callsTo(2), fatalCall{generation.Extend, 1}, fatalCall{permit, 1}) {
		running.Go(func() error {
			t.Run(fmt.Sprint(at.step, at.nth), func(t *testing.T) { salvageTwice(t, at) })
			return nil
		})
	}
	_ = running.Wait()
}

func salvageTwice(t *testing.T, at fatalCall) {
	c := harness.Start(t, rig.Options{Nodes: 1, Copies: 1, Shards: 1})
	k, sdk := newKiller(t, c), c.Client()
	must(t, sdk.CreateMarkets(t.Context(), &client.Market{Id: "north.m", Selections: 2}))
	c.Fault("kill", "south")
	bet := client.Bet{Market: "north.m", Account: "ana", RequestID: "r", Selection: 1, Side: pb.Side_SIDE_BACK, Price: 250, Stake: 1}
	first, err := sdk.PlaceBet(t.Context(), bet)
	must(t, err)
	c.Fault("kill", "north")
	c.Fault("start", "south")

	k.runTwice(at, "salvage", "--without", "north", "--yes")
	again, err := k.client(c).PlaceBet(t.Context(), bet)
	must(t, expect(proto.Equal(again.Record, first.Record), "a retry got %v, and not %v: %v", again, first, err))
	must(t, expect(len(k.keys.Former()) == 1, "%s has had %d generations", filepath.Base(k.keys.File), 1+len(k.keys.Former())))
}
