package drill

import (
	"context"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
	"github.com/kestrel-odds/homeward/internal/lab/load"
	"github.com/kestrel-odds/homeward/internal/lab/rig"
)

// DaySecond says which of the bets that were due in one second of a big day were slow, and where the CPU went meanwhile.
type DaySecond struct {
	At     int      `json:"at_s"`
	Events []string `json:"events,omitempty"` // As a Period's.
	Bets   int64    `json:"bets"`
	P999   float64  `json:"p999_ms"`
	Slow   SlowBets `json:"slow"`
	Late   int64    `json:"late"` // Requests of any kind that the load sent late.
	Cores  Cores    `json:"cores"`
}

// SlowBets counts those that took longer than the calm's limit.
type SlowBets struct {
	Count    int64 `json:"count"`
	Hot      int64 `json:"hot"`
	ViaNorth int64 `json:"via_north"` // They tried that region first.
	// These four add up to Count.
	SDK        int64 `json:"sdk"`
	LeanStream int64 `json:"lean_stream"`
	GRPC       int64 `json:"grpc"`
	JSON       int64 `json:"json"`
}

// Cores is the CPU time that each process took in a second. Of a foreign cluster it has only the load's.
type Cores struct {
	Load  float64            `json:"load"`
	Relay float64            `json:"relay"`
	Nodes map[string]float64 `json:"nodes"`
}

// sampleCores runs for as long as rows are due.
func (r *run) sampleCores(ctx context.Context, before rig.Usage) error {
	for sampledAt, at := time.Duration(0), time.Second; at <= r.Scenario.Source.Length(); at += time.Second {
		if err := r.until(ctx, at); err != nil {
			return err
		}
		after, err := r.rig.Usage() // It waits while the rig takes an action, so the time is read after it.
		if err != nil {
			return err
		}
		now := r.history.Now()
		r.cores = append(r.cores, coresBetween(before, after, now-sampledAt))
		before, sampledAt = after, now
	}
	return nil
}

func coresBetween(before, after rig.Usage, took time.Duration) Cores {
	cores := func(from, to float64) float64 { return hundredths((to - from) / took.Seconds()) }
	c := Cores{
		Load: cores(before.CallerCPUSeconds, after.CallerCPUSeconds), Relay: cores(before.RelayCPUSeconds, after.RelayCPUSeconds),
		Nodes: map[string]float64{},
	}
	for name, cpu := range after.NodeCPUSeconds {
		c.Nodes[name] = cores(before.NodeCPUSeconds[name], cpu)
	}
	return c
}

func (m *meter) addIfSlow(e *history.Entry, took time.Duration) {
	if m.day == nil || took <= calmLimit {
		return
	}
	s := &m.second(e.Due).slow
	s.Count++
	if m.isHot(e.Market) {
		s.Hot++
	}
	if e.Via == history.North {
		s.ViaNorth++
	}
	byWay := [...]*int64{load.BySDK: &s.SDK, load.ByLeanStream: &s.LeanStream, load.ByGRPC: &s.GRPC, load.ByJSON: &s.JSON}
	*byWay[m.day.WayOf(e.Due)]++
}

func (m *meter) daySeconds() (all []DaySecond) {
	for at, s := range m.seconds {
		due := s.due.summary()
		if due == nil {
			continue
		}
		d := DaySecond{At: at, Events: m.events(secondsFrom(at, 1)), Bets: due.Count, P999: due.P999, Slow: s.slow}
		if at < len(m.late) {
			d.Late = m.late[at]
		}
		if at < len(m.cores) {
			d.Cores = m.cores[at]
		}
		all = append(all, d)
	}
	return all
}

// printSeconds leaves out those in which nothing happened, but for one in every period.
func (d *DayReport) printSeconds(out io.Writer) {
	fmt.Fprintf(out, "\nSeconds that stand out: the bets that took over %s and their shares in %%, the load's late requests, and the cores used\n", spell(calmLimit))
	const columns = "%4v %6v %6v %3v %5v %3v %4v %4v %4v %6v %4v %5v  %s\n"
	fmt.Fprintf(out, columns, "at", "p99.9", "slow", "hot", "north", "SDK", "lean", "gRPC", "JSON", "late", "load", "relay", "north | south | witness")
	for _, s := range d.Seconds {
		if ordinary := len(s.Events) == 0 && s.Late == 0 && s.P999 <= milliseconds(calmLimit); ordinary && s.At%windowSeconds != windowSeconds/2 {
			continue
		}
		share := func(part int64) string { return figure("%.0f", ratio(float64(part), s.Slow.Count), 100) }
		fmt.Fprintf(out, columns, s.At, fmt.Sprintf("%.0f", s.P999), s.Slow.Count, share(s.Slow.Hot), share(s.Slow.ViaNorth),
			share(s.Slow.SDK), share(s.Slow.LeanStream), share(s.Slow.GRPC), share(s.Slow.JSON),
			s.Late, tenths(s.Cores.Load), tenths(s.Cores.Relay), strings.Join(append(s.Cores.bySite(), s.Events...), " "))
	}
}

// bySite lists the nodes' figures in order of name, with a bar between two sites.
func (c Cores) bySite() (words []string) {
	names := slices.Sorted(maps.Keys(c.Nodes))
	for i, name := range names {
		if i > 0 && history.SiteOf(name) != history.SiteOf(names[i-1]) {
			words = append(words, "|")
		}
		words = append(words, tenths(c.Nodes[name]))
	}
	return words
}

func tenths(x float64) string { return fmt.Sprintf("%.1f", x) }
