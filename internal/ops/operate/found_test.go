package operate

import (
	"context"
	"errors"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/survey"
)

func TestAFoundingThatIsInterruptedBlamesNoNode(t *testing.T) {
	up := (&fakeNode{status: &pb.GetStatusResponse{Node: "north-1"}}).serve(t)
	o := Operator{Surveyor: survey.Surveyor{Cluster: client.Cluster{Nodes: []client.Node{up}}}}
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	if _, err := o.awaitFounders(ctx, 0); !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}
