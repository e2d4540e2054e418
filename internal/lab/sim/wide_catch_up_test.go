package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// finalWrites is the bytes a second that 25,000 bets add to a shard's log.
const finalWrites = 25_000 * betBytes

// The links are wide, so the catch-up is bound only by the owner's own pacing.
func TestAHotShardCatchesUpAtTenTimesWhatAFinalWrites(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	const lateFor3s = "delay north from south,witness by 700ms\nrun 3s\ndelay north from south,witness by 0s"
	for name, c := range map[string]struct {
		before          int // Bets that North gets before it leaves.
		leave, comeBack string
	}{
		"from an empty disk":                  {80_000, "wipe north", "start north"},
		"over a path that has just been late": {0, "cut north from south,witness", "mend north\nrun 200ms\n" + lateFor3s},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &story{T: t, lease: 200 * ms, catchUp: 32 << 20}
			s.play("cluster 1+1+1")
			s.c.network.queueBytes = 16 << 20
			owner, laggard := s.nodes("south-1")[0], s.nodes("north-1")[0]
			backlog := s.writeLongBets(laggard, c.before)
			s.play(c.leave + "\nuntil south-1 serving")
			backlog += s.writeLongBets(owner, 100_000-c.before)
			defer s.betEvery(5*ms, owner)()
			s.play(c.comeBack)

			// The first quarter is left for the slow start.
			end := statusOf(owner).Last
			s.wait(func() bool { return laggard.up() && statusOf(laggard).Last >= end/4 })
			began := s.c.now
			s.wait(func() bool { return statusOf(laggard).Last >= end })
			rate := float64(backlog) * 3 / 4 / (s.c.now - began).Seconds() / finalWrites
			if t.Logf("it caught up at %.1f times that", rate); rate < 10 {
				t.Error("that is too slow")
			}
		})
	}
}

// writeLongBets places bets with the longest names, and returns the bytes of those names.
func (s *story) writeLongBets(at *machine, count int) (bytes int) {
	for i := range count {
		s.serial++
		bet := storyRequest("bet", fmt.Sprintf("%064d", s.serial))
		bet.Account = strings.Repeat("a", 64)
		bytes += len(bet.RequestID) + len(bet.Account)
		s.c.client.call(at, bet, nil)
		if i%50 == 49 {
			s.c.runFor(5 * ms)
		}
	}
	s.play("run 1s")
	return bytes
}

// The replica must gain on the log, and be sent no call until it is level.
func TestAReplicaThatGainsSlowlyIsBehindUntilItIsLevel(t *testing.T) {
	for name, c := range map[string]struct {
		catchUp  int64
		comeBack string
	}{
		"the owner may read less than its shard writes": {20 << 10, "mend north"},
		"its link carries little more than that":        {32 << 20, "mend north\nthin north from south to 400000"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := &story{T: t, lease: 200 * ms, catchUp: c.catchUp}
			s.play("cluster 1+1+1\ncut north from south,witness\nuntil south-1 serving")
			owner, laggard := s.nodes("south-1")[0], s.nodes("north-1")[0]
			defer s.betEvery(ms/2, owner)()
			s.play("run 3s\n" + c.comeBack)
			s.wait(func() bool { return statusOf(laggard).Role == shard.Behind })
			s.wait(func() bool { return statusOf(laggard).Role == shard.Following })
			const entriesIn100ms = 40
			if lacks := int(statusOf(owner).Released) - int(statusOf(laggard).Applied); lacks > entriesIn100ms {
				t.Errorf("it takes calls while it lacks %d entries", lacks)
			}
		})
	}
}
