package driver

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// mixedCalls are half bets on one market, a quarter on another, and a quarter reads.
func mixedCalls(n int) []call.Call {
	kinds := []schema.Request{
		{Op: schema.Place, Key: schema.Key{Market: "north.hot"}}, {Op: schema.Place, Key: schema.Key{Market: "north.warm"}},
		{Op: schema.Place, Key: schema.Key{Market: "north.hot"}}, {Op: schema.Read, Key: schema.Key{Market: "north.read"}},
	}
	calls := make([]call.Call, n)
	for i := range calls {
		calls[i].Request = kinds[i%len(kinds)]
	}
	return calls
}

func TestASampleIsExactForATrickleAndFairForAFlood(t *testing.T) {
	const seconds = 200
	for perSecond, percentOff := range map[int]int{40: 0, 20_000: 10} {
		var s sampler
		batch, bets := mixedCalls(20), map[string]int{}
		for range seconds {
			for range perSecond / len(batch) {
				s.offer(batch)
			}
			picks := s.take()
			if len(picks) > 10*picksPerStride {
				t.Fatalf("%d calls cost %d picks", perSecond, len(picks))
			}
			for _, p := range picks {
				bets[p.Market] += p.Weight
			}
		}
		for market, want := range map[string]int{"north.hot": seconds * perSecond / 2, "north.warm": seconds * perSecond / 4, "north.read": 0} {
			if off := bets[market] - want; 100*max(off, -off) > percentOff*want {
				t.Errorf("at %d a second, %s is put at %d bets, want about %d", perSecond, market, bets[market], want)
			}
		}
	}
}

// BenchmarkSampler times one second of a node's share of the peak, at its worst:
// every bet comes alone.
func BenchmarkSampler(b *testing.B) {
	var s sampler
	calls := mixedCalls(10_000)
	for b.Loop() {
		for i := range calls {
			s.offer(calls[i : i+1])
		}
		s.take()
	}
}
