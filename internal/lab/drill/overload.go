package drill

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"time"

	"connectrpc.com/connect"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/load"
)

// usualTimes is how many times the cluster's capacity a surge is, unless the plan says.
const usualTimes = 3

func overload(p Plan, w load.Workload) Scenario { return surge(p, w, load.Surge{}) }

func tokenSurge(p Plan, w load.Workload) Scenario { return surge(p, w, load.Surge{ByToken: true}) }

// hotSurgeRate is what the hot market of hotSurge rises to, before scaling.
const hotSurgeRate = 600_000

func hotSurge(p Plan, w load.Workload) Scenario {
	if p.Times != 0 {
		return surge(p, w, load.Surge{HotOnly: true})
	}
	w.Surge = load.Surge{At: p.FaultAt, For: p.Outage, Times: hotSurgeRate * p.Scale / w.HotRate, HotOnly: true}
	return Scenario{Source: w, Surge: w.Surge}
}

// surge rises from half of the cluster's capacity, which beside a second token is the first one's fair share.
// Without Times, it takes the plan's rate for that capacity.
func surge(p Plan, mix load.Workload, s load.Surge) Scenario {
	const usual = 0.5
	hotShare := mix.HotRate / mix.Rate
	s.At, s.For, s.Times = p.FaultAt, p.Outage, cmp.Or(p.Times, usualTimes)/usual
	if s.HotOnly {
		s.Times = 1 + (s.Times-1)/hotShare
	}
	forCapacity := func(capacity float64) load.Workload {
		w := mix
		w.Rate, w.HotRate, w.Surge = capacity*usual, capacity*usual*hotShare, s
		return w
	}
	scenario := Scenario{Source: forCapacity(mix.Rate), Surge: s}
	if p.Times != 0 {
		scenario.ForCapacity = forCapacity
	}
	return scenario
}

// prepareSurge measures the capacity, and completes the options of a load that has a surge.
func (r *run) prepareSurge(ctx context.Context, options *load.Options) (err error) {
	s := &r.Scenario
	w, generated := s.Source.(load.Workload)
	if !generated || s.Surge.For == 0 {
		return nil
	}
	h := history.New()
	r.preloaded = append(r.preloaded, h)
	if r.capacity, err = load.Capacity(ctx, *options, w, h); err != nil {
		return err
	}
	r.say("A closed loop has %.0f bets a second decided.", r.capacity)
	if s.ForCapacity != nil {
		s.Source = s.ForCapacity(r.capacity)
		options.Source = s.Source
	}
	if !s.Surge.ByToken {
		return nil
	}
	request := &homewardv1.CreateTokenRequest{Token: &homewardv1.Token{Name: "flood", Role: "bets"}}
	created, err := r.nodes.All[0].Access.CreateToken(ctx, connect.NewRequest(request))
	if err != nil {
		return fmt.Errorf("create the flood's token: %w", err)
	}
	options.FloodToken = created.Msg.GetSecret()
	return nil
}

// SurgeReport says how the cluster bore more load than it could take. It is about the bets
// that were due during the surge. One that the SDK held back counts as offered, and refused.
type SurgeReport struct {
	CapacityPerS float64  `json:"capacity_per_s"` // What a closed loop had decided beforehand, on the same cores.
	OfferedPerS  float64  `json:"offered_per_s"`
	DecidedPerS  float64  `json:"decided_per_s"`
	TimelyPerS   float64  `json:"timely_per_s"`    // Decided within 400 ms of being due.
	ToldP999     float64  `json:"told_p999_ms"`    // The wait for a decision, or for a refusal.
	RefusedP999  *float64 `json:"refused_p999_ms"` // The wait of those that were refused. Nil if none was.
	// The share that were timely of the bets on all markets but the hot one, or of all tokens but the flood's, and of
	// those of them that share the hot market's shard. Nil unless the hot market alone surged, or one token.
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
	told, refused           histogram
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
	if !decided {
		s.refused.add(took)
	}
	otherMarket := s.HotOnly && e.Market != m.hot
	otherToken := s.ByToken && !load.InFlood(e.Account)
	if otherMarket || otherToken {
		s.others.add(decided, timely)
		if hot, _ := topology.ShardOf(m.hot, m.shardsPerHome); m.shardOf(e) == hot {
			s.neighbours.add(decided, timely)
		}
	}
}

// report returns nil if no bet was due in a surge.
func (s *surgeMeter) report(capacity float64) *SurgeReport {
	if s.all.offered == 0 {
		return nil
	}
	end := min(s.At+s.For, s.lastDue+1)
	perSecond := func(n int64) float64 { return math.Round(float64(n) / (end - s.At).Seconds()) }
	r := &SurgeReport{
		CapacityPerS:          math.Round(capacity),
		OfferedPerS:           perSecond(s.all.offered),
		DecidedPerS:           perSecond(s.all.decided),
		TimelyPerS:            perSecond(s.all.timely),
		ToldP999:              s.told.summary().P999,
		OthersTimelyShare:     ratio(float64(s.others.timely), s.others.offered),
		NeighboursTimelyShare: ratio(float64(s.neighbours.timely), s.neighbours.offered),
	}
	if s.all.decided < s.all.offered {
		r.RefusedP999 = new(s.refused.summary().P999)
	}
	if s.lastTrouble < s.lastDue-time.Second {
		r.BackToNormal = new(seconds(max(s.lastTrouble-end, 0)))
	}
	return r
}
