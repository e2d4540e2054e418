package survey

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/survey/surveytest"
)

// The node at the tunnel's far end lists URLs on its own loopback. On this host, a stranger has one of those ports.
func TestASurveyThroughATunnelGivesNoStrangerTheToken(t *testing.T) {
	var leaked atomic.Bool
	stranger := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		leaked.CompareAndSwap(false, r.Header.Get("Authorization") != "")
	}))
	defer stranger.Close()
	status := &pb.GetStatusResponse{Node: "north-1", Generation: surveytest.Founded(), Nodes: []*pb.Node{{Name: "north-1", Url: "http://127.0.0.1:1"}, {Name: "south-1", Url: stranger.URL}}}
	tunnel := httptest.NewServer(connect.NewUnaryHandler(homewardv1connect.ClusterServiceGetStatusProcedure,
		func(context.Context, *connect.Request[pb.GetStatusRequest]) (*connect.Response[pb.GetStatusResponse], error) {
			return connect.NewResponse(status), nil
		}))
	defer tunnel.Close()

	surveyor := Surveyor{Cluster: client.Cluster{Token: "secret", Nodes: []client.Node{{URL: tunnel.URL}}}, Timeout: time.Minute}
	s, err := surveyor.Take(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if problem := s.Nodes[1].Problem; problem != errNotTrusted.Error() {
		t.Errorf("the problem of south-1 is %q", problem)
	}
	if do := s.Diagnose(false).Do; do.Short != "Use the newest cluster.json" {
		t.Errorf("it advises: %v", do)
	}
	if _, err := surveyor.accessAt(s.Nodes[1]).ListTokens(t.Context(), request(&pb.ListTokensRequest{})); !errors.Is(err, errNotTrusted) {
		t.Errorf("a later call to south-1 gave %v", err)
	}
	if leaked.Load() {
		t.Error("the stranger was given the token")
	}
}
