package survey

import (
	"slices"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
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

// surveyWithASpare has north-3, whose add failed. It hears the members, and so has their generation, but they do not talk to it.
func surveyWithASpare(t *testing.T, trouble func(*world)) *Survey {
	w := surveytest.New()
	trouble(w)
	spare := w.Status("north-2")
	spare.Node, spare.Replicas = "north-3", nil
	var file []client.Node
	for _, s := range append(w.Statuses(), spare) {
		file = append(file, client.Node{Name: s.Node, URL: serve(t, s)})
	}
	s, err := surveyorOf(file...).Take(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	return s
}

func TestANodeWhoseAddFailedChangesNoLinksState(t *testing.T) {
	for name, trouble := range map[string]func(*world){
		"all is well":            func(*world) {},
		"North's links are thin": func(w *world) { w.Thin("north", "south"); w.Thin("north", "witness") },
	} {
		got, want := surveyWithASpare(t, trouble).Diagnose(false).Troubles, diagnose(trouble).Troubles
		if !slices.EqualFunc(got, want, func(a, b Trouble) bool { return a.Happened.Short == b.Happened.Short }) {
			t.Errorf("if %s, it finds %+v, want %+v", name, got, want)
		}
	}
}

func TestANodeWhoseAddFailedIsNoMember(t *testing.T) {
	known := knownissue.Open(t, "a-failed-add-passes-for-a-member")
	if slices.ContainsFunc(surveyWithASpare(t, func(*world) {}).Nodes, func(n Node) bool { return n.Name == "north-3" }) {
		known.Miss(true, "north-3 is among the members")
	}
}
