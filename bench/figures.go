package main

import (
	"math"
	"slices"

	"github.com/kestrel-odds/homeward/internal/lab/drill"
)

var (
	betsPerS      = figure{name: "Bets a second", of: first(func(r *result) float64 { return r.BetsPerS })}
	cpuPerMillion = first(func(r *result) float64 { return value(r.CPUPerMillion) })
	cpu           = figure{name: "CPU seconds per million bets", of: cpuPerMillion, digits: 1}
	noHandovers   = figure{"Handovers", worst(func(r *result) float64 { return float64(r.Handovers) }), 0, atMost(0)}
	redundancy    = worst(func(r *result) float64 { return value(r.Redundancy) })
	allP999       = worst(func(r *result) float64 { return latency(r.All).P999 })
)

var peakFigures = slices.Concat(
	[]figure{
		betsPerS,
		{"p50, ms", worst(p50), 1, atMost(42)},
		{"p99.9, ms", allP999, 1, atMost(60)},
	},
	class("Hot market", func(r *result) *drill.Latency { return r.SteadyHot }),
	class("Other markets", func(r *result) *drill.Latency { return r.SteadyRest }),
	class("Entering away from the owner", func(r *result) *drill.Latency { return r.SteadyAway }),
	[]figure{
		noHandovers,
		{"Stand-in share, %", worst(func(r *result) float64 { return 100 * value(r.StandInShare) }), 3, atMost(0.1)},
		cpu,
	},
)

func class(name string, of func(*result) *drill.Latency) []figure {
	return []figure{
		{name + ": p50, ms", worst(func(r *result) float64 { return latency(of(r)).P50 }), 1, atMost(45)},
		{name + ": p99.9, ms", worst(func(r *result) float64 { return latency(of(r)).P999 }), 1, atMost(80)},
	}
}

func latencyWithin(limit float64) []figure {
	return []figure{
		betsPerS,
		{name: "p50, ms", of: worst(func(r *result) float64 { return latency(r.All).P50 }), digits: 1},
		{"p99.9, ms", allP999, 1, atMost(limit)},
	}
}

func p999Within(limit float64) []figure { return append(latencyWithin(limit), cpu) }

var readFigures = append(latencyWithin(100),
	figure{name: "Reads: p50, ms", of: worst(func(r *result) float64 { return latency(r.Reads).P50 }), digits: 1},
	figure{name: "Reads: p99.9, ms", of: worst(func(r *result) float64 { return latency(r.Reads).P999 }), digits: 1},
)

var throughputFigures = append(latencyWithin(latencyLimit), figure{cpu.name, cpuPerMillion, 1, atMost(12)})

var faultFigures = []figure{
	{"Recovery, s", worst(func(r *result) float64 { return value(r.Recovery) }), 2, atMost(1.5)},
	{"Markets that did not move: p99 in the worst second, ms", worst(func(r *result) float64 { return value(r.BystanderP99) }), 0, atMost(220)},
	{"After the return, all markets: p99 in the worst second, ms", worst(afterReturn(func(s drill.Second) float64 { return s.P99 })), 0, atMost(220)},
	{"After the return: the slowest bet, ms", worst(afterReturn(func(s drill.Second) float64 { return s.Max })), 0, atMost(1500)},
	{name: "From the return to full redundancy, s", of: redundancy, digits: 1},
}

func faultP999(r *result) float64 { return value(r.FaultP999) }

var regionLossFigures = append([]figure{{"p99.9 around the loss, ms", worst(faultP999), 0, atMost(350)}}, faultFigures...)

func haltMS(r *result) float64 { return value(r.HaltMS) }

var haltFigures = []figure{
	{"Acknowledged, ms", first(haltMS), 0, atMost(150)},
	{"The same, just as a region dies", second(haltMS), 0, atMost(1000)},
}

var bigDayFigures = []figure{
	betsPerS,
	{"p99.9 in the worst calm 10 s, ms", ofWindow(func(d *drill.DayReport) *drill.Window { return d.WorstCalm }), 0, atMost(150)},
	{"The same, with a burst or a rebuild", ofWindow(func(d *drill.DayReport) *drill.Window { return d.WorstStrained }), 0, atMost(250)},
	{"p99.9 around the worse loss of a region, ms", worst(faultP999), 0, atMost(1000)},
	{"Limits that the drill's verdict names as missed", first(func(r *result) float64 { return float64(len(r.Missed)) }), 0, atMost(0)},
}

func ofWindow(of func(*drill.DayReport) *drill.Window) measure {
	return first(func(r *result) float64 {
		if r.Day == nil || of(r.Day) == nil {
			return math.NaN()
		}
		return of(r.Day).P999
	})
}

func memory(r *result) float64 { return r.MaxRSS }

func messages(r *result) float64 { return value(r.WitnessMessages) }

var handoverFigures = []figure{
	{name: "Handover messages with 2,000 markets", of: first(messages)},
	{name: "Handover messages with 200,000 markets", of: second(messages)},
	{"The second over the first", ratio(second(messages), first(messages)), 2, atMost(1)},
}

