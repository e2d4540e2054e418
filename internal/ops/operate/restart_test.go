package operate

import (
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/survey"
	"github.com/kestrel-odds/homeward/internal/survey/surveytest"
)

// surveyWith is that of a sound cluster, but for some changes to what its nodes say.
func surveyWith(changes ...func(*pb.GetStatusResponse)) *survey.Survey {
	world := surveytest.New()
	var statuses []*pb.GetStatusResponse
	for _, name := range world.Names {
		status := world.Status(name)
		for _, change := range changes {
			change(status)
		}
		statuses = append(statuses, status)
	}
	return survey.Of(statuses...)
}

func atSouth2(change func(*pb.GetStatusResponse)) func(*pb.GetStatusResponse) {
	return func(s *pb.GetStatusResponse) {
		if s.Node == "south-2" {
			change(s)
		}
	}
}

func TestNoNodeIsRestartedWhileAnotherIsStopping(t *testing.T) {
	names := []string{"north-1"}
	if pending := pendingRestart(surveyWith(), names); pending != "" {
		t.Fatal(pending)
	}
	// The words are those of every release.
	if s := surveyWith(atSouth2(func(s *pb.GetStatusResponse) { s.Ready, s.NotReady = false, "it is stopping" })); pendingRestart(s, names) == "" {
		t.Error("it went ahead")
	}
}

func TestAVolumeThatIsLostForGoodStopsNoRestart(t *testing.T) {
	names := []string{"north-1"}
	lose := func(s *pb.GetStatusResponse) {
		for _, r := range s.Replicas {
			r.Redundant = false
		}
		if s.Node != "witness-1" {
			s.Disk.Verified, s.Disk.LastingHoles, s.Disk.DamagedEntries = false, true, 9
			s.Archive = &pb.Archive{Trouble: "cannot get back an evicted volume", Shards: []*pb.ArchivedShard{{Shard: "north/0", FirstLost: 1, EvictedBytes: 1, ListedAgo: durationpb.New(time.Second)}}}
		}
	}
	if s := surveyWith(lose); len(obstacles(s, names)) > 0 || pendingRestart(s, names) != "" {
		t.Errorf("it refuses for %q, and waits with %q", obstacles(s, names), pendingRestart(s, names))
	}
	for state, change := range map[string]func(*pb.GetStatusResponse){
		"is verifying its disk": func(s *pb.GetStatusResponse) { s.Disk.LastingHoles = false },
		"has holes of its own":  func(s *pb.GetStatusResponse) { s.Archive = nil },
		"has restarted":         func(s *pb.GetStatusResponse) { s.Replicas[0].Role = pb.Role_ROLE_UNVOUCHED },
		"has lost its data":     func(s *pb.GetStatusResponse) { s.Replicas[0].LostData = true },
	} {
		if pendingRestart(surveyWith(lose, atSouth2(change)), names) == "" {
			t.Errorf("it goes ahead although a node %s", state)
		}
	}
}
