package survey

import (
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

func TestARevocationGoesToANodeThatHearsTheOwnersWhileNoneIsReady(t *testing.T) {
	hearing := func(name, owner string) Node {
		return Node{Name: name, status: &pb.GetStatusResponse{Routes: []*pb.Route{{Owner: owner}}}}
	}
	if got := bestForAccess([]Node{{Name: "north-1"}, hearing("north-2", ""), hearing("south-1", "south-1")}); got.Name != "south-1" {
		t.Errorf("it goes to %s", got.Name)
	}
}
