package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/core/call"
)

// longestGap sends a thousand bets a second to a node, each once, and returns the longest time in which none was decided.
func (s *story) longestGap(length time.Duration, node string) (gap time.Duration) {
	last := s.c.now
	for range length / (10 * ms) {
		for range 10 {
			s.serial++
			s.c.client.call(s.nodes(node)[0], storyRequest("bet", fmt.Sprint("heavy-", s.serial)), func(a *call.Answer) {
				if !a.Code.Undecided() {
					last = s.c.now
				}
			})
		}
		s.c.runFor(10 * ms)
		gap = max(gap, s.c.now-last)
	}
	return gap
}

// South is two seconds of bets behind when its disk turns slow, and North dies two seconds later.
func TestASlowDiskCatchesUpInTimeToTakeOver(t *testing.T) {
	for _, c := range []struct {
		layout, slow string
		sync         time.Duration
	}{{"1+1+1", "south", 900 * ms}, {"2+2+1", "south-2", 1000 * ms}} {
		t.Run(c.layout+"/"+c.slow, func(t *testing.T) {
			t.Parallel()
			s := &story{T: t, lease: 200 * ms}
			s.play("cluster " + c.layout + "\ncut south from north,witness")
			s.offer(2*time.Second, "north-1")
			for _, n := range s.nodes(c.slow) {
				n.disk.slowBy = c.sync
			}
			s.play("mend south")
			s.offer(2*time.Second, "north-1")
			s.play("crash north")
			if gap := s.longestGap(13*time.Second, "south-1"); gap > stallLimit {
				t.Errorf("no bet was decided for %v; elected: %v", gap, s.elected)
			}
		})
	}
}

// One sync of south-2's is enough to leave it behind, and each step of a slow start would take another.
func TestABusyShardNeedsFewSyncsOfASlowNeighbourToTakeBets(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	t.Parallel()
	const sync = 3300 * ms
	s := &story{T: t, lease: 200 * ms, seed: 4}
	s.play("cluster 2+2+1")
	s.nodes("south-2")[0].disk.slowBy = sync
	s.offer(8*time.Second, "north-1")
	s.play("crash north")
	if gap := s.longestGap(6*sync, "south-1"); gap > 4*sync {
		t.Errorf("no bet was decided for %v", gap)
	}
}

// South-1 restarts, and gets its shard back. As a follower it has had no report from the witnesses, whose votes it needs.
func TestAnHeirWaitsForTheVotesOfSlowDisks(t *testing.T) {
	for _, sync := range []time.Duration{450 * ms, 550 * ms} {
		t.Run(sync.String(), func(t *testing.T) {
			t.Parallel()
			s := &story{T: t, lease: 200 * ms}
			s.play("cluster 2+2+3")
			for _, n := range s.nodes("witness") {
				n.disk.slowBy = sync
			}
			s.play("crash north\nuntil south-1 serving\nkill south-1\nuntil south-2 serving")
			next := statusOf(s.nodes("south-2")[0]).Epoch + 1
			s.play("start south-1\nuntil south-2 handed over")
			s.elected = nil
			s.play("run 3s")
			if epoch := statusOf(s.nodes("south-1")[0]).Epoch; epoch != next || !slices.Equal(s.elected, []string{"south-1"}) {
				t.Errorf("the handover ended in epoch %d, and not in %d; elected: %v", epoch, next, s.elected)
			}
		})
	}
}

// The refusals of one failover have not ended when the next begins, and then its keys in doubt are resolved.
func TestASlowDiskTakesTheResolvesOfAFailover(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	t.Parallel()
	s := &story{T: t, lease: 200 * ms}
	s.play("cluster 2+2+3")
	for _, n := range s.nodes("witness") {
		n.disk.slowBy = 900 * ms
	}
	s.offer(time.Second, "south-2")
	s.play("crash north")
	s.offer(4*time.Second, "south-2")
	s.play("kill south-1")
	s.offer(time.Second, "south-2")
	s.requireThatResolvesGetIn()
}

// The restarted node presumes its paths to the witnesses narrow. As an owner it holds bets back until those have caught up.
func TestARestartedOwnerTakesResolvesBesideSlowDisks(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	t.Parallel()
	s := &story{T: t, lease: 200 * ms}
	s.play("cluster 2+2+3")
	for _, n := range s.nodes("witness") {
		n.disk.slowBy = 1100 * ms
	}
	s.offer(time.Second, "south-2")
	s.play("crash north")
	s.offer(4*time.Second, "south-2")
	s.play("kill south-1")
	s.offer(time.Second, "south-2")
	s.play("start south-1")
	s.offer(2500*ms, "south-2")
	s.requireThatResolvesGetIn()
}

// The path is wide, and its throttle must find that out in few round trips. Meanwhile resolves compete with bets.
func TestALongPathTakesTheResolvesOfAFailover(t *testing.T) {
	if testing.Short() {
		t.Skip("takes seconds")
	}
	t.Parallel()
	s := &story{T: t, lease: 200 * ms}
	s.play("cluster 2+2+1")
	south, others := s.nodes("south"), s.nodes("north,witness")
	s.c.network.each(south, others, func(l *link) { l.slowBy = 300 * ms })
	s.c.network.each(others, south, func(l *link) { l.slowBy = 300 * ms })
	s.play("run 20s")
	s.offer(time.Second, "south-2")
	s.play("crash north")
	s.offer(3*time.Second, "south-2")
	s.requireThatResolvesGetIn()
}

func (s *story) requireThatResolvesGetIn() {
	refused := 0
	var resolve func(id string, again bool)
	resolve = func(id string, again bool) {
		s.c.client.call(s.nodes("south-2")[0], storyRequest("resolve", id), func(a *call.Answer) {
			switch {
			case a.Code != call.Overloaded:
			case again:
				refused++
			default: // A simulated sync also covers the newest write, so the disk looks quick for a moment.
				s.c.after(450*ms, func() { resolve(id, true) })
			}
		})
	}
	for i := range 600 {
		for j := range 10 {
			resolve(fmt.Sprint("in-doubt-", i, "-", j), false)
		}
		s.offer(10*ms, "south-2")
	}
	if refused > 0 {
		s.Errorf("%d of 6,000 resolves were twice refused as an overload", refused)
	}
}
