package survey

import (
	"context"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"net/http/httptest"
	"reflect"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/survey/surveytest"
)

func silent(name string) Node {
	site, _, _ := strings.Cut(name, "-")
	return Node{Name: name, Site: site, Problem: "no answer"}
}

// answering returns a node of a cluster with one shard.
func answering(name string, r *pb.Replica) Node {
	n := silent(name)
	r.Shard = "north/0"
	n.Problem, n.status = "", &pb.GetStatusResponse{
		Node:       name,
		Routes:     []*pb.Route{{Shard: r.Shard, Epoch: r.Epoch, Owner: r.Owner}},
		Replicas:   []*pb.Replica{r},
		Disk:       &pb.Disk{Verified: true},
		Generation: surveytest.Founded(),
	}
	return n
}

// allHeard has the nodes that answer hear each other.
func allHeard(nodes ...Node) []Node {
	for _, n := range nodes {
		for _, other := range nodes {
			if n.Answered() && other.Answered() && other.Name != n.Name {
				n.status.Peers = append(n.status.Peers, &pb.Peer{Node: other.Name, Heard: true})
			}
		}
	}
	return nodes
}

func TestWhoOwnsAShard(t *testing.T) {
	for name, c := range map[string]struct {
		nodes []Node
		want  Shard
	}{
		"a deposed owner gives way to the new one": {
			[]Node{
				answering("south-1", &pb.Replica{Role: pb.Role_ROLE_OWNING, Epoch: 2, StandIn: true}),
				answering("north-1", &pb.Replica{Role: pb.Role_ROLE_OWNING, Epoch: 1}),
			},
			Shard{Epoch: 2, Owner: "south-1", StandIn: true},
		},
		"and to a newer grant": {
			[]Node{
				answering("north-1", &pb.Replica{Role: pb.Role_ROLE_OWNING, Epoch: 1, Owner: "north-1"}),
				answering("witness-1", &pb.Replica{Role: pb.Role_ROLE_SEAT, Epoch: 2, Grant: &pb.Grant{Epoch: 2}}),
			},
			Shard{Epoch: 2, Waiting: "no owner"},
		},
		"an owner may be silent only to us": {
			[]Node{silent("north-1"), answering("south-1", &pb.Replica{Role: pb.Role_ROLE_FOLLOWING, Epoch: 1, Owner: "north-1"})},
			Shard{Epoch: 1, Owner: "north-1", Unconfirmed: true},
		},
		"the ablest replica says what is missing": {
			[]Node{
				answering("south-1", &pb.Replica{Role: pb.Role_ROLE_OWNERLESS, Waiting: "north"}),
				answering("south-2", &pb.Replica{Role: pb.Role_ROLE_UNVOUCHED, Waiting: "vouching"}),
			},
			Shard{Waiting: "north"},
		},
	} {
		c.want.Name = "north/0"
		if got := summarize(c.nodes).Shards[0]; !reflect.DeepEqual(got, c.want) {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}

func TestACopyCountsOnlyOnItsOwnNodesWord(t *testing.T) {
	for name, change := range map[string]func(owner, follower *Node){
		"":                         func(_, _ *Node) {},
		"the follower restarted":   func(_, n *Node) { n.status.Replicas[0].Role = pb.Role_ROLE_UNVOUCHED },
		"it is behind":             func(_, n *Node) { n.status.Replicas[0].Role = pb.Role_ROLE_BEHIND },
		"it lost its data":         func(_, n *Node) { n.status.Replicas[0].LostData = true },
		"it is silent":             func(_, n *Node) { *n = silent(n.Name) },
		"its disk is unverified":   func(_, n *Node) { n.status.Disk.Verified = false },
		"the owner's is":           func(n, _ *Node) { n.status.Disk.Verified = false },
		"the owner misses a voter": func(n, _ *Node) { n.status.Replicas[0].Redundant = false },
	} {
		nodes := []Node{
			answering("south-1", &pb.Replica{Role: pb.Role_ROLE_OWNING, Redundant: true, Followers: []*pb.Follower{{Node: "north-1", Healthy: true}}}),
			answering("north-1", &pb.Replica{Role: pb.Role_ROLE_FOLLOWING}),
		}
		change(&nodes[0], &nodes[1])
		if got := summarize(nodes).Shards[0].Redundant; got != (name == "") {
			t.Errorf("%q: has every copy: %t", name, got)
		}
	}
}

func TestOnlyUnhealthyReplicasAreCatchingUp(t *testing.T) {
	s := summarize([]Node{
		answering("north-1", &pb.Replica{Role: pb.Role_ROLE_OWNING, Committed: 100, Applied: 98,
			Followers: []*pb.Follower{{Node: "north-2", Healthy: true}, {Node: "south-1"}, {Node: "witness-1"}}}),
		answering("north-2", &pb.Replica{Role: pb.Role_ROLE_FOLLOWING, Applied: 97}),
		answering("south-1", &pb.Replica{Role: pb.Role_ROLE_UNVOUCHED, Last: 50, Applied: 40}),
		answering("witness-1", &pb.Replica{Role: pb.Role_ROLE_SEAT, Last: 60}),
	})
	for i, want := range []*CatchUp{nil, nil, {1, 40, 100}, {1, 60, 100}} {
		if n := s.Nodes[i]; !reflect.DeepEqual(n.CatchingUp, want) {
			t.Errorf("%s: got %+v, want %+v", n.Name, n.CatchingUp, want)
		}
	}
}

func TestRecoveryNeedsExactlyTheLostNodes(t *testing.T) {
	up := func(name string) Node { return answering(name, new(pb.Replica)) }
	hearsNorth := up("witness-1")
	hearsNorth.status.Peers = []*pb.Peer{{Node: "north-2", Heard: true}}
	northLost := allHeard(silent("north-1"), silent("north-2"), up("south-1"), up("witness-1"))

	plan, err := summarize(northLost).PlanRecovery([]string{"north", "north-1"})
	if err != nil || strings.Join(plan.Without, " ") != "north-1 north-2" || len(plan.Told) != 2 {
		t.Errorf("got %+v, %v", plan, err)
	}
	wiped := func(name string) Node { return answering(name, &pb.Replica{LostData: true}) }
	plan, err = summarize(allHeard(wiped("north-1"), up("south-1"), wiped("witness-1"))).PlanRecovery([]string{"north", "witness"})
	if err != nil || len(plan.Told) != 3 {
		t.Errorf("with two sites wiped, got %+v, %v", plan, err)
	}
	for _, c := range []struct {
		nodes            []Node
		without, mention string
	}{
		{northLost, "nort", `no site or node "nort"`},
		{northLost, "north-1", "north-2 does not answer"},
		{[]Node{silent("north-1"), up("north-2"), up("south-1"), up("witness-1")}, "north", "north-2 still answers"},
		{[]Node{silent("north-1"), silent("north-2"), up("south-1"), hearsNorth}, "north", "north-2 is still heard by witness-1"},
		{[]Node{silent("north-1"), up("south-1"), silent("witness-1")}, "north witness", "fewer than two sites"},
	} {
		if _, err := summarize(c.nodes).PlanRecovery(strings.Fields(c.without)); err == nil || !strings.Contains(err.Error(), c.mention) {
			t.Errorf("without %s: got %v, want %q", c.without, err, c.mention)
		}
	}
}

func TestRecoveryWorksOutWhatItMayLose(t *testing.T) {
	voters := []string{"north-1", "north-2", "south-1", "south-2", "witness-1"}
	holding := func(name string, base, last uint64, lostData bool) Node {
		n := answering(name, &pb.Replica{Shard: "north/0", Voters: voters, Base: base, Last: last, Committed: last, LostData: lostData})
		n.status.Routes = []*pb.Route{{Shard: "north/0"}}
		return n
	}
	for name, c := range map[string]struct {
		south1, witness Node
		want            string
	}{
		"a majority has its data": {holding("south-1", 0, 9, false), holding("witness-1", 9, 9, false), "[]"},
		"a third copy is wiped": {holding("south-1", 0, 0, true), holding("witness-1", 5, 5, false),
			"[north/0: 3 of its 5 voters are lost (north-1, north-2, south-1), and the remaining log ends at entry 5; at least the next 1 were committed, and no sound voter has them]"},
		"the witness knows of more": {holding("south-1", 0, 7, false), holding("witness-1", 9, 9, false),
			"[north/0: 2 of its 5 voters are lost (north-1, north-2), and the remaining log ends at entry 7; at least the next 2 were committed, and no sound voter has them]"},
	} {
		// South-9 is no voter, so its log is not kept. It does show what was committed.
		s := summarize(allHeard(silent("north-1"), silent("north-2"), c.south1, holding("south-2", 0, 5, false), holding("south-9", 0, 6, false), c.witness))
		plan, err := s.PlanRecovery([]string{"north"})
		if got := fmt.Sprint(plan.Risks); err != nil || got != c.want {
			t.Errorf("%s: got %s, %v", name, got, err)
		}
	}
}

// fakeNode gives a fixed status, and refuses to recover.
type fakeNode struct{ status *pb.GetStatusResponse }

func (n fakeNode) GetStatus(context.Context, *connect.Request[pb.GetStatusRequest]) (*connect.Response[pb.GetStatusResponse], error) {
	return connect.NewResponse(n.status), nil
}

func (fakeNode) Recover(context.Context, *connect.Request[pb.RecoverRequest]) (*connect.Response[pb.RecoverResponse], error) {
	return nil, connect.NewError(connect.CodeFailedPrecondition, errors.New("north-1 is heard"))
}

func (fakeNode) Obey(context.Context, *connect.Request[pb.ObeyRequest]) (*connect.Response[pb.ObeyResponse], error) {
	return nil, connect.NewError(connect.CodeUnimplemented, nil)
}

func serve(t *testing.T, status *pb.GetStatusResponse) string {
	_, handler := homewardv1connect.NewClusterServiceHandler(fakeNode{status})
	server := httptest.NewTLSServer(handler)
	t.Cleanup(server.Close)
	return server.URL
}

// surveyorOf trusts the certificate that every server of httptest has.
func surveyorOf(nodes ...client.Node) Surveyor {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	ca := pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw})
	return Surveyor{Cluster: client.Cluster{CA: string(ca), Nodes: nodes}, Timeout: time.Minute}
}

