package load

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

func newDay(t *testing.T, length time.Duration, scale float64) *BigDay {
	t.Helper()
	d, err := NewBigDay(Workload{Duration: length, HotHome: "south", Seed: 7}, scale)
	if err != nil {
		t.Fatal(err)
	}
	return d
}

// eachRow visits the lanes in order, and each in three parts.
func eachRow(t *testing.T, d *BigDay, visit func(lane, row)) {
	for _, l := range d.lanes(Stream) {
		for part := range 3 {
			var last time.Duration
			for r := range l.rows(part, 3) {
				if r.due < last || r.due >= d.Length() {
					t.Fatalf("%+v follows a row that was due at %v", r, last)
				}
				last = r.due
				visit(l, r)
			}
		}
	}
}

func TestTheBigDayHasItsRates(t *testing.T) {
	const scale = 0.01
	d := newDay(t, 2*time.Minute, scale)
	counts, bets := map[string]float64{}, map[history.Key]row{}
	eachRow(t, d, func(l lane, r row) {
		switch {
		case r.retry:
			counts["old keys"]++
			first, known := bets[r.Key]
			sameTerms := r.op == history.Resolve || r.bet == first.bet && r.notAfter == first.notAfter && r.version == first.version
			if !known || !sameTerms || r.due < first.due+oldAfter {
				t.Fatalf("%+v is not a later try of %+v", r, first)
			}
		case r.op == history.Place:
			if _, again := bets[r.Key]; again || r.version != 1 || r.notAfter != r.due+dayNotAfter {
				t.Fatalf("%+v", r)
			}
			bets[r.Key] = r
			counts[string(l.protocol)]++
			when := "calm"
			if at := r.due % (30 * time.Second); at >= 20*time.Second && at < 25*time.Second {
				when = "burst"
			}
			if counts[when]++; slices.Contains(d.hot, r.Market) {
				counts[when+", hot"]++
			}
		case r.op.Reads():
			if counts["reads"]++; l.protocol == Stream {
				counts["reads by the SDK"]++
			}
		case r.creates:
			counts["creations"]++
		default:
			counts[r.op.String()]++
		}
	})
	const all = 100*100_000 + 20*250_000
	for name, want := range map[string]float64{
		"calm": 100 * 100_000, "calm, hot": 100 * 50_000, "burst": 20 * 250_000, "burst, hot": 20 * 150_000,
		"stream": all / 10, "lean bets": all * 4 / 10, "reads by the SDK": 3 * all / 10, "grpc": all / 4, "json": all / 4, "reads": 3 * all,
		"old keys": 119 * 30_000, "creations": 120 * 200, "close": 120*200 + 4/scale,
	} {
		if got := counts[name] / scale; math.Abs(got-want) > want/40 {
			t.Errorf("%s: %.0f, want %.0f", name, got, want)
		}
	}
}

func TestTheBigDaysMarketsAreOpenWhenTheirRowsAreDue(t *testing.T) {
	for _, d := range []*BigDay{newDay(t, 20*time.Second, 0.005), newDay(t, time.Second, 0.0001), newDay(t, 5*time.Minute, 0.0003)} {
		opens, closes := map[string]time.Duration{}, map[string]time.Duration{}
		for _, id := range d.MarketIDs() {
			opens[id] = 0
		}
		for r := range d.trading(0, 1) {
			if r.creates {
				opens[r.Market] = r.due
			} else {
				closes[r.Market] = r.due
			}
		}
		eachRow(t, d, func(_ lane, r row) {
			from, exists := opens[r.Market]
			until, ends := closes[r.Market]
			if slices.Contains(d.hot, r.Market) {
				until += stragglersFor
			}
			if !exists || r.due < from || ends && r.due > until && !r.retry {
				t.Fatalf("%+v is on a market that is open from %v to %v", r, from, until)
			}
		})
	}
}

func TestTheBigDaysCallsUseAtLeast512Connections(t *testing.T) {
	o := Options{Parts: 1}
	for _, scale := range []float64{0.01, 0.3, 1} {
		connections := 0
		for _, l := range newDay(t, time.Minute, scale).lanes(Stream) {
			connections += o.leanOptions(l, 6).Connections * 6 * o.senders(l)
		}
		if connections < 512 || connections > 600 {
			t.Errorf("at scale %g there are %d", scale, connections)
		}
	}
}
