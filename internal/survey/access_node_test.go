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

func TestARevocationGoesToNoCutOffNodeWhileAShardIsStopped(t *testing.T) {
	cutOff := Node{Name: "north-1", status: &pb.GetStatusResponse{Routes: []*pb.Route{{}, {}}}}
	besideTheStop := Node{Name: "south-2", status: &pb.GetStatusResponse{Routes: []*pb.Route{{Owner: "south-2"}, {}}}}
	empty := Node{Name: "north-2", status: &pb.GetStatusResponse{}}
	if got := bestForAccess([]Node{cutOff, empty, besideTheStop}); got.Name != besideTheStop.Name {
		t.Errorf("it goes to %s", got.Name)
	}
}
