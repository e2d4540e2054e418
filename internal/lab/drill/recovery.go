package drill

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/load"
)

// The drills here end their fault under load. Their limit holds for every bet, in every 10 s: stepping
// aside, catching up and going home may cost no more than a region's loss does.

// tailLimit is that limit. A burst, if there is one, has lossInBurstLimit, and any other time has lossLimit.
type tailLimit struct {
	burst load.Surge
	from  time.Duration // Earlier bets are not judged.
	limit time.Duration // If set, it takes the place of lossLimit.
}

const (
	// thinMbits is a thin link's rate at scale 1. It is about a third of what the hot region's logs need.
	thinMbits = 15
	// thinGrace is the time that a region has to find its links thin, and to step aside.
	thinGrace = 3 * time.Second
)

func regionStarve(p Plan, _ load.Workload) Scenario {
	return Scenario{tail: &tailLimit{}, Faults: func(Layout) []Step { return p.outage("slow", p.Region) }}
}

func nodeStarve(p Plan, w load.Workload) Scenario {
	return Scenario{tail: &tailLimit{}, Faults: func(l Layout) []Step { return p.outage("slow", l.Owner(w.HotMarket())) }}
}

// regionThin caps only the way out. So the region keeps up as a follower, and its links look well once its shards have left.
func regionThin(p Plan, _ load.Workload) Scenario {
	thinTo := func(site string) Step {
		return Step{At: p.FaultAt, Action: "thin", Target: fmt.Sprintf("%s>%s@%.1f", p.Region, site, max(thinMbits*p.Scale, 0.1))}
	}
	return Scenario{tail: &tailLimit{from: p.FaultAt + thinGrace}, Faults: func(Layout) []Step {
		return []Step{thinTo(otherRegion[p.Region]), thinTo("witness"), {At: p.FaultAt + 2*p.Outage, Action: "heal"}}
	}}
}

// returnInBurst has a burst begin as the region returns, and outlast the time after which its shards could go home.
// The second loss comes just after that time, and takes the region that has kept them.
func returnInBurst(p Plan, w load.Workload) Scenario {
	const burstTimes, burstFor, secondLossAfter = 2.5, 8 * time.Second, 6 * time.Second
	back, other := p.FaultAt+p.Outage/3, otherRegion[p.Region]
	w.Surge = load.Surge{At: back, For: burstFor, Times: burstTimes}
	return Scenario{Source: w, tail: &tailLimit{burst: w.Surge}, Faults: func(Layout) []Step {
		return []Step{
			{At: p.FaultAt, Action: "kill", Target: p.Region},
			{At: back, Action: "start", Target: p.Region},
			{At: back + secondLossAfter, Action: "kill", Target: other},
			{At: back + secondLossAfter + p.Outage/3, Action: "start", Target: other},
		}
	}}
}

// lossAfterCut isolates a region, and kills the other just after that has healed. Only the witness then has what was
// decided meanwhile, and no bet is answered until two replicas have fetched it. That may take twice what the link needs.
func lossAfterCut(p Plan, w load.Workload) Scenario {
	const (
		witnessMbits = 1000 // At scale 1.
		betBits      = 43 * 8
		copies       = 2
		lossAfter    = 100 * time.Millisecond
	)
	cutFor, mbits := p.Outage*3/2, max(witnessMbits*p.Scale, 1)
	fetch := duration(w.Rate * cutFor.Seconds() * betBits * copies / (mbits * 1e6))
	healed, other := p.FaultAt+cutFor, otherRegion[p.Region]
	return Scenario{tail: &tailLimit{from: (healed - lossLimit).Truncate(time.Second), limit: 2 * (lossLimit + fetch).Round(10*time.Millisecond)}, Faults: func(Layout) []Step {
		return []Step{
			{At: p.FaultAt, Action: "cut", Target: p.Region},
			{At: healed, Action: "heal"},
			{At: healed, Action: "thin", Target: fmt.Sprintf("witness>%s@%.1f", p.Region, mbits)},
			{At: healed + lossAfter, Action: "kill", Target: other},
			{At: healed + p.Outage*2/3, Action: "start", Target: other},
		}
	}}
}

// TailReport has the worst 10 s of all bets, by when they were due, whatever they met.
type TailReport struct {
	Worst      *Window `json:"worst"` // Outside the burst. The 10 s pass over it.
	WorstBurst *Window `json:"worst_burst"`

	limit time.Duration // For Worst.
}

func (l *tailLimit) report(m *meter) *TailReport {
	var calm, burst []int
	for at := range m.seconds {
		switch second := secondsFrom(at, 1); {
		case second.from < l.from:
		case l.burst.For > 0 && second.overlaps(span{l.burst.At, l.burst.At + l.burst.For}):
			burst = append(burst, at)
		default:
			calm = append(calm, at)
		}
	}
	return &TailReport{Worst: m.worstWindow(calm), WorstBurst: m.worstWindow(burst), limit: cmp.Or(l.limit, lossLimit)}
}

// worstWindow returns nil if no bet was due in any of those seconds.
func (m *meter) worstWindow(seconds []int) (worst *Window) {
	seconds = slices.DeleteFunc(seconds, func(at int) bool { return m.seconds[at].due.counts == nil })
	for w := range windowsOf(seconds, func(at int) histogram { return m.seconds[at].due }) {
		if worst == nil || w.P999 > worst.P999 {
			worst = &w
		}
	}
	return worst
}

func (t *TailReport) misses() (misses []string) {
	check := func(w *Window, limit time.Duration) {
		if w != nil && w.P999 > milliseconds(limit) {
			misses = append(misses, fmt.Sprintf("%s: p99.9 of all bets from %d s to %d s was %.0f ms", spell(limit), w.From, w.To, w.P999))
		}
	}
	check(t.Worst, t.limit)
	check(t.WorstBurst, lossInBurstLimit)
	return misses
}
