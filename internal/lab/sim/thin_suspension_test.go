package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// A suspension is never refused for load, but its record must follow all the bets that the owner has taken.
func TestASuspensionOverAThinLinkWaitsBehindFewBets(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes some seconds")
	}
	t.Parallel()
	s, markets := loseTheWitness(t)
	north := s.nodes("north-1")[0]
	s.overfillTheRegionsLink(north, markets, time.Minute)
	s.play("run 5s")

	const count = 500
	var waits []time.Duration
	for i := range count {
		sentAt := s.c.now
		key := schema.Key{Market: markets[i%len(markets)], RequestID: fmt.Sprint("s", i)}
		var send func()
		send = func() {
			s.c.client.call(north, schema.Request{Op: schema.SetStatus, Key: key, Status: schema.Suspended}, func(a *call.Answer) {
				if a.Code.Undecided() {
					s.c.after(retryAfter, send)
				} else {
					waits = append(waits, s.c.now-sentAt)
				}
			})
		}
		send()
		s.play("run 50ms")
	}
	s.play("run 3s")
	longest := slices.Max(waits)
	t.Logf("the longest wait was %v", longest.Round(ms))
	if len(waits) < count || longest > 1750*ms {
		t.Errorf("%d of %d suspensions were answered, the slowest after %v", len(waits), count, longest.Round(ms))
	}
}

// The load is the same, but each shard takes its first burst whole, before any of its commits has been late.
func TestASuspensionDoesNotWaitForALargeBurstAsALinkTurnsThin(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes some seconds")
	}
	t.Parallel()
	known := knownissue.Requirement(t, "a-backlog-needs-its-bandwidth")
	s, markets := loseTheWitness(t)
	north := s.nodes("north-1")[0]
	s.overfillInBurstsOf(4000, north, markets, time.Minute)
	const count = 40
	var waits []time.Duration
	for i := range count {
		sentAt := s.c.now
		key := schema.Key{Market: markets[i%len(markets)], RequestID: fmt.Sprint("s", i)}
		s.c.client.insist(schema.Request{Op: schema.SetStatus, Key: key, Status: schema.Suspended}, func(*call.Answer) {
			waits = append(waits, s.c.now-sentAt)
		})
		s.play("run 250ms")
	}
	s.play("run 30s")
	if len(waits) < count {
		t.Fatalf("%d of %d suspensions were answered", len(waits), count)
	}
	if longest := slices.Max(waits); longest >= stallLimit {
		known.Miss(longest < 35*time.Second, "a suspension waited for %v", longest.Round(100*ms))
	}
}

// A new owner starts its throttles from nothing, and takes no bet until the other region has its whole log.
// That took 10 s among 48 shards. The link is often clear for a moment, but is no wider then.
func TestNoShardGoesHomeWhileItDependsOnAThinLink(t *testing.T) {
	if testing.Short() {
		t.Skip("it takes some seconds")
	}
	t.Parallel()
	s, markets := loseTheWitness(t)
	s.play("pause north-1\nrun 2s")
	s.overfillTheRegionsLink(s.nodes("north-2")[0], markets, 8*time.Second)
	s.play("run 2s\nresume north-1")
	moves := 0
	s.c.onMoment = func(r *replica, m moment) {
		if m == moment(shard.EventElected) && r.referee.shard.Home() == topology.North {
			moves++
		}
	}
	s.play("run 10s")
	if moves > 0 {
		t.Fatalf("North's shards moved %d times, within 4 s of the last burst", moves)
	}
	s.play("run 15s")
	if moves == 0 {
		t.Error("no shard went home, although the link has long been clear")
	}
}

// loseTheWitness returns a cluster of eight shards whose witness is dead, and a market on each of North's.
func loseTheWitness(t *testing.T) (s *story, markets []string) {
	s = &story{T: t, lease: 200 * ms, shards: 4}
	s.play("cluster 2+2+1")
	s.c.network.queueBytes = 16 << 20
	s.play("crash witness\nrun 1s")
	for _, ref := range s.c.referees {
		if ref.shard.Home() == topology.North {
			market := s.marketOf(ref)
			markets = append(markets, market)
			s.c.client.insist(schema.Request{Op: schema.Create, Key: schema.Key{Market: market}, Rules: schema.Rules{Selections: 2}}, func(*call.Answer) {})
		}
	}
	s.play("run 1s")
	return s, markets
}

// overfillTheRegionsLink leaves the regions 2 Mbit/s, and for some time offers twice the bets that this carries, in bursts.
func (s *story) overfillTheRegionsLink(at *machine, markets []string, lasts time.Duration) {
	s.overfillInBurstsOf(80, at, markets, lasts)
}

func (s *story) overfillInBurstsOf(size int, at *machine, markets []string, lasts time.Duration) {
	end := s.c.now + lasts
	s.narrow("north", "south", 2e6/8)
	s.narrow("south", "north", 2e6/8)
	var burst func(round int)
	burst = func(round int) {
		for i := range size {
			bet := storyRequest("bet", fmt.Sprintf("%064d", max(size, 100)*round+i))
			bet.Market = markets[round%len(markets)]
			bet.Account = strings.Repeat("a", 64)
			s.c.client.call(at, bet, func(*call.Answer) {})
		}
		if s.c.now < end {
			s.c.after(50*ms*time.Duration(size)/80, func() { burst(round + 1) })
		}
	}
	burst(0)
}
