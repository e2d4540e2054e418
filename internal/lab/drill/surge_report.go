package drill

import (
	"fmt"
	"math"
	"time"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/load"
)

// The limits of docs/overload.md.
const (
	// A surge is mild if it brings no more than mildExcess of work beyond the capacity. That is 1.2 times the capacity
	// for 5 s, and a little for chance. None of its bets may be refused, or wait over mildLimit.
	mildExcess = 1050 * time.Millisecond
	mildLimit  = 1500 * time.Millisecond
	// Any surge must have leastDecided of the capacity decided, and leave leastTimely of the others' bets in time.
	leastDecided, leastTimely = 0.9, 0.99
	// normalLimit counts from when the last of the surge's own bets is answered.
	normalLimit = 2 * time.Second
)

// SurgeReport says how the cluster bore more load than it could take. Unless a field says otherwise,
// it is about the bets that were due during the surge. One that the SDK held back counts as offered, and refused.
type SurgeReport struct {
	CapacityPerS float64 `json:"capacity_per_s"` // What a closed loop had decided beforehand, on the same cores.
	OfferedPerS  float64 `json:"offered_per_s"`
	// DecidedPerS counts the answers that came during the surge. Those of its own bets would add the line that it left behind.
	DecidedPerS float64  `json:"decided_per_s"`
	TimelyPerS  float64  `json:"timely_per_s"` // Decided within 400 ms of being due.
	Refused     int64    `json:"refused"`
	ToldP999    float64  `json:"told_p999_ms"` // The wait for a decision, or for a refusal.
	ToldMax     float64  `json:"told_max_ms"`
	RefusedP999 *float64 `json:"refused_p999_ms"` // The wait of those that were refused. Nil if none was.
	// The share that were timely of the bets on all markets but the hot one, or of all tokens but the flood's, and of
	// those of them that share the hot market's shard. Nil unless the hot market alone surged, or one token.
	OthersTimelyShare     *float64 `json:"others_timely_share"`
	NeighboursTimelyShare *float64 `json:"same_shard_timely_share"`
	// The suspensions that were due during the surge, the slowest of them, and how many got no final answer.
	Suspensions        int64   `json:"suspensions"`
	SlowestSuspension  float64 `json:"slowest_suspension_ms"`
	RefusedSuspensions int64   `json:"refused_suspensions"`
	// From the end of the surge until the last of its bets was answered.
	Drained float64 `json:"drained_s"`
	// From the end of the surge until the last bet was due that was refused, or not timely.
	// Nil if that was in the last second of the load.
	BackToNormal *float64 `json:"back_to_normal_s"`

	length     time.Duration
	beforeP999 float64 // Of the bets that were due before the surge.
}

