package sim

import (
	"fmt"
	"testing"
	"time"
)

// South lags behind a thin link, and relays for the witness. North and the witness are a majority without it,
// but the witness never stands in. So the owner must not withhold South's entries to spare the witness's frames.
func TestALaggardThatRelaysIsCaughtUpIfNobodyMayStandInForIt(t *testing.T) {
	withDice(t, func(s *story) {
		betFor := func(d time.Duration) {
			for end := s.c.now + d; s.c.now < end; s.serial++ {
				s.play(fmt.Sprintf("bet b%d at north-1 & \n run 20ms", s.serial))
			}
		}
		s.play("cluster 1+1+1 never \n cut north from witness \n run 2s \n drop Append from north to south")
		betFor(2 * time.Second)
		s.play("thin north from south to 20000 \n block north to south \n run 300ms \n unblock north to south \n stop holding")
		north, south := s.nodes("north-1")[0], s.nodes("south-1")[0]
		committed := statusOf(north).Committed
		if behind := committed - statusOf(south).Last; behind < 70 {
			s.Fatalf("south-1 lacks only %d committed entries", behind)
		}
		if betFor(4 * time.Second); statusOf(south).Last < committed {
			s.Fatalf("south-1 still has only %d of the %d entries", statusOf(south).Last, committed)
		}
		s.play("rest")
	})
}

// The witness stands in, by way of South, whose link is held up once and is wide from then on.
// The owner presumes it narrow for 5 s. After that, South's backlog must not be held back by its own first appends.
func TestALaggardThatRelaysIsCaughtUpOnceItsPathIsClear(t *testing.T) {
	withDice(t, func(s *story) {
		s.play("cluster 1+1+1 \n cut north from witness \n run 2s \n drop Append from north to south \n bets 120 at north-1")
		s.play("block north to south \n bet held at north-1 & \n run 2500ms \n unblock north to south \n stop holding \n run 2s")
		north, south := s.nodes("north-1")[0], s.nodes("south-1")[0]
		if statusOf(south).Last+100 > statusOf(north).Last {
			s.Fatalf("south-1 has %d entries while its path counts as narrow", statusOf(south).Last)
		}
		if s.play("run 5s"); statusOf(south).Last < statusOf(north).Last {
			s.Fatalf("south-1 still has only %d of the %d entries", statusOf(south).Last, statusOf(north).Last)
		}
		s.play("rest")
	})
}
