package operate

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/registry/registrytest"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// fakeNode is in a cluster that has no shards, and so nothing to wait for.
type fakeNode struct {
	homewardv1connect.UnimplementedClusterServiceHandler
	homewardv1connect.UnimplementedNodeServiceHandler
	status *pb.GetStatusResponse
	dies   bool
	asked  atomic.Bool
}

func (n *fakeNode) GetStatus(context.Context, *connect.Request[pb.GetStatusRequest]) (*connect.Response[pb.GetStatusResponse], error) {
	return connect.NewResponse(n.status), nil
}

func (n *fakeNode) EmptyRegion(context.Context, *connect.Request[pb.EmptyRegionRequest]) (*connect.Response[pb.EmptyRegionResponse], error) {
	n.asked.Store(true)
	return connect.NewResponse(new(pb.EmptyRegionResponse)), nil
}

func (n *fakeNode) DrainNode(context.Context, *connect.Request[pb.DrainNodeRequest]) (*connect.Response[pb.DrainNodeResponse], error) {
	n.asked.Store(true)
	return connect.NewResponse(new(pb.DrainNodeResponse)), nil
}

// RemoveNode goes by a registry that has north-2, which the status does not show.
func (n *fakeNode) RemoveNode(_ context.Context, req *connect.Request[pb.RemoveNodeRequest]) (*connect.Response[pb.RemoveNodeResponse], error) {
	id, _ := topology.ParseNode(req.Msg.Name)
	r := registry.Founding("", []topology.NodeID{topology.Node(topology.North, 2)})
	if err := r.Check(registry.Change{Kind: registry.NodeRemoved, Node: registry.Node{ID: id}}, registry.Shape{}); err != nil && !n.asked.Load() {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return connect.NewResponse(new(pb.RemoveNodeResponse)), nil
}

func (n *fakeNode) serve(t *testing.T) client.Node {
	mux := http.NewServeMux()
	mux.Handle(homewardv1connect.NewClusterServiceHandler(n))
	mux.Handle(homewardv1connect.NewNodeServiceHandler(n))
	if n.dies {
		mux.HandleFunc(homewardv1connect.NodeServiceEmptyRegionProcedure, func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) })
	}
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return client.Node{Name: n.status.Node, URL: server.URL}
}

func TestAChangeGoesToAnotherNodeIfOneDiesUnderIt(t *testing.T) {
	members := []*pb.Node{{Name: "north-1"}, {Name: "south-1"}}
	north := &fakeNode{status: &pb.GetStatusResponse{Node: "north-1", Nodes: members}, dies: true}
	south := &fakeNode{status: &pb.GetStatusResponse{Node: "south-1", Nodes: members}}
	o := Operator{Surveyor: survey.Surveyor{Cluster: client.Cluster{Nodes: []client.Node{north.serve(t), south.serve(t)}}, Timeout: time.Minute}}
	if err := o.Empty(t.Context(), "north"); err != nil || !south.asked.Load() {
		t.Errorf("got %v", err)
	}
}

func TestARollingRestartPassesOverANodeThatWasDrainedAndStopped(t *testing.T) {
	s := survey.Of(&pb.GetStatusResponse{Node: "north-1", Nodes: []*pb.Node{{Name: "north-1"}, {Name: "north-2", Draining: true}, {Name: "north-3"}}})
	if names, err := nodesNamed(s, nil); err != nil || !slices.Equal(names, []string{"north-1", "north-3"}) {
		t.Errorf("chose %v, %v", names, err)
	}
}

func TestANodeThatWasAddedAfterTheSurveyIsNotTakenForAStranger(t *testing.T) {
	north := &fakeNode{status: &pb.GetStatusResponse{Node: "north-1", Nodes: []*pb.Node{{Name: "north-1"}}}}
	o := Operator{Surveyor: survey.Surveyor{Cluster: client.Cluster{Nodes: []client.Node{north.serve(t)}}, Timeout: time.Minute}}
	if err := o.Remove(t.Context(), "north-3"); !errors.Is(err, ErrNoMember) {
		t.Errorf("removing a stranger: %v", err)
	}
	if err := o.Remove(t.Context(), "north-2"); err != nil || !north.asked.Load() {
		t.Errorf("removing the newcomer: %v; it was drained: %v", err, north.asked.Load())
	}
}

