package main

import (
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/ops/bootstrap"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

// loneNode is all of a cluster, and agrees to any removal.
type loneNode struct {
	homewardv1connect.UnimplementedClusterServiceHandler
	homewardv1connect.UnimplementedNodeServiceHandler
	cluster string
	gone    *atomic.Bool // If not nil, it stops answering once it has agreed to a removal.
}

func (n loneNode) GetStatus(context.Context, *connect.Request[pb.GetStatusRequest]) (*connect.Response[pb.GetStatusResponse], error) {
	if n.gone != nil && n.gone.Load() {
		return nil, connect.NewError(connect.CodeUnavailable, nil)
	}
	return connect.NewResponse(&pb.GetStatusResponse{Cluster: n.cluster, Node: "north-1", Nodes: []*pb.Node{{Name: "north-1"}}}), nil
}

func (n loneNode) RemoveNode(context.Context, *connect.Request[pb.RemoveNodeRequest]) (*connect.Response[pb.RemoveNodeResponse], error) {
	if n.gone != nil {
		n.gone.Store(true)
	}
	return connect.NewResponse(new(pb.RemoveNodeResponse)), nil
}

// run runs a command on the node's cluster, which it names by --url.
func (n loneNode) run(t *testing.T, command string) error {
	mux := http.NewServeMux()
	mux.Handle(homewardv1connect.NewClusterServiceHandler(n))
	mux.Handle(homewardv1connect.NewNodeServiceHandler(n))
	server := httptest.NewServer(mux)
	defer server.Close()
	root := newRoot()
	root.SetOut(io.Discard)
	root.SetArgs(append(strings.Fields(command), "--url", server.URL, "--token", "any", "--timeout", "1m"))
	return root.ExecuteContext(t.Context())
}

func TestACommandForOneClusterLeavesTheFolderOfAnotherAlone(t *testing.T) {
	dir, hosts := t.TempDir(), []string{"localhost"}
	t.Setenv("HOMEWARD_DIR", dir)
	made, err := bootstrap.Plan{North: []string{"n1", "n2"}, South: hosts, Witness: hosts}.Config()
	if err == nil {
		err = bootstrap.Create(dir, made, bootstrap.ClientFile)
	}
	if err != nil {
		t.Fatal(err)
	}
	lists := func(number int) bool {
		c, err := config.Load(filepath.Join(dir, bootstrap.ConfigFile))
		if err != nil {
			t.Fatal(err)
		}
		return slices.Contains(c.NodeIDs(), topology.Node(topology.North, number))
	}

	other := loneNode{cluster: "another"}
	if err := other.run(t, "node remove north-2"); err != nil || !lists(2) {
		t.Fatalf("a removal from another cluster gave %v, and the folder lists the node: %t", err, lists(2))
	}
	if err := other.run(t, "node add north-3 --host n3"); err == nil || lists(3) {
		t.Errorf("an add to another cluster gave %v, and the folder lists the node: %t", err, lists(3))
	}
	if err := (loneNode{cluster: made.Cluster, gone: new(atomic.Bool)}).run(t, "node remove north-2"); err == nil && lists(2) {
		t.Error("a removal that could not tell whose the folder is left the node in it, and said that all was done")
	}
	if err := (loneNode{cluster: made.Cluster}).run(t, "node remove north-2"); err != nil || lists(2) {
		t.Errorf("a removal from its own cluster gave %v, and the folder lists the node: %t", err, lists(2))
	}
}
