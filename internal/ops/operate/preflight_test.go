package operate

import (
	"strings"
	"testing"
	"time"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/survey"
	"github.com/kestrel-odds/homeward/internal/survey/surveytest"
)

func TestEveryObstacleToARestartIsNamed(t *testing.T) {
	members := []*pb.Node{{Name: "north-1", Site: "north"}, {Name: "north-2", Draining: true}, {Name: "south-1"}, {Name: "witness-1"}}
	away := &pb.Archive{Trouble: "no such bucket", Shards: []*pb.ArchivedShard{{Shard: "north/0", FirstLost: 1}}}
	s := survey.Of(
		&pb.GetStatusResponse{Node: "north-1", Nodes: members, Routes: []*pb.Route{{Shard: "north/0"}}, Archive: away},
		&pb.GetStatusResponse{Node: "witness-1", Disk: &pb.Disk{Full: true}},
	)
	got := obstacles(s, []string{"north-1"})
	want := []string{"south-1 does not answer", "the disk of witness-1 is full", "a store of evicted volumes", "1 shard is stopped"}
	if len(got) != len(want) {
		t.Fatalf("got %q", got)
	}
	for i := range want {
		if !strings.HasPrefix(got[i], want[i]) {
			t.Errorf("got %q, want %q", got[i], want[i])
		}
	}
}

// Each node's own check passes, since version 6 is in force when it is asked.
func TestANodeMayNotGoBackAfterTheLastOldOneHasGoneForward(t *testing.T) {
	members := []*pb.Node{{Name: "north-1"}, {Name: "south-1"}}
	s := survey.Of(
		&pb.GetStatusResponse{Node: "north-1", Nodes: members, Protocol: &pb.Protocol{InForce: 6, Newest: 6}},
		&pb.GetStatusResponse{Node: "south-1", Protocol: &pb.Protocol{InForce: 6, Newest: 7}},
	)
	older := &pb.CheckRestartResponse{Protocol: &pb.Protocol{Newest: 6}}
	newer := &pb.CheckRestartResponse{Protocol: &pb.Protocol{Newest: 7}}
	names := []string{"north-1", "south-1"}
	if got := strandedByUpgrade(s, names, []*pb.CheckRestartResponse{newer, older}); len(got) != 1 || !strings.HasPrefix(got[0], "south-1") {
		t.Errorf("got %q", got)
	}
	for _, same := range []*pb.CheckRestartResponse{older, newer} {
		if got := strandedByUpgrade(s, names, []*pb.CheckRestartResponse{same, same}); got != nil {
			t.Errorf("with %v everywhere, got %q", same, got)
		}
	}
}

func TestARestartGoesOnPastANodeThatDoesNotGetItsShardsBack(t *testing.T) {
	s := &survey.Survey{Shards: []survey.Shard{{Owner: "north-2", Preferred: "north-1"}}}
	if pendingReturn(s, "north-1", 0) == "" {
		t.Error("it did not wait for the shard")
	}
	if pending := pendingReturn(s, "north-1", 2*ownershipPatience); pending != "" {
		t.Errorf("it still waits: %s", pending)
	}
}

func TestARestartDoesNotWaitForAShardThatWasInTheOtherRegionAlready(t *testing.T) {
	s := &survey.Survey{
		Nodes:  []survey.Node{{Name: "north-1", Site: "north"}, {Name: "south-1", Site: "south"}},
		Shards: []survey.Shard{{Name: "north/0", Owner: "south-1", Preferred: "north-1"}, {Name: "north/1", Owner: "north-1", Preferred: "north-1"}},
	}
	away := shardsAwayFrom(s, "north")
	if pending := pendingReturn(without(s, away), "north-1", 0); pending != "" {
		t.Errorf("it waits: %s", pending)
	}
	if s.Shards[1].Owner = "south-1"; pendingReturn(without(s, away), "north-1", 0) == "" {
		t.Error("it did not wait for the shard that the restart moved")
	}
}

func TestARestartSparesTheNodeThatCarriesALateRegionsTraffic(t *testing.T) {
	s := &survey.Survey{
		Nodes:  []survey.Node{{Name: "north-1", Relays: map[string][]string{"witness-1": {"south-1"}}}, {Name: "south-1"}, {Name: "witness-1"}},
		Shards: []survey.Shard{{StandIn: true, Redundant: true}},
	}
	if pending := pendingDetour(s, []string{"north-1", "witness-1"}); !strings.HasPrefix(pending, "witness-1 carries") {
		t.Errorf("a restart that includes the witness waits for %q", pending)
	}
	if pending := pendingDetour(s, []string{"north-1", "south-1"}); pending != "" {
		t.Errorf("a restart of the regions waits: %s", pending)
	}
}

func TestARestartSparesTheNodeThatShardsNeedToGoRoundACut(t *testing.T) {
	w := surveytest.New()
	w.Names = []string{"north-1", "south-1", "witness-1"}
	w.Owners = map[string]string{"north/0": "north-1", "south/0": "south-1"}
	w.Cut("north", "witness")
	s := survey.Of(w.Statuses()...)
	if pending := pendingDetour(s, []string{"south-1"}); !strings.HasPrefix(pending, "south-1 carries") {
		t.Errorf("a restart of south-1 waits for %q", pending)
	}
	if pending := pendingDetour(s, []string{"north-1", "witness-1"}); pending != "" {
		t.Errorf("a restart of the others waits: %s", pending)
	}
}

func TestAReturnEndsOnceTheRegionHasLongStoodAsideForItsLinks(t *testing.T) {
	s := &survey.Survey{
		Nodes:  []survey.Node{{Name: "north-1", Site: "north"}, {Name: "south-1", Site: "south", Slow: "links"}, {Name: "south-2", Site: "south"}},
		Shards: []survey.Shard{{Name: "south/0", Owner: "north-1"}},
	}
	wait := homecoming{region: "south"}
	now := time.Now()
	endsAfter := func(d time.Duration) bool {
		now = now.Add(d)
		return wait.pending(s, now) == ""
	}
	if endsAfter(0) || endsAfter(2*ownershipPatience) {
		t.Fatal("it gave up although south-2 is well")
	}
	s.Nodes[2].Slow = "links"
	if endsAfter(0) || endsAfter(ownershipPatience/2) {
		t.Fatal("it gave up at once")
	}
	if !endsAfter(ownershipPatience) || !wait.inVain {
		t.Error("it still waits")
	}
}
