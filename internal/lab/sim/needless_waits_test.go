package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// withSeveralDice plays a story that must not depend on its chances.
func withSeveralDice(t *testing.T, play func(*story)) {
	t.Parallel()
	count := uint64(8)
	if testing.Short() {
		count = 1
	}
	for i := range count {
		t.Run(fmt.Sprint("dice ", *deal+i), func(t *testing.T) {
			t.Parallel()
			play(&story{T: t, seed: *deal + i})
		})
	}
}

func (s *story) requireOwnerWithin(name string, limit time.Duration) {
	s.Helper()
	n, began := s.nodes(name)[0], s.c.now
	for statusOf(n).Role != shard.Owning {
		if s.c.now-began > limit {
			s.Fatalf("after %v, %s does not own the shard: %v were elected", limit, name, s.elected)
		}
		s.play("run 10ms")
	}
	s.Logf("%s owns the shard after %v", name, s.c.now-began)
}

// The home gets its shard back three times, and only because the next owner fails. So it has failed no return.
func TestFailoversDoNotDoubleTheWaitToGoHome(t *testing.T) {
	withSeveralDice(t, func(s *story) {
		loseHome := func() {
			s.play("kill north-1")
			s.requireOwnerWithin("south-1", patience)
			s.play("start north-1")
		}
		s.play("cluster 1+1+1")
		for range 3 {
			loseHome()
			s.play("run 1s \n cut south from north,witness")
			s.requireOwnerWithin("north-1", patience)
			s.play("mend south \n run 7s")
		}
		loseHome()
		s.requireOwnerWithin("north-1", 2*greySettle)
	})
}

// North looks able to win, but nobody hears it stand. South lacks the last entry. The witness rests, since its wall clock is wrong.
func TestTheWitnessStandsWhenTheRegionWithTheLongestLogCannot(t *testing.T) {
	withSeveralDice(t, func(s *story) {
		s.lease = 200 * ms
		s.play(`cluster 1+1+1
			skew witness by 1m
			drop Append from north to south
			bet kept at north-1
			drop VoteRequest from north to all
			kill north
			start north
			run 2s`)
		if len(s.elected) > 0 {
			s.Fatalf("the witness did not wait for North: %v were elected", s.elected)
		}
		s.requireOwnerWithin("south-1", 3*time.Second)
		if s.elected[0] != "witness-1" {
			s.Fatalf("South did not need the witness: %v were elected", s.elected)
		}
		s.requireKept("south-1")
	})
}

// South has no owner when it first hears North's new boot, and the same turn shows it a queue on that path.
func TestAPathIsNotNarrowForAsLongAsItsNodeHasRun(t *testing.T) {
	withSeveralDice(t, func(s *story) {
		s.play("cluster 1+1+1 \n run 30s \n kill north")
		s.requireOwnerWithin("south-1", patience)
		s.play(`bet b1 at south-1
			hold everything from north to south
			start north
			run 1s
			bet b2 at north-1 &
			run 200ms
			pause witness
			run 2s
			pause south
			block north to south
			deliver
			run 50ms
			unblock north to south
			run 50ms
			resume south
			run 50ms
			resume witness`)
		s.requireOwnerWithin("south-1", patience)
		s.play("run 2s \n kill witness") // Bets now depend on that path, so the shard stays while it is narrow.
		s.requireOwnerWithin("north-1", 15*time.Second)
	})
}