func TestARemovalTellsALateSurveyFromAnotherAdd(t *testing.T) {
	north := &fakeNode{status: &pb.GetStatusResponse{Node: "north-1", Nodes: []*pb.Node{{Name: "north-1"}, {Name: "north-2", Draining: true}}}}
	o := Operator{Surveyor: survey.Surveyor{Cluster: client.Cluster{Nodes: []client.Node{north.serve(t)}}, Timeout: time.Minute}}
	for name, added := range map[string]bool{"north-1": true, "north-2": false, "north-3": false} {
		if err := o.CheckNotAddedAgain(t.Context(), name); (err != nil) != added {
			t.Errorf("%s: got %v", name, err)
		}
	}
}

func TestADrainThatWaitsForADeadNeighbourSaysWhatEndsThat(t *testing.T) {
	s := &survey.Survey{Shards: []survey.Shard{{Name: "north/0"}}, Nodes: []survey.Node{
		{Name: "north-1", Site: "north", Draining: true}, {Name: "north-2", Site: "north"}, {Name: "south-1", Site: "south"},
	}}
	if line := pendingDrain(s, "north-1"); !strings.Contains(line, "homeward node drain north-2") || strings.Count(line, "node drain") != 1 {
		t.Errorf("it says: %s", line)
	}
}

func TestAnAddDoesNotWaitForEverForANodeThatHasExited(t *testing.T) {
	north := &fakeNode{status: &pb.GetStatusResponse{Node: "north-1", Nodes: []*pb.Node{{Name: "north-1"}}}}
	o := Operator{Surveyor: survey.Surveyor{Cluster: client.Cluster{Nodes: []client.Node{north.serve(t)}}, Timeout: time.Minute}}
	o.Report = func(string) {}
	o.standstill = time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	err := o.Add(ctx, "north-2", "http://127.0.0.1:1", "127.0.0.1:2")
	if err == nil || !strings.Contains(err.Error(), "nothing has moved for 1ms: waiting for north-2 to start") {
		t.Errorf("got %v", err)
	}
}

func TestAChangeThatMovesOutlastsTheLimitOnAStandstill(t *testing.T) {
	north := &fakeNode{status: &pb.GetStatusResponse{Node: "north-1", Nodes: []*pb.Node{{Name: "north-1"}}}}
	o := Operator{Surveyor: survey.Surveyor{Cluster: client.Cluster{Nodes: []client.Node{north.serve(t)}}, Timeout: time.Minute}}
	o.Report = func(string) {}
	o.standstill = time.Millisecond
	var surveys uint64
	_, err := o.await(t.Context(), func(s *survey.Survey) string {
		s.Nodes[0].CatchingUp = &survey.CatchUp{Have: surveys, Want: 1000}
		if surveys++; surveys == 3 {
			return ""
		}
		return "north-1 has caught up 0%"
	})
	if err != nil {
		t.Error(err)
	}
}

func TestAnAddEndsAlthoughAShardStaysAwayFromTheNewNode(t *testing.T) {
	s := &survey.Survey{Nodes: []survey.Node{{Name: "north-4"}}, Shards: []survey.Shard{{Owner: "south-1", Preferred: "north-4", Placed: true}}}
	var placed time.Time
	if pendingAdd(s, "north-4", &placed) == "" {
		t.Error("it did not wait for the shard")
	}
	placed = placed.Add(-2 * ownershipPatience)
	if pending := pendingAdd(s, "north-4", &placed); pending != "" {
		t.Errorf("it still waits: %s", pending)
	}
	if s.Shards[0].Placed = false; pendingAdd(s, "north-4", &placed) == "" {
		t.Error("it did not wait for the replicas")
	}
}

func (n *fakeNode) ReturnRegion(context.Context, *connect.Request[pb.ReturnRegionRequest]) (*connect.Response[pb.ReturnRegionResponse], error) {
	return connect.NewResponse(new(pb.ReturnRegionResponse)), nil
}

func TestARegionReturnsWhileTheOtherIsDown(t *testing.T) {
	status := &pb.GetStatusResponse{Node: "north-1", Nodes: []*pb.Node{{Name: "north-1"}}}
	for _, shard := range []string{"north/0", "south/0"} {
		status.Routes = append(status.Routes, &pb.Route{Shard: shard, Owner: "north-1"})
		status.Replicas = append(status.Replicas, &pb.Replica{Shard: shard, Role: pb.Role_ROLE_OWNING})
	}
	north := &fakeNode{status: status}
	o := Operator{Surveyor: survey.Surveyor{Cluster: client.Cluster{Nodes: []client.Node{north.serve(t)}}, Timeout: time.Minute}}
	o.Report = func(progress string) { t.Fatalf("it waits, since only %s", progress) }
	if err := o.Return(t.Context(), "north"); err != nil {
		t.Error(err)
	}
}

