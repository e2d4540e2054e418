package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/lab/knownissue"
)

// These links have room for the bets many times over, but not for what 48 shards say to each other on a good one.
func TestManyShardsTakeBetsOverAThinLink(t *testing.T) {
	if testing.Short() {
		t.Skip("48 shards take some seconds")
	}
	for layout, bitsPerSecond := range map[string]int64{"2+2+3": 3e6, "2+2+1": 1e6} {
		t.Run(layout, func(t *testing.T) {
			t.Parallel()
			if id, stall := loseNorthAndThinTheWitness(t, layout, bitsPerSecond, 0); stall > 10*time.Second {
				t.Errorf("%v took no bet for %v", id, stall.Round(ms))
			}
		})
	}
}

// Each entry goes to three witnesses, and with one bet in it, its hash is over a quarter of an append.
func TestManyShardsTakeBetsOverAVeryThinLink(t *testing.T) {
	if testing.Short() {
		t.Skip("48 shards take some seconds")
	}
	t.Parallel()
	known := knownissue.Open(t, "pairs-miss-the-limits").Times(4)
	for seed := uint64(1); seed <= 4; seed++ {
		if id, stall := loseNorthAndThinTheWitness(t, "2+2+3", 700e3, seed); stall > 10*time.Second {
			known.Miss(true, "seed %d: %v took no bet for %v", seed, id, stall.Round(ms))
		}
	}
}

// loseNorthAndThinTheWitness returns the shard that went longest without a bet.
func loseNorthAndThinTheWitness(t *testing.T, layout string, bitsPerSecond int64, seed uint64) (topology.ShardID, time.Duration) {
	s := &story{T: t, lease: 200 * ms, shards: 24, seed: seed}
	s.play("cluster " + layout)
	s.c.network.queueBytes = 16 << 20
	load := s.betOnEveryShard()
	s.play("run 1s\ncrash north\nrun 2s")
	s.narrow("south", "witness", bitsPerSecond/8)
	s.narrow("witness", "south", bitsPerSecond/8)
	s.play("run 25s")
	return load.longestStall(s.c.now)
}

// narrow has all the links from one site to another share a bandwidth.
func (s *story) narrow(from, to string, bytesPerSecond int64) {
	var links []*link
	s.c.network.each(s.nodes(from), s.nodes(to), func(l *link) { links = append(links, l) })
	narrow(links, bytesPerSecond)
}

// stalls has, for each shard, when it last accepted a bet and the longest gap before that.
type stalls struct {
	last, longest map[topology.ShardID]time.Duration
}

// betOnEveryShard sends each shard four bets a second from now on, by way of South's nodes in turn.
func (s *story) betOnEveryShard() stalls {
	seen := stalls{map[topology.ShardID]time.Duration{}, map[topology.ShardID]time.Duration{}}
	south := s.nodes("south")
	for slot, ref := range s.c.referees {
		id, market, sent := s.c.shards[slot], s.marketOf(ref), 0
		s.c.client.insist(schema.Request{Op: schema.Create, Key: schema.Key{Market: market}, Rules: schema.Rules{Selections: 2}}, func(*call.Answer) {})
		seen.last[id] = s.c.now
		var next func()
		next = func() {
			sent++
			bet := storyRequest("bet", fmt.Sprint("r", sent))
			bet.Market = market
			s.c.client.call(south[sent%len(south)], bet, func(a *call.Answer) {
				if a.Record.Unpack().Outcome == schema.Accepted {
					seen.longest[id] = max(seen.longest[id], s.c.now-seen.last[id])
					seen.last[id] = s.c.now
				}
			})
			s.c.after(250*ms, next)
		}
		s.c.after(s.c.upTo(250*ms), next)
	}
	return seen
}

func (s *story) marketOf(ref *referee) string {
	for i := 0; ; i++ {
		if market := fmt.Sprint(ref.shard.Home(), ".m", i); ref.refereeOf(market) == ref {
			return market
		}
	}
}

func (st stalls) longestStall(now time.Duration) (worst topology.ShardID, stall time.Duration) {
	for id, last := range st.last {
		if gap := max(st.longest[id], now-last); gap > stall {
			worst, stall = id, gap
		}
	}
	return worst, stall
}

// The view sees no queue on Bulk. A new epoch's grant would only queue behind this one's.
func TestANewOwnerKeepsItsEpochWhileItsGrantQueuesForTheWitness(t *testing.T) {
	t.Parallel()
	s := &story{T: t, lease: 200 * ms}
	s.play("cluster 2+2+1\nclog south to witness\ncrash north\nrun 7s\nunclog south to witness\nbet r1 at south-1")
	if len(s.elected) != 1 {
		t.Errorf("elected: %v", s.elected)
	}
}
