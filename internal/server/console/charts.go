package console

import (
	"maps"
	"math"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/survey"
)

// shownMarkets is the length of the page's list.
const shownMarkets = 6

// point is one second of the whole cluster.
type point struct {
	Second    int64             `json:"second"`   // When it ended, in Unix time.
	Answered  map[string]uint64 `json:"answered"` // By where they entered. A site with no diary of this second is missing.
	Undecided uint64            `json:"undecided"`
	P50       float64           `json:"p50,omitempty"` // In milliseconds.
	P99       float64           `json:"p99,omitempty"`
}

// plot adds the diaries up. It leaves out the newest second, which some node may
// not have written yet: the chart would always end in a fall.
func plot(now time.Time, diaries map[topology.NodeID]*diary) (points []point) {
	last := now.Unix() - 1
	sums := make(map[int64]*sum)
	for id, d := range diaries {
		for _, s := range d.Seconds {
			if at := s.Written.Unix(); at > last-maxSeconds && at <= last {
				if sums[at] == nil {
					sums[at] = &sum{point: point{Second: at, Answered: make(map[string]uint64)}}
				}
				sums[at].add(id.Site(), s.Bets)
			}
		}
	}
	for _, at := range slices.Sorted(maps.Keys(sums)) {
		s := sums[at]
		s.P50, s.P99 = s.quantile(0.5), s.quantile(0.99)
		points = append(points, s.point)
	}
	return points
}

type sum struct {
	point
	timed uint64
	waits []Bucket
}

func (s *sum) add(site topology.Site, b Bets) {
	s.Answered[site.String()] += b.Answered
	s.Undecided += b.Undecided
	if s.waits == nil {
		s.timed, s.waits = b.Timed, slices.Clone(b.Waits)
		return
	}
	// In an upgrade, another version may have other buckets.
	if slices.EqualFunc(s.waits, b.Waits, func(x, y Bucket) bool { return x.UpTo == y.UpTo }) {
		s.timed += b.Timed
		for i := range s.waits {
			s.waits[i].Count += b.Waits[i].Count
		}
	}
}

// quantile interpolates within a bucket, as Prometheus does, and returns milliseconds.
func (s *sum) quantile(q float64) float64 {
	if s.timed == 0 {
		return 0
	}
	rank := q * float64(s.timed)
	var below Bucket
	for _, b := range s.waits {
		if float64(b.Count) >= rank {
			share := (rank - float64(below.Count)) / float64(b.Count-below.Count)
			return math.Round(1e4*(below.UpTo+share*(b.UpTo-below.UpTo))) / 10
		}
		below = b
	}
	return 1000 * below.UpTo
}

type market struct {
	Name      string  `json:"name"`
	PerSecond float64 `json:"per_s"`
	Shard     string  `json:"shard"`
}

func busiestMarkets(s *survey.Survey, diaries map[topology.NodeID]*diary) (markets []market) {
	bets := make(map[string]int)
	for _, n := range s.Nodes {
		if d := diaries[idOf(n.Name)]; d != nil && n.Answered() {
			for name, count := range d.Markets {
				bets[name] += count
			}
		}
	}
	for _, name := range ranked(bets)[:min(len(bets), shownMarkets)] {
		shard, _ := topology.ShardOf(name, max(len(s.Shards)/2, 1))
		markets = append(markets, market{name, float64(bets[name]) / marketSeconds, shard.String()})
	}
	return markets
}
