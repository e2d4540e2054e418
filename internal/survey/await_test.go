package survey

import (
	"context"
	"errors"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/client"
)

// moodyNode does what its script says at each call: it answers, hangs or refuses. Then it answers for good.
type moodyNode struct {
	homewardv1connect.UnimplementedClusterServiceHandler
	script []string
	calls  atomic.Int64
}

func (n *moodyNode) GetStatus(context.Context, *connect.Request[pb.GetStatusRequest]) (*connect.Response[pb.GetStatusResponse], error) {
	if call := int(n.calls.Add(1)); call <= len(n.script) {
		switch n.script[call-1] {
		case "hang": // The surveyor cannot tell this from its own time-out.
			return nil, connect.NewError(connect.CodeDeadlineExceeded, errors.New("too late"))
		case "refuse":
			return nil, connect.NewError(connect.CodeUnavailable, errors.New("not now"))
		}
	}
	return connect.NewResponse(&pb.GetStatusResponse{Node: "north-1"}), nil
}

func TestACommandOutlivesASurveyThatNobodyAnswers(t *testing.T) {
	for script, survives := range map[string]bool{
		"hang hang":                 true,
		"answer refuse hang refuse": true,
		"refuse":                    false, // A wrong address or token is reported at once.
		"hang hang hang hang hang":  false,
	} {
		_, handler := homewardv1connect.NewClusterServiceHandler(&moodyNode{script: strings.Fields(script)})
		server := httptest.NewServer(handler)
		defer server.Close()
		s := Surveyor{Cluster: client.Cluster{Nodes: []client.Node{{URL: server.URL}}}, Timeout: time.Minute}
		answered := 0
		_, err := s.Await(t.Context(), time.Minute, func(*Survey) bool {
			answered++
			return answered == 2
		})
		if (err == nil) != survives {
			t.Errorf("%s: got %v", script, err)
		}
	}
}