// lateNode keeps a registry. It sits on the first request that it gets, as a paused node would.
type lateNode struct {
	fakeNode
	shared *registrytest.Memory
	holds  bool
	held   func() error
}

func (n *lateNode) serve(t *testing.T) client.Node {
	mux := http.NewServeMux()
	mux.Handle(homewardv1connect.NewClusterServiceHandler(n))
	mux.Handle(homewardv1connect.NewNodeServiceHandler(n))
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	return client.Node{Name: n.status.Node, URL: server.URL}
}

func (n *lateNode) EmptyRegion(_ context.Context, req *connect.Request[pb.EmptyRegionRequest]) (*connect.Response[pb.EmptyRegionResponse], error) {
	change := registry.Change{Kind: registry.RegionEmptied, Region: topology.North, IfAt: registry.ParseIfAt(req.Header().Get(registry.IfAtHeader))}
	amend := func() error { return n.shared.Amend(context.Background(), change) }
	if n.holds {
		n.held = amend
		return nil, connect.NewError(connect.CodeDeadlineExceeded, errors.New("no answer"))
	}
	if err := amend(); err != nil {
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	}
	return connect.NewResponse(new(pb.EmptyRegionResponse)), nil
}

func TestAChangeGoesFirstToANodeThatIsReady(t *testing.T) {
	members := []*pb.Node{{Name: "north-1"}, {Name: "south-1"}}
	north, south := &lateNode{holds: true}, &lateNode{shared: new(registrytest.Memory)}
	north.status = &pb.GetStatusResponse{Node: "north-1", Nodes: members}
	south.status = &pb.GetStatusResponse{Node: "south-1", Nodes: members, Ready: true}
	o := Operator{Surveyor: survey.Surveyor{Cluster: client.Cluster{Nodes: []client.Node{north.serve(t), south.serve(t)}}, Timeout: time.Minute}}
	if err := o.Empty(t.Context(), "north"); err != nil || north.held != nil {
		t.Errorf("got %v, and the node that is not ready was asked: %v", err, north.held != nil)
	}
}

func TestAnAttemptThatWasGivenUpUndoesNoLaterChange(t *testing.T) {
	shared := new(registrytest.Memory)
	amend := func(c registry.Change) {
		if err := shared.Amend(t.Context(), c); err != nil {
			t.Fatal(err)
		}
	}
	amend(registry.Change{Kind: registry.RegionReturned, Region: topology.South}) // No status shows this yet, so the command must learn of it.
	members := []*pb.Node{{Name: "north-1"}, {Name: "south-1"}}
	north, south := &lateNode{shared: shared, holds: true}, &lateNode{shared: shared}
	north.status, south.status = &pb.GetStatusResponse{Node: "north-1", Nodes: members}, &pb.GetStatusResponse{Node: "south-1", Nodes: members}
	o := Operator{Surveyor: survey.Surveyor{Cluster: client.Cluster{Nodes: []client.Node{north.serve(t), south.serve(t)}}, Timeout: time.Minute}}
	if err := o.Empty(t.Context(), "north"); err != nil {
		t.Fatal(err)
	}
	if r, _ := shared.Registry(); r.Emptied != topology.North {
		t.Fatal("the command did nothing")
	}
	amend(registry.Change{Kind: registry.RegionReturned, Region: topology.North})
	if north.held() == nil {
		t.Error("the first attempt emptied North again")
	}
}

func TestADrainWaitsOnlyForItsOwnSite(t *testing.T) {
	s := survey.Of(&pb.GetStatusResponse{
		Node:   "north-1",
		Nodes:  []*pb.Node{{Name: "north-1"}, {Name: "north-2", Draining: true}, {Name: "south-1", Draining: true}},
		Routes: []*pb.Route{{Shard: "north/0", PlacedIn: []string{"south", "witness"}}},
	})
	if north, south := pendingDrain(s, "north-2"), pendingDrain(s, "south-1"); north == "" || south != "" {
		t.Errorf("North waits with %q, and South with %q", north, south)
	}
}
