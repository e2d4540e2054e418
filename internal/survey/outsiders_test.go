package survey

import (
	"slices"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/survey/surveytest"
)

func TestASalvageTakesANodeThatAnOldListOfMembersLacks(t *testing.T) {
	for name, c := range map[string]struct {
		change        func(*pb.GetStatusResponse)
		member, taken bool
	}{
		"it was added since":          {func(*pb.GetStatusResponse) {}, true, true},
		"it was removed, and is back": {func(s *pb.GetStatusResponse) { s.Node = "south-9" }, false, true},
		"it was removed for good":     {func(s *pb.GetStatusResponse) { s.Node, s.Replicas = "south-9", nil }, false, false},
		"its disk is empty":           {func(s *pb.GetStatusResponse) { s.Generation = nil }, false, false},
		"it is another cluster's":     {func(s *pb.GetStatusResponse) { s.Cluster = "theirs" }, false, false},
	} {
		status := func(node string) *pb.GetStatusResponse {
			return &pb.GetStatusResponse{
				Cluster: "ours", Node: node, Generation: surveytest.Founded(), Replicas: []*pb.Replica{{Shard: "north/0", Last: 9}},
				Nodes: []*pb.Node{{Name: "south-1", Site: "south"}, {Name: "witness-1", Site: "witness"}}, RemovedNodes: []string{"south-9"},
			}
		}
		outsider := status("south-2")
		c.change(outsider)
		var file []client.Node
		for _, s := range []*pb.GetStatusResponse{status("south-1"), status("witness-1"), outsider} {
			file = append(file, client.Node{Name: s.Node, URL: serve(t, s)})
		}
		s, err := surveyorOf(file...).Take(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		_, taking, err := s.PlanSalvage(nil)
		taken := slices.ContainsFunc(taking, func(n Node) bool { return n.Name == outsider.Node && n.Site == "south" })
		if member := s.Nodes[1].Name == outsider.Node; err != nil || member != c.member || taken != c.taken {
			t.Errorf("if %s, it is a member: %v, and a salvage takes it: %v, with error %v", name, member, taken, err)
		}
	}
}

// A spare hears the members, and so learns their generation. They do not talk to it until its add has been made.
func TestANodeWhoseAddFailedHasNoSlowLink(t *testing.T) {
	w := surveytest.New()
	statuses, spare := w.Statuses(), w.Status("north-2")
	spare.Node, spare.Replicas = "north-3", nil
	var file []client.Node
	for _, s := range append(statuses, spare) {
		file = append(file, client.Node{Name: s.Node, URL: serve(t, s)})
	}
	s, err := surveyorOf(file...).Take(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	if !slices.ContainsFunc(s.Nodes, func(n Node) bool { return n.Name == spare.Node && n.Answered() }) {
		t.Fatalf("the survey lacks %s: %+v", spare.Node, s.Nodes)
	}
	if found := s.Diagnose(false).Troubles; len(found) > 0 {
		t.Errorf("in a cluster that is well, it finds %+v", found)
	}
}
