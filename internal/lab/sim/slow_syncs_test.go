package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// betWithin sends a bet until it is answered, and fails if that takes longer than limit.
func (s *story) betWithin(limit time.Duration, id string) {
	s.Helper()
	began, answered := s.c.now, false
	s.c.client.insist(storyRequest("bet", id), func(*call.Answer) { answered = true })
	for !answered && s.c.now-began <= limit {
		s.c.runFor(10 * ms)
	}
	if !answered {
		s.Fatalf("%s had no answer in %v; elected: %v", id, limit, s.elected)
	}
	s.Logf("%s took %v; elected: %v", id, s.c.now-began, s.elected)
}

func TestSlowDisksTakeBetsIfNoQuickOneCan(t *testing.T) {
	for name, c := range map[string]struct {
		layout, slow string
		sync         time.Duration
		faults       string
		first        time.Duration
	}{
		"both regions":       {"1+1+1", "north,south", 1300 * ms, "", stallLimit},
		"every disk":         {"2+2+1", "all", 2200 * ms, "", stallLimit},
		"the last region":    {"1+1+1", "south", 1300 * ms, "crash north", stallLimit},
		"both of its nodes":  {"2+2+1", "south", 1300 * ms, "crash north", stallLimit},
		"a needed witness":   {"1+1+1", "witness", 2200 * ms, "crash north", stallLimit},
		"a needed neighbour": {"2+2+1", "south-2", 2200 * ms, "crash north", stallLimit},
		"all that are left":  {"1+1+1", "south,witness", 2200 * ms, "crash north", stallLimit},
		"four seconds":       {"1+1+1", "south,witness", 4 * time.Second, "crash north", 3 * stallLimit},
		"after a power cut":  {"1+1+1", "north,south", 1300 * ms, "crash all \n start all", stallLimit},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &story{T: t}
			s.play("cluster " + c.layout + "\n bet kept at north-1")
			for _, n := range s.nodes(c.slow) {
				n.disk.slowBy = c.sync
			}
			s.betWithin(stallLimit, "before")
			s.play(c.faults)
			s.betWithin(c.first, "first")
			s.elected = nil
			for i := range 3 {
				s.betWithin(stallLimit, fmt.Sprint("later", i))
			}
			s.play("rest")
		})
	}
}

func TestAFailoverAmongDisksThatTakeSecondsKeepsTheLimit(t *testing.T) {
	for _, sync := range []time.Duration{4 * time.Second, 6 * time.Second} {
		t.Run(fmt.Sprint(sync), func(t *testing.T) {
			known := knownissue.Requirement(t, "syncs-of-seconds-miss-the-limit")
			s := &story{T: t}
			s.play("cluster 1+1+1 \n bet kept at north-1")
			for _, n := range s.nodes("south,witness") {
				n.disk.slowBy = sync
			}
			s.play("crash north")
			answered := false
			s.c.client.insist(storyRequest("bet", "first"), func(*call.Answer) { answered = true })
			if s.c.runFor(stallLimit); !answered {
				known.Miss(true, "the first bet had no answer in %v", stallLimit)
			}
			s.play("heal south,witness")
			s.betWithin(stallLimit, "next")
			s.requireKept("south-1")
		})
	}
}

// Each vote takes longer to save than its promise lasts. Whether rivals fall into step with the syncs depends on the moment, so several are tried.
func TestTwoSlowVotersElectAnOwner(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes a second or two")
	}
	t.Parallel()
	for _, sync := range []time.Duration{3300 * ms, 3700 * ms, 4000 * ms} {
		for _, diesAfter := range []time.Duration{7 * time.Second, 8 * time.Second} {
			s := &story{T: t, lease: 200 * ms, shards: 3}
			s.play("cluster 2+2+1 \n bet kept at north-1")
			for _, n := range s.nodes("north-2,south-2") {
				n.disk.slowBy = sync
			}
			s.betEvery(50*ms, s.nodes("south-2")[0])
			s.c.runFor(diesAfter)
			s.play("crash north-1")
			s.betWithin(4*sync, "first")
		}
	}
}

// The witness's disk is slow, but the owner's is slower.
func TestAHungOwnerGivesWayToDisksThatAreOnlySlow(t *testing.T) {
	for sync, limit := range map[time.Duration]time.Duration{0: 2 * time.Second, 1300 * ms: stallLimit} {
		for _, entrance := range []string{"south-1", "witness-1", "north-1"} {
			s := &story{T: t}
			s.play("cluster 1+1+1 \n bet kept at north-1")
			s.nodes("witness")[0].disk.slowBy = sync
			s.play("stall north-1")
			began := s.c.now
			if entrance == "north-1" { // It can apply nothing, so it holds the call for two seconds. A client hedges.
				s.play("bet next at north-1 & \n run 250ms")
				entrance = "south-1"
			}
			s.c.client.nearby = s.nodes(entrance)
			s.betWithin(limit-(s.c.now-began), "next")
		}
	}
}

// The same, for a client that never hedges, and sends an undecided bet again to any node.
func TestAHungOwnerGivesWayInTimeForAClientThatDoesNotHedge(t *testing.T) {
	for _, c := range []struct {
		entrance    string
		sync, limit time.Duration
	}{
		{"south-1", 0, 2 * time.Second},
		{"witness-1", 0, 2 * time.Second},
		{"north-1", 0, 2 * time.Second},
		{"south-1", 1300 * ms, stallLimit},
		{"witness-1", 1300 * ms, stallLimit},
		{"north-1", 1300 * ms, stallLimit},
	} {
		s := &story{T: t}
		s.play("cluster 1+1+1 \n bet kept at north-1")
		s.nodes("witness")[0].disk.slowBy = c.sync
		s.play("stall north-1")
		s.c.client.nearby = s.nodes(c.entrance)
		s.c.after(ms, func() { s.c.client.nearby = nil })
		s.betWithin(c.limit, "next")
	}
}

// The disk has been idle, so nobody knows that it has turned slow.
func TestACandidateWaitsForAVoteThatIsBeingSaved(t *testing.T) {
	t.Parallel()
	s := &story{T: t}
	s.play("cluster 1+1+1 \n bet kept at north-1 \n run 3s \n crash north")
	s.nodes("witness")[0].disk.slowBy = 2800 * ms
	s.betWithin(stallLimit, "next")
}