var rebuildFigures = []figure{
	{name: "Bets stored when the region returned", of: first(storedAtReturn)},
	{name: "From the return to full redundancy, s", of: redundancy, digits: 1},
	{"Catch-up, bets a second", ratio(first(storedAtReturn), redundancy), 0, atLeast(300_000)},
	{"Load that was left by then, s", first(func(r *result) float64 {
		return float64(len(r.Seconds)) - r.returnedAt() - value(r.Redundancy)
	}), 0, atLeast(5)},
	{"From the return on: p99.9 in the worst second, ms", worst(afterReturn(func(s drill.Second) float64 { return s.P999 })), 0, atMost(latencyLimit)},
	{name: "p99.9 of the whole run, the loss included, ms", of: allP999},
}

var (
	capacity = ofSurge(func(s *drill.SurgeReport) float64 { return s.CapacityPerS })
	timely   = ofSurge(func(s *drill.SurgeReport) float64 { return s.TimelyPerS })
)

var overloadFigures = []figure{
	{name: "Capacity on four cores, bets a second", of: capacity},
	{name: "Offered, bets a second", of: ofSurge(func(s *drill.SurgeReport) float64 { return s.OfferedPerS })},
	{"Decided within 400 ms, over capacity", ratio(timely, capacity), 2, atLeast(0.9)},
	{"p99.9 to be refused, ms", ofSurge(func(s *drill.SurgeReport) float64 { return value(s.RefusedP999) }), 0, atMost(100)},
	{"Back to normal, s", ofSurge(func(s *drill.SurgeReport) float64 { return value(s.BackToNormal) }), 1, atMost(2)},
	noHandovers,
	{name: "Largest node, MiB", of: first(memory)},
}

func ofSurge(of func(*drill.SurgeReport) float64) measure {
	return first(func(r *result) float64 {
		if r.Surge == nil {
			return math.NaN()
		}
		return of(r.Surge)
	})
}

func calmP999(r *result) float64 { return latency(r.Calm).P999 }

var storedFigures = []figure{
	{name: "Bets of history", of: second(func(r *result) float64 { return float64(r.History) })},
	{name: "p99.9 on an empty store, ms", of: first(calmP999), digits: 1},
	{name: "p99.9 on that history, ms", of: second(calmP999), digits: 1},
	{"The second over the first", ratio(second(calmP999), first(calmP999)), 2, atMost(1.25)},
	{"A retry of the oldest bets: p99, ms", second(func(r *result) float64 { return latency(r.CalmRetries).P99 }), 1, atMost(10)},
	{"Largest node, MiB", second(memory), 0, atMost(4096)},
	{"Bytes of disk per bet per copy", second(func(r *result) float64 { return value(r.DiskBytesPerBet) }), 0, atMost(150)},
	{"A killed node is ready again, s", second(func(r *result) float64 { return value(r.Restart) }), 1, atMost(5)},
	{name: "And has caught up, s", of: second(func(r *result) float64 { return value(r.Redundancy) }), digits: 1},
}

func loadMemory(r *result) float64 {
	if r.Cold == nil {
		return math.NaN()
	}
	return r.Cold.LoadRSS
}

var coldHistoryFigures = []figure{
	{name: "Bets of history", of: second(func(r *result) float64 { return float64(r.History) })},
	{name: "Largest node on a tenth of that, MiB", of: first(memory)},
	{name: "Largest node on all of it, MiB", of: second(memory)},
	{"The second over the first", ratio(second(memory), first(memory)), 2, atMost(1.25)},
	{"The same, during the peak alone", ratio(second(loadMemory), first(loadMemory)), 2, atMost(1.25)},
	{"p99.9, ms", second(calmP999), 1, atMost(80)},
	{name: "A retry of the oldest bets: p99, ms", of: second(func(r *result) float64 { return latency(r.Retries).P99 }), digits: 1},
	{name: "An old page: p99, ms", of: second(func(r *result) float64 { return latency(r.Reads).P99 }), digits: 1},
}

func p50(r *result) float64 { return latency(r.All).P50 }

var fundedFigures = []figure{
	betsPerS,
	{"p50, ms", worst(p50), 1, atMost(85)},
	{"p99.9, ms", allP999, 1, atMost(150)},
	{"Largest node, MB", worst(memory), 0, atMost(2048)},
	cpu,
}

var walletFigures = slices.Concat(
	compared("p50, ms", p50),
	compared("p99.9, ms", func(r *result) float64 { return latency(r.All).P999 }),
	compared("CPU seconds per million bets", func(r *result) float64 { return value(r.CPUPerMillion) }),
	[]figure{{name: "Wallet: p50 beside its primary, ms", of: second(func(r *result) float64 { return latency(r.Near).P50 }), digits: 1}},
)

func compared(name string, of func(*result) float64) []figure {
	return []figure{{name: "Funded: " + name, of: first(of), digits: 1}, {name: "Wallet: " + name, of: second(of), digits: 1}}
}
