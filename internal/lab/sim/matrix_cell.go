package sim

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-odds/homeward/internal/core/shard"
	"github.com/kestrel-odds/homeward/internal/server/config"
	"github.com/kestrel-odds/homeward/internal/storage/store"
)

// The matrix's limits.
const (
	grace          = 3 * time.Second  // After each fault, before waits are judged.
	waitLimit      = 400 * ms         // For p99, while a safe majority is left.
	stallLimit     = 10 * time.Second // Between two of a shard's answers, if only slow parts complete one.
	movesPerFault  = 2
	movesPerBursts = 6
)

// How long a cell lasts.
const (
	// faultGap lets the cluster settle after the first fault. If that comes in
	// bursts, the second fault strikes in the middle of one.
	faultGap = burstPeriod + burstTime/2
	// lastPhase is longer if bursts go on for longer.
	lastPhase = 2 * stallLimit
	// overtime is how much longer a shard that is stalled by then has to take a bet again.
	overtime = 100 * time.Second
	// homecoming is how long the shards may then take to return home, before the audit.
	// A cluster is right to be wary of a node that has failed again and again.
	homecoming = 5 * time.Minute
)

// CellResult is what one cell's faults did.
type CellResult struct {
	Cell      Cell
	Phases    []Phase    // One for each fault.
	Violation *Violation // Of a promise that holds whatever the faults. Nil if there was none.
	Hash      uint64
}

// Phase is the time from one fault to the next, or to the end.
type Phase struct {
	Class Class
	// P99 is of the bets that were due after the grace. One that was still
	// undecided when the faults ended counts for as long as it had waited.
	P99    time.Duration
	Stall  time.Duration // The longest that a shard went without deciding a bet.
	Moves  int           // The most new epochs that any shard's full replicas began.
	Misses []Miss
}

// Miss is a limit that a phase broke.
type Miss string

// The misses.
const (
	MissedWait  Miss = "wait"
	MissedStall Miss = "stall"
	MissedMoves Miss = "moves"
	// MissedCatchUp is a stall where every majority needs a replica that has yet to catch up. See needsLaggard.
	MissedCatchUp Miss = "catch-up"
	// MissedEnd is a stall of either kind that has outlasted the overtime too, and so may have no end.
	MissedEnd Miss = "no-end"
	// Without a safe majority, bets must wait, and every node must say why.
	MissedRefusal Miss = "decided"
	MissedReason  Miss = "no-reason"
)

// Misses lists them all.
var Misses = []Miss{MissedWait, MissedStall, MissedCatchUp, MissedEnd, MissedMoves, MissedRefusal, MissedReason}

// Passed reports whether the cell kept every promise and every limit.
func (r CellResult) Passed() bool {
	return r.Violation == nil && !slices.ContainsFunc(Misses, r.Missed)
}

// Missed reports whether any phase broke a limit.
func (r CellResult) Missed(miss Miss) bool {
	return slices.ContainsFunc(r.Phases, func(p Phase) bool { return slices.Contains(p.Misses, miss) })
}

// Class is that of all the cell's faults together.
func (c Cell) Class() Class { return classify(c.Layout, c.faults) }

func (c Cell) seed(seed uint64) uint64 { return xxh3.HashStringSeed(c.String(), seed) }

// shape has the server's own settings, and the distances of homeward dev.
func (l Layout) shape() shape {
	return shape{
		copies: l.Copies, seats: l.Seats, shardsPerRegion: 1,
		lease: config.DefaultLease, standInAfter: config.DefaultStandInAfter, witnessBudget: 64 << 30,
		regionRTT: 35 * ms, witnessRTT: 50 * ms, bandwidth: 100e6, sync: 2 * ms,
		logTuning: store.Tuning{SegmentBytes: 64 << 10, PreallocateBytes: 1 << 10},
	}
}

// Play plays the cell. Unless trace is nil, it gets a line for every step.
func (c Cell) Play(seed uint64, trace io.Writer) CellResult {
	return newTrial(c, seed, trace).play()
}

// trial is a cell that is being played. No operator acts until its faults have ended.
type trial struct {
	*cluster
	cell     Cell
	load     *steadyLoad
	saboteur *saboteur

	burstsEnd time.Duration
	moves     []int // For each shard, those that count against allowance.
	allowance int
}

// newTrial brings a new cluster to rest, and puts it under load.
func newTrial(cell Cell, seed uint64, trace io.Writer) *trial {
	c := newCluster(cell.Layout.shape(), newDice(cell.seed(seed)), trace)
	c.network.queueBytes = 1 << 20
	t := &trial{cluster: c, cell: cell, load: newSteadyLoad(c), saboteur: &saboteur{cluster: c}, moves: make([]int, len(c.shards))}
	t.requireRest()
	t.load.run()
	t.saboteur.measureNeeds()
	t.onMoment = t.countMove
	return t
}

// play judges each fault, and then ends them all and audits the cluster.
func (t *trial) play() CellResult {
	result := CellResult{Cell: t.cell}
	for i := range t.cell.faults {
		result.Phases = append(result.Phases, t.playPhase(i))
	}

	t.load.stop()
	t.saboteur.relent()
	t.runFor(time.Second) // Until then, the status may speak of earlier boots.
	t.await(homecoming, func() string {
		t.operator.attend()
		return t.unfinished()
	})
	t.requireRest()
	if t.violation == nil {
		t.audit(t.load.markets)
	}
	result.Violation = t.violation
	result.Hash = t.hash
	return result
}

