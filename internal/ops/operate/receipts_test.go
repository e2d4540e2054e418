package operate

import (
	"context"
	"encoding/json"
	"errors"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/generation"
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
	status := &pb.GetStatusResponse{Node: "north-1", Nodes: []*pb.Node{{Name: "north-1"}}, Generation: of}
	_, handler := homewardv1connect.NewClusterServiceHandler(waryNode{&fakeNode{status: status}, storeless})
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	o := Operator{Surveyor: survey.Surveyor{Cluster: client.Cluster{Nodes: []client.Node{{Name: "north-1", URL: server.URL}}}, Timeout: time.Minute}}
	s, err := o.Take(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return o.CompareWithStores(t.Context(), s)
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