// surgeMeter gathers a SurgeReport.
type surgeMeter struct {
	load.Surge
	all, others, neighbours, suspensions surgeCount
	decidedDuring                        int64
	before, told, refused, suspended     histogram
	lastDue, lastTrouble, lastTold       time.Duration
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
	if decided && s.Covers(e.Due+took) {
		s.decidedDuring++
	}
	if e.Due < s.At {
		s.before.add(took)
	}
	if !s.Covers(e.Due) {
		return
	}
	s.told.add(took)
	s.all.add(decided, timely)
	if s.lastTold = max(s.lastTold, e.Due+took); !decided {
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

func (s *surgeMeter) addSuspension(e *history.Entry, took time.Duration) {
	if s.Covers(e.Due) {
		s.suspensions.add(e.Result != history.Unanswered, took <= steadyLimit)
		s.suspended.add(took)
	}
}

// report returns nil if no bet was due in a surge.
func (s *surgeMeter) report(capacity float64) *SurgeReport {
	if s.all.offered == 0 {
		return nil
	}
	end := min(s.At+s.For, s.lastDue+1)
	perSecond := func(n int64) float64 { return math.Round(float64(n) / (end - s.At).Seconds()) }
	told := s.told.summary()
	r := &SurgeReport{
		CapacityPerS:          math.Round(capacity),
		OfferedPerS:           perSecond(s.all.offered),
		DecidedPerS:           perSecond(s.decidedDuring),
		TimelyPerS:            perSecond(s.all.timely),
		Refused:               s.all.offered - s.all.decided,
		ToldP999:              told.P999,
		ToldMax:               told.Max,
		OthersTimelyShare:     ratio(float64(s.others.timely), s.others.offered),
		NeighboursTimelyShare: ratio(float64(s.neighbours.timely), s.neighbours.offered),
		Suspensions:           s.suspensions.offered,
		RefusedSuspensions:    s.suspensions.offered - s.suspensions.decided,
		Drained:               seconds(max(s.lastTold-end, 0)),
		length:                end - s.At,
	}
	if before := s.before.summary(); before != nil {
		r.beforeP999 = before.P999
	}
	if r.Refused > 0 {
		r.RefusedP999 = new(s.refused.summary().P999)
	}
	if r.Suspensions > 0 {
		r.SlowestSuspension = s.suspended.summary().Max
	}
	if s.lastTrouble < s.lastDue-time.Second {
		r.BackToNormal = new(seconds(max(s.lastTrouble-end, 0)))
	}
	return r
}

// misses lists the limits that a run with so many changes of owner did not keep.
func (r *SurgeReport) misses(handovers int) (misses []string) {
	if r == nil {
		return nil
	}
	missIf := func(missed bool, format string, args ...any) {
		if missed {
			misses = append(misses, fmt.Sprintf(format, args...))
		}
	}
	missIf(r.beforeP999 > milliseconds(steadyLimit), "400 ms before the surge: p99.9 was %.0f ms", r.beforeP999)
	excess := (r.OfferedPerS/r.CapacityPerS - 1) * r.length.Seconds()
	if excess <= mildExcess.Seconds() {
		missIf(r.Refused > 0, "no refusal in a mild surge: %d bets were refused", r.Refused)
		missIf(r.ToldMax > milliseconds(mildLimit), "1.5 s in a mild surge: a bet waited %.0f ms", r.ToldMax)
	} else {
		missIf(r.DecidedPerS < leastDecided*r.CapacityPerS, "90%% of the capacity: %.0f%% of it was decided in the surge", 100*r.DecidedPerS/r.CapacityPerS)
	}
	if share := r.OthersTimelyShare; share != nil {
		missIf(*share < leastTimely, "99%% of the others' bets within 400 ms: %.2f%% were", 100**share)
	}
	missIf(r.RefusedSuspensions > 0, "every suspension: %d of %d did not get through", r.RefusedSuspensions, r.Suspensions)
	missIf(handovers > 0, "no change of owner in a surge: there were %d", handovers)
	if r.BackToNormal == nil {
		missIf(true, "2 s from a drained line to normal: bets were still late in the load's last second")
	} else {
		missIf(*r.BackToNormal-r.Drained > normalLimit.Seconds(), "2 s from a drained line to normal: it took %.1f s", *r.BackToNormal-r.Drained)
	}
	return misses
}

// print takes a function that writes a row of the summary.
func (r *SurgeReport) print(row func(name, format string, args ...any)) {
	row("Surge", "%.0f bets a second offered and %.0f decided, which is %.0f%% of the capacity of %.0f; %.0f in time",
		r.OfferedPerS, r.DecidedPerS, 100*r.DecidedPerS/r.CapacityPerS, r.CapacityPerS, r.TimelyPerS)
	row("", "p99.9 of %.0f ms to be told, and at most %.0f; %d refused, with a p99.9 of %s ms", r.ToldP999, r.ToldMax, r.Refused, figure("%.0f", r.RefusedP999, 1))
	row("", "its last bet was answered %.1f s after it ended, and all was normal after %s s", r.Drained, figure("%.1f", r.BackToNormal, 1))
	row("", "%d of its %d suspensions got through, the slowest in %.0f ms", r.Suspensions-r.RefusedSuspensions, r.Suspensions, r.SlowestSuspension)
	if r.OthersTimelyShare != nil {
		row("", "%s of the others' bets were decided in time, and %s of those on the hot market's shard",
			figure("%.2f%%", r.OthersTimelyShare, 100), figure("%.2f%%", r.NeighboursTimelyShare, 100))
	}
}
