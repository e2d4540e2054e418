package drill

import (
	"math"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/load"
)

// overloadTimes turns a load of half the cluster's capacity into one of three times it.
const overloadTimes = 6

// overload takes the plan's rate for what the cluster can decide.
func overload(p Plan, w load.Workload) Scenario {
	w.Rate, w.HotRate = w.Rate/2, w.HotRate/2
	w.Surge = load.Surge{At: p.FaultAt, For: p.Outage, Times: overloadTimes}
	return Scenario{Source: w, Surge: w.Surge}
}

// hotSurgeRate is what the hot market of hotSurge rises to, before scaling.
const hotSurgeRate = 600_000

func hotSurge(p Plan, w load.Workload) Scenario {
	w.Surge = load.Surge{At: p.FaultAt, For: p.Outage, Times: hotSurgeRate * p.Scale / w.HotRate, HotOnly: true}
	return Scenario{Source: w, Surge: w.Surge}
}

// SurgeReport says how the cluster bore more load than it could take. It is about the bets
// that were due during the surge. One that the SDK held back counts as offered, and refused.
type SurgeReport struct {
	OfferedPerS float64 `json:"offered_per_s"`
	DecidedPerS float64 `json:"decided_per_s"`
	TimelyPerS  float64 `json:"timely_per_s"` // Decided within 400 ms of being due.
	ToldP999    float64 `json:"told_p999_ms"` // The wait for a decision, or for a refusal.
	// The share of bets on all markets but the hot one that were timely, and of those of them
	// that share its shard. Nil unless the hot market alone surged.
	OthersTimelyShare     *float64 `json:"others_timely_share"`
	NeighboursTimelyShare *float64 `json:"same_shard_timely_share"`
	// From the end of the surge until the last bet was due that was refused, or not timely.
	// Nil if that was in the last second of the load.
	BackToNormal *float64 `json:"back_to_normal_s"`
}

// surgeMeter gathers a SurgeReport.
type surgeMeter struct {
	load.Surge
	all, others, neighbours surgeCount
	told                    histogram
	lastDue, lastTrouble    time.Duration
}

type surgeCount struct{ offered, decided, timely int64 }

func (c *surgeCount) add(decided, timely bool) {
	c.offered++
	if decided {
		c.decided++
	}
	if timely {
		c.timely++
	}
}

func (m *meter) addToSurge(e *history.Entry, took time.Duration) {
	s := &m.surge
	decided := e.Result != history.Unanswered
	timely := decided && took <= steadyLimit
	s.lastDue = max(s.lastDue, e.Due)
	if !timely {
		s.lastTrouble = max(s.lastTrouble, e.Due)
	}
	if !s.Covers(e.Due) {
		return
	}
	s.told.add(took)
	s.all.add(decided, timely)
	if s.HotOnly && e.Market != m.hot {
		s.others.add(decided, timely)
		if hot, _ := topology.ShardOf(m.hot, m.shardsPerHome); m.shardOf(e) == hot {
			s.neighbours.add(decided, timely)
		}
	}
}

// report returns nil if no bet was due in a surge.
func (s *surgeMeter) report() *SurgeReport {
	if s.all.offered == 0 {
		return nil
	}
	end := min(s.At+s.For, s.lastDue+1)
	perSecond := func(n int64) float64 { return math.Round(float64(n) / (end - s.At).Seconds()) }
	r := &SurgeReport{
		OfferedPerS:           perSecond(s.all.offered),
		DecidedPerS:           perSecond(s.all.decided),
		TimelyPerS:            perSecond(s.all.timely),
		ToldP999:              s.told.summary().P999,
		OthersTimelyShare:     ratio(float64(s.others.timely), s.others.offered),
		NeighboursTimelyShare: ratio(float64(s.neighbours.timely), s.neighbours.offered),
	}
	if s.lastTrouble < s.lastDue-time.Second {
		r.BackToNormal = new(seconds(max(s.lastTrouble-end, 0)))
	}
	return r
}
