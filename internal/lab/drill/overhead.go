package drill

import (
	"fmt"
	"math"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
)

// Overhead is what the drill itself took from the machine that it shares with the nodes, and
// whether its load kept to the schedule.
type Overhead struct {
	LoadCPU  float64 `json:"load_cpu_s"`
	RelayCPU float64 `json:"relay_cpu_s"`
	MaxRSS   float64 `json:"max_rss_mb"` // Of the load and the audit, which hold the whole history.

	// FellBehind says that so many requests were late for want of CPU that a p99.9 shows it.
	FellBehind bool    `json:"fell_behind"`
	LateShare  float64 `json:"late_share"`
	// HeldShare were late because a client had all the calls in flight that it may. That is the cluster's doing.
	HeldShare float64 `json:"held_share"`
	// StolenShare is of the CPU time that this machine wanted during the load: its host ran something else.
	StolenShare float64 `json:"stolen_share"`
	// Void says that the run's times describe this machine, and not the cluster: the load fell behind, or the host stole. Its audit stands.
	Void bool `json:"void"`

	during time.Duration
	shared bool // Other machines sent parts of the load, and these figures know nothing of them.
}

// mostStolen is the share of a machine's CPU time that its host may take from a run which counts.
const mostStolen = 0.01

func overheadOf(before, after rig.Usage, p load.Punctuality, during time.Duration) *Overhead {
	return &Overhead{
		LoadCPU:    hundredths(after.CallerCPUSeconds - before.CallerCPUSeconds),
		RelayCPU:   hundredths(after.RelayCPUSeconds - before.RelayCPUSeconds),
		FellBehind: p.FellBehind(), LateShare: p.LateShare(), HeldShare: float64(p.Held) / float64(max(p.Rows, 1)),
		during: during,
	}
}

func (o *Overhead) noteStolen(share float64) {
	o.StolenShare, o.Void = share, o.FellBehind || share > mostStolen
}

// whyVoid completes a sentence about a run that is void.
func (o *Overhead) whyVoid() string {
	if o.FellBehind {
		return fmt.Sprintf("the load was late with %.2f%% of its requests", 100*o.LateShare)
	}
	return fmt.Sprintf("the host stole %.1f%% of the CPU time", 100*o.StolenShare)
}

func hundredths(x float64) float64 { return math.Round(x*100) / 100 }

func (o *Overhead) cost(serverCPU float64) string {
	cores := func(cpu float64) float64 { return cpu / o.during.Seconds() }
	return fmt.Sprintf("%.1f cores for the load and %.1f for the relay, beside %.1f for the nodes; %.0f MB for the load and the audit",
		cores(o.LoadCPU), cores(o.RelayCPU), cores(serverCPU), o.MaxRSS)
}

func (o *Overhead) punctuality() string {
	verdict := "the load kept up"
	if o.FellBehind {
		verdict = "THE LOAD FELL BEHIND, so the figures time this machine too"
	}
	text := fmt.Sprintf("%s: it was over %s late with %.3f%% of its requests", verdict, spell(load.LateAfter), 100*o.LateShare)
	if o.HeldShare > 0 {
		text += fmt.Sprintf(", and %.3f%% more waited for earlier calls to be answered", 100*o.HeldShare)
	}
	if o.shared {
		text += ". That is this machine's part: each of the others says if it fell behind"
	}
	return text
}
