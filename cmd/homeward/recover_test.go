package main

import (
	"context"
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

// South-1 restarts as it takes the permission, and comes back without its data. The shards can then no longer do without North.
func TestRecoverStopsRepeatingOnceItMightLoseAndSaysWhatToDo(t *testing.T) {
	if testing.Short() {
		t.Skip("it waits through several repeats")
	}
	world := surveytest.New()
	world.Kill("north")
	world.Restarted = []string{restarter}
	clear(world.Owners)
	cluster := &stoppedCluster{world: world, urls: map[string]string{}}

	var said strings.Builder
	cmd := new(cobra.Command)
	cmd.SetContext(t.Context())
	cmd.SetOut(&said)
	f := &lostFlags{wait: 7 * time.Second} // Time for two repeats.
	err := f.awaitOwners(cmd, cluster.serve(t), func(*survey.Survey) []string { return []string{"north"} })
	if repeats := cluster.repeats.Load(); repeats != 1 || err == nil || !strings.Contains(said.String(), "run homeward salvage --without north") {
		t.Errorf("%s was told %d times, and recover ended with %v:\n%s", restarter, repeats, err, &said)
	}
}

// restarter loses its data when it is given a permission.
const restarter = "south-1"

// stoppedCluster never elects an owner.
type stoppedCluster struct {
	homewardv1connect.UnimplementedClusterServiceHandler
	world   *surveytest.World
	urls    map[string]string
	repeats atomic.Uint64
	amend   func(*pb.GetStatusResponse) // Unless nil, it may change each answer.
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
	for _, r := range status.Replicas {
		r.LostData = n.name == restarter && n.repeats.Load() > 0
	}
	if n.amend != nil {
		n.amend(status)
	}
	return connect.NewResponse(status), nil
}

func (n stoppedNode) Recover(context.Context, *connect.Request[pb.RecoverRequest]) (*connect.Response[pb.RecoverResponse], error) {
	if n.name == restarter {
		n.repeats.Add(1)
	}
	return connect.NewResponse(new(pb.RecoverResponse)), nil
}
