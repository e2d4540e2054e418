package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
)

// The seeds and the matrix bet too lightly to meet the rule for load. These loads are heavier.

// offer sends a thousand bets a second to a node, each once, and counts those that the rule for load refuses.
func (s *story) offer(length time.Duration, node string) (refused *int) {
	refused = new(int)
	for range length / (10 * ms) {
		for range 10 {
			s.serial++
			s.c.client.call(s.nodes(node)[0], storyRequest("bet", fmt.Sprint("heavy-", s.serial)), func(a *call.Answer) {
				if a.Code == call.Overloaded {
					*refused++
				}
			})
		}
		s.c.runFor(10 * ms)
	}
	return refused
}

// The witness is far away and its disk is late, but both take any amount at once.
func TestAHeavyLoadIsTakenWithARegionDeadAndASlowWitness(t *testing.T) {
	for _, c := range []struct{ delay, sync time.Duration }{{100 * ms, 150 * ms}, {200 * ms, 60 * ms}, {0, 500 * ms}} {
		t.Run(fmt.Sprint(c.delay, "+", c.sync), func(t *testing.T) {
			if testing.Short() && c.delay != 100*ms {
				t.Skip("each takes a second")
			}
			t.Parallel()
			s := &story{T: t, lease: 200 * ms}
			s.play("cluster 2+2+1")
			s.offer(time.Second, "south-1")
			s.nodes("witness-1")[0].disk.slowBy = c.sync
			s.play(fmt.Sprintf("delay south from witness by %v\ncrash north", c.delay))
			atFirst := s.offer(10*time.Second, "south-1")
			later := s.offer(4*time.Second, "south-1")
			if said := s.play("resolve in-doubt at south-1"); *later > 0 || !strings.Contains(said, "aborted") {
				t.Errorf("from 10 s after North died, %d of 4,000 bets were refused, and then: %s", *later, said)
			}
			t.Logf("in the first 10 s, %d were refused", *atFirst)
			s.play("heal all\nstart north\nrun 30s\nrest")
		})
	}
}

// The round trip to the witness is longer than the lease. Each winner used to lose its lease before it could lengthen it.
func TestOneElectionIsEnoughUnderLoadWithADistantWitness(t *testing.T) {
	t.Parallel()
	s := &story{T: t, lease: 200 * ms}
	s.play("cluster 2+2+1")
	s.offer(time.Second, "south-1")
	s.nodes("witness-1")[0].disk.slowBy = 20 * ms
	s.play("delay south from witness by 130ms\ncrash north")
	s.offer(4*time.Second, "south-1")
	if len(s.elected) != 1 {
		t.Errorf("elected: %v", s.elected)
	}
}

func TestAKeyIsResolvedOnFullDisks(t *testing.T) {
	s := &story{T: t}
	said := s.play("cluster 2+2+1\nfill north,south\nrun 1s\nbet in-doubt at north-1\nrun 10s\nresolve in-doubt at north-1")
	if !strings.Contains(said, "aborted") {
		t.Error(said)
	}
}

// A window that was sized for the usual path would carry only some of a load.
func TestTheLineFollowsThePathThatAMajorityNeeds(t *testing.T) {
	t.Parallel()
	s := &story{T: t, lease: 200 * ms}
	s.play("cluster 2+2+1")
	s.nodes("witness-1")[0].disk.slowBy = 300 * ms
	wantPath := func(least, most time.Duration) {
		t.Helper()
		refused := s.offer(3*time.Second, "south-1")
		if path := s.nodes("south-1")[0].process.host.Line().Path; path < least || path > most || *refused > 0 {
			t.Errorf("the path is %v, want from %v to %v; %d bets were refused", path, least, most, *refused)
		}
	}
	wantPath(20*ms, 100*ms)
	s.play("crash north")
	wantPath(150*ms, time.Second) // A simulated sync also covers the newest write, so on average a write waits for half of one.
}