func TestOneNodeLeadsToTheRest(t *testing.T) {
	contact := serve(t, &pb.GetStatusResponse{Cluster: "ours", Node: "north-1", Nodes: []*pb.Node{
		{Name: "north-1", Url: "https://127.0.0.1:1"}, // The operator reaches it by another address.
		{Name: "south-1", Url: serve(t, &pb.GetStatusResponse{Cluster: "ours", Node: "south-1"})},
		{Name: "south-2", Url: serve(t, &pb.GetStatusResponse{Cluster: "theirs", Node: "south-2"})},
		{Name: "witness-1", Url: "https://127.0.0.1:1"},
	}})
	surveyor := surveyorOf(client.Node{URL: contact})
	s, err := surveyor.Take(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for i, mention := range []string{"", "", "cluster theirs", "refused"} {
		if n := s.Nodes[i]; n.Answered() != (mention == "") || !strings.Contains(n.Problem, mention) {
			t.Errorf("%s: got problem %q, want %q", n.Name, n.Problem, mention)
		}
	}
	_, err = surveyor.Permit(t.Context(), Recovery{Told: s.Nodes[1:2]})
	if err == nil || !strings.Contains(err.Error(), "south-1: failed_precondition: north-1 is heard") {
		t.Errorf("a refusal became %v", err)
	}
}

// slowNode lets its first few permissions run out of time.
type slowNode struct {
	fakeNode
	late *atomic.Int32
}

func (n slowNode) Recover(context.Context, *connect.Request[pb.RecoverRequest]) (*connect.Response[pb.RecoverResponse], error) {
	if n.late.Add(-1) >= 0 {
		return nil, connect.NewError(connect.CodeDeadlineExceeded, nil)
	}
	return connect.NewResponse(&pb.RecoverResponse{}), nil
}

func TestANodeThatIsSlowToAgreeIsAskedAgain(t *testing.T) {
	node := slowNode{fakeNode{&pb.GetStatusResponse{Cluster: "ours", Node: "north-1", Nodes: []*pb.Node{{Name: "north-1"}}}}, new(atomic.Int32)}
	_, handler := homewardv1connect.NewClusterServiceHandler(node)
	server := httptest.NewTLSServer(handler)
	defer server.Close()
	surveyor := surveyorOf(client.Node{URL: server.URL})
	s, err := surveyor.Take(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for late, agrees := range map[int32]bool{permitAttempts - 1: true, permitAttempts: false} {
		node.late.Store(late)
		if _, err := surveyor.Permit(t.Context(), Recovery{Told: s.Nodes[:1]}); (err == nil) != agrees {
			t.Errorf("after %d time-outs: %v", late, err)
		}
	}
}

// A load balancer would give the next call for that node to another, whose answer would pass for its own.
func TestANodeThatWasFoundThroughAProxyIsAskedAtItsOwnAddress(t *testing.T) {
	own := serve(t, &pb.GetStatusResponse{Cluster: "ours", Node: "north-1"})
	proxy := serve(t, &pb.GetStatusResponse{Cluster: "ours", Node: "north-1", Nodes: []*pb.Node{{Name: "north-1", Url: own}}})
	s, err := surveyorOf(client.Node{URL: proxy}).Take(t.Context())
	if err != nil || s.Nodes[0].URL != own {
		t.Errorf("got %+v, %v", s, err)
	}
}

func TestAContactThatIsBehindDoesNotSayWhoTheMembersAre(t *testing.T) {
	newcomer := &pb.Node{Name: "north-2", Url: serve(t, &pb.GetStatusResponse{Cluster: "ours", Node: "north-2", RegistryPosition: 5})}
	south := &pb.Node{Name: "south-1"}
	south.Url = serve(t, &pb.GetStatusResponse{Cluster: "ours", Node: "south-1", RegistryPosition: 5, Nodes: []*pb.Node{newcomer, {Name: "south-1"}}})
	removed := serve(t, &pb.GetStatusResponse{Cluster: "ours", Node: "north-1", Nodes: []*pb.Node{{Name: "north-1"}, south}})
	s, err := surveyorOf(client.Node{URL: removed}).Take(t.Context())
	if err != nil || len(s.Nodes) != 2 || s.Node("north-2") == nil || s.Tally().Answered != 2 {
		t.Errorf("got %+v, %v", s, err)
	}
}

func TestAReaderOfFloatsGetsEveryEpochExactly(t *testing.T) {
	for _, epoch := range []Epoch{4, 1<<53 - 1, 1<<53 + 1, 1<<59 - 1} {
		for _, row := range []any{Shard{Epoch: epoch}, Grant{Epoch: epoch}} {
			text, _ := json.Marshal(row)
			var loose struct{ Epoch any }
			var exact Grant
			if err := errors.Join(json.Unmarshal(text, &loose), json.Unmarshal(text, &exact)); err != nil {
				t.Fatal(err)
			}
			number, isNumber := loose.Epoch.(float64)
			if isNumber != (epoch < 1<<53) || Epoch(number) != epoch && loose.Epoch != fmt.Sprint(epoch) || exact.Epoch != epoch {
				t.Errorf("epoch %d is read as %v, from %s", epoch, loose.Epoch, text)
			}
		}
	}
}

// South is silent. The witness may be on a disk from before North and South were replaced.
func TestOnlyANodeThatNobodyHasHeardOfPutsEveryShardAtRisk(t *testing.T) {
	const nowhere = "https://127.0.0.1:1"
	status := func(name string) *pb.GetStatusResponse {
		return &pb.GetStatusResponse{
			Cluster: "ours", Node: name, RemovedNodes: []string{"north-9"},
			Peers: []*pb.Peer{{Node: "north-1", Heard: true}, {Node: "witness-1", Heard: true}},
		}
	}
	north := status("north-1")
	north.Nodes = []*pb.Node{
		{Name: "north-1", Site: "north"}, {Name: "south-1", Site: "south", Url: nowhere},
		{Name: "witness-1", Site: "witness", Url: serve(t, status("witness-1"))},
	}
	for alsoListed, want := range map[string]bool{"south-1": false, "north-9": false, "north-2": true} {
		file := client.Cluster{Nodes: []client.Node{{Name: "north-1", URL: serve(t, north)}, {Name: alsoListed, URL: nowhere}}}
		s, err := surveyorOf(file.Nodes...).Take(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if plan, err := s.PlanRecovery([]string{"south"}); err != nil || plan.MayLose() != want {
			t.Errorf("with %s in the file, the plan has %v as unknown, and error %v", alsoListed, plan.Unknown, err)
		}
	}
}
