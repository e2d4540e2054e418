package load

import (
	"iter"
	"math"
	"math/rand/v2"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// A big day's time is divided into slots, each of which holds a bet or none. All that is in a slot
// follows from its number and the seed. So the senders share nothing, and any bet of the day can
// be made again for a retry, although none is remembered.
const (
	// slotsPerBet is that in a burst. With most slots empty, arrivals are close to Poisson.
	slotsPerBet = 4
	// A key is old once it has been due for this long.
	oldAfter = time.Second
	// For stragglersFor after a hot market closes, this share of the next one's bets still go to it.
	stragglerShare = 0.01
	stragglersFor  = time.Second
	// briefShare of the bets that are not on the hot market are on a brief one.
	briefShare = 0.05
)

// dayGenerator makes up the rows of a big day, for one sender.
type dayGenerator struct {
	*generator
	day   *BigDay
	state *rand.PCG // Behind generator.random.
	slot  float64   // The length of one, in nanoseconds.
}

func (d *BigDay) slotLength() float64 { return float64(time.Second) / (slotsPerBet * d.burst.Rate) }

func (d *BigDay) newGenerator() *dayGenerator {
	g := &dayGenerator{generator: newGenerator(d.calm, 0), day: d, state: new(rand.PCG), slot: d.slotLength()}
	g.random = rand.New(g.state)
	g.idBits = func() uint64 { return g.random.Uint64() ^ d.salt }
	return g
}

// enter makes the generator's next draws those of a slot, and reports whether that holds a bet.
func (g *dayGenerator) enter(slot int64) (due time.Duration, hasBet bool) {
	const spread = 0x9e3779b97f4a7c15 // Takes neighbouring numbers to states that are far apart.
	g.state.Seed(g.day.calm.Seed+uint64(slot), uint64(slot)*spread)
	due = time.Duration(float64(slot) * g.slot)
	if g.Workload = &g.day.calm; g.day.InBurst(due, due+1) {
		g.Workload = &g.day.burst
	}
	return due, g.random.Float64()*slotsPerBet*g.day.burst.Rate < g.Rate
}

// slots are some of a day's: out of every period, those with these numbers.
type slots struct {
	period  int64
	numbers []int64
}

func (s slots) share() float64 { return float64(len(s.numbers)) / float64(s.period) }

// arrivals enters one of several equal parts of some slots, and yields the time of each that holds a bet.
func (g *dayGenerator) arrivals(s slots, part, parts int) iter.Seq[time.Duration] {
	return func(yield func(time.Duration) bool) {
		end := int64(float64(g.Duration) / g.slot)
		for start := int64(part) * s.period; start < end; start += int64(parts) * s.period {
			for _, n := range s.numbers {
				if due, hasBet := g.enter(start + n); hasBet && start+n < end && !yield(due) {
					return
				}
			}
		}
	}
}

// drawMarket returns a name that is good until the generator's next.
func (g *dayGenerator) drawMarket(due time.Duration) []byte {
	d, rank, x := g.day, g.rank(), g.random.Float64()
	switch {
	case rank == 0:
		n := d.hotAt(due)
		if justClosed := n > 0 && due < d.closesAt(n-1)+stragglersFor; justClosed && x < stragglerShare {
			n--
		}
		g.text = append(g.text[:0], d.hot[n]...)
	case x < briefShare: // One of the older half, which has had time to be created.
		oldestOpen := int(due/d.briefEvery()) + 1
		g.text = append(g.text[:0], briefMarket(oldestOpen+g.random.IntN(d.briefOpen()/2))...)
	default:
		g.text = g.appendMarket(g.text[:0], rank)
	}
	return g.text
}

// slotsBet returns the bet of the slot that was just entered.
func (g *dayGenerator) slotsBet(due time.Duration) row {
	r := g.bet(g.key(g.drawMarket(due)), due)
	r.version = 1 // Nothing changes a market before it closes.
	return r
}

func (d *BigDay) bets(s slots) schedule {
	return func(part, parts int) iter.Seq[row] {
		return func(yield func(row) bool) {
			g := d.newGenerator()
			for due := range g.arrivals(s, part, parts) {
				if !yield(g.slotsBet(due)) {
					return
				}
			}
		}
	}
}

// reads draws its markets as the bets do.
func (d *BigDay) reads(s slots) schedule {
	return func(part, parts int) iter.Seq[row] {
		return func(yield func(row) bool) {
			g := d.newGenerator()
			for due := range g.arrivals(s, part, parts) {
				for range readsPerBet {
					if !yield(g.read(string(g.drawMarket(due)), due)) {
						return
					}
				}
			}
		}
	}
}

// oldKeys draws evenly from all the day's bets that are old by then. It sends half again, and resolves the rest.
func (d *BigDay) oldKeys(rate float64) schedule {
	return func(part, parts int) iter.Seq[row] {
		return func(yield func(row) bool) {
			seed := d.calm.Seed ^ math.Float64bits(rate) // So that lanes draw different keys.
			g, random := d.newGenerator(), rand.New(rand.NewPCG(seed, uint64(part)))
			gap := float64(time.Second) * float64(parts) / rate
			for at := float64(oldAfter) + gap; at < float64(d.Length()); at += random.ExpFloat64() * gap {
				r, found := g.betBefore(time.Duration(at)-oldAfter, random)
				if !found {
					continue
				}
				if random.IntN(2) == 0 {
					r = row{Key: r.Key, op: history.Resolve}
				}
				r.due, r.retry, r.via = time.Duration(at), true, history.North<<random.IntN(2)
				if !yield(r) {
					return
				}
			}
		}
	}
}

// betBefore draws one of the bets that were due by a moment. At the very start there may be none.
func (g *dayGenerator) betBefore(t time.Duration, random *rand.Rand) (row, bool) {
	const tries = 200 // One slot in ten holds a bet, so one search in a billion fails.
	for range tries {
		if due, hasBet := g.enter(random.Int64N(int64(float64(t)/g.slot) + 1)); hasBet {
			return g.slotsBet(due), true
		}
	}
	return row{}, false
}

// trading creates and closes markets. One part does it all, since a close must follow its creation.
func (d *BigDay) trading(part, _ int) iter.Seq[row] {
	return func(yield func(row) bool) {
		for brief, round := 0, 0; part == 0; {
			briefDue, hotDue := time.Duration(brief)*d.briefEvery(), d.closesAt(round)
			switch {
			case min(briefDue, hotDue) >= d.Length():
				return
			case hotDue <= briefDue:
				if !yield(closeOf(d.hot[round], hotDue)) {
					return
				}
				round++
			default:
				creation := row{Key: history.Key{Market: briefMarket(brief + d.briefOpen())}, due: briefDue, creates: true}
				if !yield(creation) || !yield(closeOf(briefMarket(brief), briefDue)) {
					return
				}
				brief++
			}
		}
	}
}
