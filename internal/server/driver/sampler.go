package driver

import (
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

// picksPerStride is how many calls are picked before the gaps between picks
// double. So a trickle is counted exactly, a flood costs a few hundred picks,
// and no sample can outgrow 64 strides.
const picksPerStride = 64

// Pick is a bet that stands for Weight of those that entered at this node.
type Pick struct {
	Market string
	Weight int
}

// sampler finds the busiest markets, for one atomic addition on most batches.
type sampler struct {
	skip atomic.Int64 // Calls to let by before the next pick.

	mu     sync.Mutex
	picked int // Calls of any kind.
	picks  []Pick
}

func (s *sampler) offer(calls []call.Call) {
	if s.skip.Add(-int64(len(calls))) >= 0 {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for skip := s.skip.Load(); skip < 0 && len(calls) > 0; s.picked++ {
		stride := 1 << (s.picked / picksPerStride)
		// Others' batches may have gone by since ours. One of ours then stands for theirs.
		if r := &calls[len(calls)-1-int(-skip-1)%len(calls)].Request; r.Op == schema.Place {
			s.picks = append(s.picks, Pick{strings.Clone(r.Market), stride})
		}
		// Gaps are random, so that traffic with a rhythm cannot hide a market.
		skip = s.skip.Add(1 + rand.Int64N(int64(2*stride-1)))
	}
}

func (s *sampler) take() []Pick {
	s.mu.Lock()
	defer s.mu.Unlock()
	picks := s.picks
	s.picks, s.picked = nil, 0
	s.skip.Store(0)
	return picks
}

// TakeSample returns a sample of the bets that have entered since its last call.
func (d *Driver) TakeSample() []Pick { return d.sampler.take() }
