package main

import (
	"context"
	"io"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/spf13/cobra"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/survey"
	"github.com/kestrel-odds/homeward/internal/survey/surveytest"
)

// A node that has restarted may have voted for new voters, and would take a repeat as leave to help the old ones.
func TestRecoverRepeatsALossOnlyUntilANodeRestarts(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits through several repeats")
	}
	world := surveytest.New()
	world.Kill("north")
	world.LostData = []string{"south-2"}
	clear(world.Owners)

	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	cluster := &stoppedCluster{world: world, urls: map[string]string{}}
	cluster.restarted = func() { time.AfterFunc(2*recoverSettle, stop) } // Time enough for another repeat.
	surveyor := cluster.serve(t)
	f := &recoverFlags{without: []string{"north"}, acceptLoss: true, wait: time.Minute}
	s, err := surveyor.Take(ctx)
	if err != nil {
		t.Fatal(err)
	}
	plan, err := f.plan(s)
	if err != nil || !plan.MayLose() {
		t.Fatalf("the plan is %+v, with error %v", plan, err)
	}

	cmd := new(cobra.Command)
	cmd.SetContext(ctx)
	cmd.SetOut(io.Discard)
	err = f.awaitOwners(cmd, surveyor, plan, nil)
	if repeats := cluster.repeats.Load(); repeats != 1 {
		t.Errorf("%s was told %d times, want once before its restart and never after; recover ended with: %v", restarter, repeats, err)
	}
}

func TestRecoverSaysWhatItWaitsFor(t *testing.T) {
	world := surveytest.New()
	world.LostData = []string{"north-1", "south-2"}
	clear(world.Owners)
	plan := survey.Recovery{Told: survey.Of(world.Statuses()...).Nodes, Unchecked: true}
	world.Full = "south-1"
	world.Kill("north-2")
	said := describeObstacles(survey.Of(world.Statuses()...), plan)
	if !strings.Contains(said, "The disk of south-1 is full") || !strings.Contains(said, "north-2 has gone silent") || strings.Count(said, "\n") != 2 {
		t.Error(said)
	}
}

// restarter restarts each time that it is given a permission.
const restarter = "south-1"

// stoppedCluster never elects an owner.
type stoppedCluster struct {
	world     *surveytest.World
	urls      map[string]string
	repeats   atomic.Uint64
	restarted func()
}

func (c *stoppedCluster) serve(t *testing.T) survey.Surveyor {
	var file client.Cluster
	for _, name := range c.world.Names {
		c.urls[name] = "http://127.0.0.1:1"
	}
	for _, status := range c.world.Statuses() {
		_, handler := homewardv1connect.NewClusterServiceHandler(stoppedNode{c, status.Node})
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		c.urls[status.Node] = server.URL
		file.Nodes = append(file.Nodes, client.Node{Name: status.Node, URL: server.URL})
	}
	return survey.Surveyor{Cluster: file, Timeout: time.Minute}
}

type stoppedNode struct {
	*stoppedCluster
	name string
}

func (n stoppedNode) GetStatus(context.Context, *connect.Request[pb.GetStatusRequest]) (*connect.Response[pb.GetStatusResponse], error) {
	status := n.world.Status(n.name)
	for _, member := range status.Nodes {
		member.Url = n.urls[member.Name]
	}
	status.Boot = 1
	if n.name == restarter {
		status.Boot += n.repeats.Load()
	}
	return connect.NewResponse(status), nil
}

func (n stoppedNode) Recover(context.Context, *connect.Request[pb.RecoverRequest]) (*connect.Response[pb.RecoverResponse], error) {
	if n.name == restarter {
		n.repeats.Add(1)
		n.restarted()
	}
	return connect.NewResponse(new(pb.RecoverResponse)), nil
}
