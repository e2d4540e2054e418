package drill

import (
	"math"
	"time"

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

// SurgeReport says how the cluster bore more load than it could take.
type SurgeReport struct {
	OfferedPerS float64 `json:"offered_per_s"`
	DecidedPerS float64 `json:"decided_per_s"`
	// From the end of the surge until the seconds were normal for good: no bet
	// refused, and a p99 within twice the worst before the surge. Nil if they never were.
	BackToNormal *float64 `json:"back_to_normal_s"`
}

// surgeReport counts only the whole seconds of the surge, and returns nil if there are none.
func surgeReport(surge load.Surge, all []Second) *SurgeReport {
	from, to := int(math.Ceil(surge.At.Seconds())), min(int((surge.At+surge.For)/time.Second), len(all))
	if from >= to {
		return nil
	}
	var r SurgeReport
	for _, s := range all[from:to] {
		r.OfferedPerS += float64(s.Count) / float64(to-from)
		r.DecidedPerS += float64(s.Answered) / float64(to-from)
	}
	var usual float64
	for _, s := range all[:surge.At/time.Second] {
		usual = max(usual, s.P99)
	}
	for _, s := range all[to:] {
		switch {
		case s.Count == 0:
		case s.Unanswered+s.Refused > 0 || s.P99 > 2*usual:
			r.BackToNormal = nil
		case r.BackToNormal == nil:
			r.BackToNormal = new(float64(s.At - to))
		}
	}
	return &r
}
