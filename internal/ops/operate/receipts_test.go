package operate

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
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
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/storage/copies"
	"github.com/kestrel-odds/homeward/internal/survey"
	"github.com/kestrel-odds/homeward/internal/survey/surveytest"
)

// waryNode is out of touch, and has been given one token.
type waryNode struct {
	*fakeNode
	storeless []topology.Site
}

func (n waryNode) Obey(_ context.Context, req *connect.Request[pb.ObeyRequest]) (*connect.Response[pb.ObeyResponse], error) {
	var step generation.Request
	if err := json.Unmarshal(req.Msg.Step, &step); err != nil || step.Step != generation.Peek {
		return nil, connect.NewError(connect.CodePermissionDenied, errors.New("it needs a second token"))
	}
	reply, err := json.Marshal(generation.Reply{Storeless: n.storeless})
	return connect.NewResponse(&pb.ObeyResponse{Reply: reply}), err
}

// compareAt has one wary node. Its disk is empty if it has no generation.
func compareAt(t *testing.T, of *pb.Generation, storeless []topology.Site) (unread []error, _ error) {
	o, s := operatorOf(t, waryNode{loneNode(of), storeless})
	return o.CompareWithStores(t.Context(), s)
}

func loneNode(of *pb.Generation) *fakeNode {
	return &fakeNode{status: &pb.GetStatusResponse{Node: "north-1", Nodes: []*pb.Node{{Name: "north-1"}}, Generation: of}}
}

func operatorOf(t *testing.T, node homewardv1connect.ClusterServiceHandler) (Operator, *survey.Survey) {
	_, handler := homewardv1connect.NewClusterServiceHandler(node)
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	o := Operator{Surveyor: survey.Surveyor{Cluster: client.Cluster{Nodes: []client.Node{{Name: "north-1", URL: server.URL}}}, Timeout: time.Minute}}
	s, err := o.Take(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return o, s
}

func TestNoRecoveryGoesOnPastAStoreThatItsTokenMayNotRead(t *testing.T) {
	for count := range len(regions) + 1 {
		if unread, err := compareAt(t, surveytest.Founded(), regions[:count]); len(unread) > 0 || (err == nil) != (count == len(regions)) {
			t.Errorf("with no store in %v, it did not read %v, and has error %v", regions[:count], unread, err)
		}
	}
}

func TestAnEmptyNodesRefusalStopsNoRecovery(t *testing.T) {
	if _, err := compareAt(t, nil, nil); err != nil {
		t.Error(err)
	}
}

// scriptedNode takes each step as a test says.
type scriptedNode struct {
	*fakeNode
	take func(generation.Request) (generation.Reply, error)
}

func (n scriptedNode) Obey(_ context.Context, req *connect.Request[pb.ObeyRequest]) (*connect.Response[pb.ObeyResponse], error) {
	var step generation.Request
	if err := json.Unmarshal(req.Msg.Step, &step); err != nil {
		return nil, err
	}
	reply, err := n.take(step)
	if err != nil {
		return nil, err
	}
	encoded, err := json.Marshal(reply)
	return connect.NewResponse(&pb.ObeyResponse{Reply: encoded}), err
}

func TestALateOrLostAnswerIsNotTakenForAStoreThatHangs(t *testing.T) {
	for _, code := range []connect.Code{connect.CodePermissionDenied, connect.CodeUnavailable} {
		t.Run(code.String(), func(t *testing.T) {
			t.Parallel()
			o, s := operatorOf(t, scriptedNode{loneNode(surveytest.Founded()), func(step generation.Request) (generation.Reply, error) {
				if step.Step == generation.Peek {
					return generation.Reply{}, nil
				}
				time.Sleep(storePatience * 11 / 10)
				return generation.Reply{}, connect.NewError(code, errors.New("no"))
			}})
			if unread, err := o.CompareWithStores(t.Context(), s); err == nil {
				t.Errorf("it goes on, past %v", unread)
			}
		})
	}
}

// The store gives no receipt until it has been asked for them all.
func TestARecoveryReadsReceiptsSideBySide(t *testing.T) {
	const receipts = 12
	var asked, gaveUp atomic.Int64
	all := make(chan struct{})
	patience, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	o, s := operatorOf(t, scriptedNode{loneNode(surveytest.Founded()), func(step generation.Request) (reply generation.Reply, _ error) {
		switch {
		case step.Store != topology.North:
			reply.Store = generation.StoreNotConfigured
		case step.Step == generation.List:
			for i := range receipts {
				reply.Files = append(reply.Files, generation.File{Name: fmt.Sprintf("north-%d.f0.north-1.json", i)})
			}
		case strings.HasPrefix(step.Path, "receipts/"):
			if asked.Add(1) == receipts {
				close(all)
			}
			select {
			case <-all:
			case <-patience.Done():
				gaveUp.Add(1)
			}
		}
		return reply, nil
	}})
	if _, err := o.CompareWithStores(t.Context(), s); err != nil || asked.Load() != receipts || gaveUp.Load() > 0 {
		t.Errorf("it made %d reads, of which %d waited in vain: %v", asked.Load(), gaveUp.Load(), err)
	}
}

func TestOnlyASalvageGoesOnPastALaterGeneration(t *testing.T) {
	id := topology.Shards(1)[0]
	_, s := operatorOf(t, loneNode(&pb.Generation{Id: "00000000000000f0"}))
	claim := copies.Claim{Shard: id, Lineage: []generation.Summary{{Generation: 0xf0}, {Generation: 0x5a}}}
	if !isBehind(s, []*copies.Source{{Claims: []copies.Claim{claim}}}) {
		t.Error("a salvage is taken to be needless")
	}
	s.Shards = []survey.Shard{{Name: id.String(), Waiting: "waiting for an owner"}}
	if err := requireHeld(s, claim); !errors.Is(err, ErrBehindStores) || !strings.Contains(err.Error(), "salvage with --give-up 000000000000005a") {
		t.Errorf("a recovery gives %v", err)
	}
}

// caughtUpNode will not give itself up.
type caughtUpNode struct {
	*fakeNode
	without chan []string
}

func (n caughtUpNode) Recover(_ context.Context, req *connect.Request[pb.RecoverRequest]) (*connect.Response[pb.RecoverResponse], error) {
	if slices.Contains(req.Msg.Without, n.status.Node) {
		return nil, connect.NewError(connect.CodeInvalidArgument, errors.New("that is this node"))
	}
	n.without <- req.Msg.Without
	return connect.NewResponse(new(pb.RecoverResponse)), nil
}

func TestANamedNodeThatCatchesUpFailsNoRecovery(t *testing.T) {
	node := caughtUpNode{loneNode(surveytest.Founded()), make(chan []string, 1)}
	node.status.Nodes = append(node.status.Nodes, &pb.Node{Name: "south-1"})
	o, s := operatorOf(t, node)
	plan, want := survey.Recovery{Without: []string{"north-1", "south-1"}, Told: s.Answering()}, []string{"south-1"}
	if _, err := o.Permit(t.Context(), plan); err != nil {
		t.Fatal(err)
	}
	if told, lost := <-node.without, plan.StillLost(s); !slices.Equal(told, want) || !slices.Equal(lost, want) {
		t.Errorf("it was told of %v, and will next be told of %v", told, lost)
	}
}
