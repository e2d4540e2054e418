package operate

import (
	"context"
	"errors"
	"strings"
	"testing"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/ops/devdir"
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

func TestNoGenerationIsBegunOnANodeOfAnotherRelease(t *testing.T) {
	status := &pb.GetStatusResponse{Node: "north-1", Nodes: []*pb.Node{{Name: "north-1"}}, Protocol: &pb.Protocol{Newest: 12}}
	o := Operator{Surveyor: survey.Surveyor{Cluster: client.Cluster{Nodes: []client.Node{(&fakeNode{status: status}).serve(t)}}, Timeout: time.Minute}}
	keys := devdir.KeyringOf(t.TempDir())
	_, found := o.Found(t.Context(), keys, Founding{Patience: time.Minute})
	_, salvage := o.Salvage(t.Context(), keys, Salvage{})
	for _, err := range []error{found, salvage} {
		if err == nil || !strings.Contains(err.Error(), "north-1 speaks protocol 12") {
			t.Errorf("got %v", err)
		}
	}
}