// countMove leaves out a witness's epochs. It leads only to pass its log on, and never owns.
func (t *trial) countMove(r *replica, m moment) {
	if m == moment(shard.EventElected) && r.id.Site().IsRegion() {
		t.moves[t.slot(r.referee.shard)]++
	}
}

// playPhase inflicts the cell's nth fault, and judges what follows.
func (t *trial) playPhase(nth int) Phase {
	fault := t.cell.faults[nth]
	began := t.now
	t.allowMoves(fault)
	movesBefore := slices.Clone(t.moves)
	t.saboteur.inflict(fault)

	p := Phase{Class: classify(t.cell.Layout, t.cell.faults[:nth+1])}
	if nth+1 < len(t.cell.faults) || p.Class == NoMajority {
		t.runFor(faultGap)
	} else {
		t.runFor(max(lastPhase, t.burstsEnd-t.now))
	}
	if t.violation != nil {
		return p
	}

	p.P99 = t.p99(began + grace)
	for slot := range t.shards {
		p.Stall = max(p.Stall, t.longestStall(slot, began))
		p.Moves = max(p.Moves, t.moves[slot]-movesBefore[slot])
	}
	p.missIf(MissedMoves, slices.Max(t.moves) > t.allowance)
	switch p.Class {
	case SafeMajority:
		p.missIf(MissedWait, p.P99 >= waitLimit)
	case SlowMajority:
		laggard := needsLaggard(t.cell.Layout, t.cell.faults[:nth+1])
		p.missIf(MissedStall, p.Stall >= stallLimit && !laggard)
		p.missIf(MissedCatchUp, p.Stall >= stallLimit && laggard)
		p.missIf(MissedEnd, p.Stall >= stallLimit && nth+1 == len(t.cell.faults) && !t.resumes())
	case NoMajority:
		p.missIf(MissedRefusal, t.decidedSince(began+grace))
		p.missIf(MissedReason, !t.everyNodeSaysWhy())
	}
	return p
}

// resumes plays on until every shard has lately decided a bet, and reports whether that came within the overtime.
func (t *trial) resumes() bool {
	since := t.now - stallLimit
	waiting := func() bool {
		decided := map[int]bool{}
		for _, b := range t.load.bets {
			if b.decidedAt > since {
				decided[b.slot] = true
			}
		}
		return len(decided) < len(t.shards)
	}
	for end := t.now + overtime; waiting() && t.now < end && t.violation == nil; {
		t.runFor(time.Second)
	}
	return !waiting()
}

func (p *Phase) missIf(miss Miss, missed bool) {
	if missed {
		p.Misses = append(p.Misses, miss)
	}
}

// allowMoves gives a fault its allowance. What an earlier fault did not use is
// lost, unless its bursts are still going on.
func (t *trial) allowMoves(f lastingFault) {
	if t.now >= t.burstsEnd {
		t.allowance = 0
		clear(t.moves)
	}
	if f.kind.periodic() {
		t.allowance += movesPerBursts
		t.burstsEnd = t.now + bursts*burstPeriod
	} else {
		t.allowance += movesPerFault
	}
}

// p99 leaves out the newest bets, which have not yet had the time to be late.
func (t *trial) p99(from time.Duration) time.Duration {
	var waits []time.Duration
	for _, b := range t.load.bets {
		switch {
		case b.dueAt < from || b.dueAt > t.now-waitLimit:
		case b.decidedAt == 0:
			waits = append(waits, t.now-b.dueAt)
		default:
			waits = append(waits, b.decidedAt-b.dueAt)
		}
	}
	slices.Sort(waits)
	return waits[len(waits)*99/100]
}

func (t *trial) longestStall(slot int, from time.Duration) time.Duration {
	times := []time.Duration{from, t.now}
	for _, b := range t.load.bets {
		if b.slot == slot && b.decidedAt > from {
			times = append(times, b.decidedAt)
		}
	}
	slices.Sort(times)
	var longest time.Duration
	for i := range times[1:] {
		longest = max(longest, times[i+1]-times[i])
	}
	return longest
}

// decidedSince reports whether a bet that was first sent after some time has been decided.
func (t *trial) decidedSince(from time.Duration) bool {
	return slices.ContainsFunc(t.load.bets, func(b *steadyBet) bool { return b.dueAt >= from && b.decidedAt != 0 })
}

// everyNodeSaysWhy reports whether each node that is up says, of each shard, what it waits for.
func (t *trial) everyNodeSaysWhy() bool {
	for _, n := range t.where((*machine).up) {
		for _, id := range t.shards {
			if st := n.process.host.Status().Replica(id); st == nil || st.Waiting == "" {
				t.logf("%v does not say why %v waits: %+v", n.id, id, st)
				return false
			}
		}
	}
	return true
}

func (p Phase) String() string {
	return fmt.Sprintf("%-8s p99 %5d ms  stall %5d ms  moves %2d", p.Class, p.P99.Milliseconds(), p.Stall.Milliseconds(), p.Moves)
}
