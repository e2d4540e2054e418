package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

func TestANodeThatIsOverruledKeepsWhatItSharesWithTheCluster(t *testing.T) {
	t.Parallel()
	requireSharedBetKept(t, roomy)
}

func TestANodeWithNoRoomForACopyKeepsWhatItSharesWithTheCluster(t *testing.T) {
	if knownissue.StillFails(t, "a-whole-disk-is-set-aside", `a bet that both regions held is now`) {
		return
	}
	requireSharedBetKept(t, diskBytes/64)
}

// Both regions have the bet. North is given up, returns with so much room, and is overruled. It then loses power before it has fetched anything.
func requireSharedBetKept(t *testing.T, room int64) {
	s := &story{T: t}
	s.play(`cluster 1+1+1
		bet kept at north-1
		run 2s
		crash south
		run 3s
		bets 200 at north-1
		run 10s
		crash north
		wipe witness
		abandon all
		start south,witness
		run 4s
		recover without north,witness accepting loss
		run 6s
		bets 5 at south-1
		start north`)
	north := s.nodes("north-1")[0]
	north.leaveFree(room)
	stops := north.stops
	s.wait(func() bool { return north.stops > stops })
	north.leaveFree(roomy)
	s.play(`crash all
		wipe witness
		abandon all
		start north,witness
		run 4s
		recover without south,witness accepting loss
		run 6s`)
	if said := s.play("resolve kept at north-1"); !strings.Contains(said, "accepted") {
		t.Fatalf("a bet that both regions held is now %s", said)
	}
}

// South was the owner, and is left with a long tail that North never had. The recovery keeps that, so North's first guess is too late.
func TestAnOverruledNodeFindsWhatItSharesInAFewRestarts(t *testing.T) {
	t.Parallel()
	s := &story{T: t}
	s.play(`cluster 1+1+1
		bet kept at north-1
		run 2s
		cut north-1 from all`)
	for i := range 20 {
		s.play(fmt.Sprintf("bet tail-%d at north-1 & \n run 5ms", i))
	}
	s.play(`crash north
		mend all
		run 5s`)
	for range 40 {
		s.play("bets 1 at south-1")
	}
	s.play(`run 10s
		crash south
		wipe witness
		abandon all
		start north,witness
		run 4s
		recover without south,witness accepting loss
		run 6s`)
	south := s.nodes("south-1")[0]
	s.play("start south")
	restarts := 0
	for process, end := south.process, s.c.now+10*time.Second; s.c.now < end; s.c.runFor(10 * ms) {
		if south.process != nil && south.process != process {
			process = south.process
			restarts++
		}
	}
	if restarts != 2 {
		t.Errorf("south-1 restarted %d times", restarts)
	}
	s.requireKept("south-1")
	s.play("rest")
}
