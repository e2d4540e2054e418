package load

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

func TestAWorkloadHasTheShapeThatItWasGiven(t *testing.T) {
	w := Peak(4 * time.Second)
	w.HotHome, w.Away, w.Reads, w.Resolves = "south", 0.25, 10_000, 0.1
	markets := map[string]float64{}
	var northern, away, bets float64
	for _, id := range w.MarketIDs() {
		markets[id] = 0
		if history.SiteOf(id) == history.North {
			northern++
		}
	}
	ops, ids := map[history.Op]float64{}, map[string]bool{}
	for part := range 2 {
		for r := range w.rows(part, 2) {
			if ops[r.op]++; r.op != history.Place {
				continue
			}
			bets++
			markets[r.Market]++
			ids[r.RequestID] = isName(r.RequestID, "_-")
			if r.via != history.SiteOf(r.Market) {
				away++
			}
		}
	}
	for _, c := range []struct {
		what      string
		got, want float64
	}{
		{"bets", bets, 240_000},
		{"bets on the hot market", markets["south.hot"], 100_000},
		{"bets on the next", markets["north.m1"], 2_800},
		{"bets that enter away", away, 60_000},
		{"resolves", ops[history.Resolve], 24_000},
		{"local reads", ops[history.ReadLocal], 36_000},
		{"owner reads", ops[history.ReadOwner], 4_000},
	} {
		if math.Abs(c.got-c.want) > 4*math.Sqrt(c.want) {
			t.Errorf("%v %s, want about %v", c.got, c.what, c.want)
		}
	}
	if len(markets) != w.Markets || northern != 100_000 || len(ids) != int(bets) {
		t.Errorf("%d markets, %v of them in North; %d ids for %v bets", len(markets), northern, len(ids), bets)
	}
}

func TestASeedFixesAllButTheRequestIDs(t *testing.T) {
	w := Peak(time.Second).Scaled(0.01)
	first, second := slices.Collect(w.rows(0, 1)), slices.Collect(w.rows(0, 1))
	same := slices.EqualFunc(first, second, func(a, b row) bool {
		fresh := a.RequestID != b.RequestID
		a.RequestID = b.RequestID
		return fresh && a == b
	})
	if !same || len(first) == 0 {
		t.Error("two runs differ in more than their ids, or share one")
	}
}

func TestEverySuspensionIsUndone(t *testing.T) {
	for seed := range uint64(10) {
		w := Workload{Duration: time.Second, Markets: 100, Suspensions: 10, HotHome: "north", Seed: seed}
		for pair := range slices.Chunk(slices.Collect(w.rows(0, 1)), 2) {
			if len(pair) != 2 || pair[0].op != history.Suspend || pair[1].op != history.Reopen || pair[0].Market != pair[1].Market {
				t.Fatalf("seed %d: %+v", seed, pair)
			}
		}
	}
}

func TestAWorkloadThatMakesNoSenseIsRefused(t *testing.T) {
	for name, spoil := range map[string]func(*Workload){
		"duration": func(w *Workload) { w.Duration = 0 },
		"markets":  func(w *Workload) { w.Markets = 1 },
		"rate":     func(w *Workload) { w.Rate = math.NaN() },
		"hot rate": func(w *Workload) { w.HotRate = w.Rate + 1 },
		"share":    func(w *Workload) { w.Away = 50 },
		"home":     func(w *Workload) { w.HotHome = "witness" },
		"prefix":   func(w *Workload) { w.Prefix = "Cup" },
	} {
		w := Peak(time.Second)
		if spoil(&w); w.validate() == nil {
			t.Errorf("a bad %s was taken", name)
		}
	}
}

func TestAStormRepeatsBetsInDoubtFirst(t *testing.T) {
	bets := newRecentBets()
	for i := range time.Duration(maxRecentBets + 10) {
		r := &request{row: row{due: i}}
		r.entered.Store(i != 3 && i != 20 && i != 30 && i != 40) // The ring forgets the first of these.
		bets.add(r)
	}
	pick := func(cutoff time.Duration) time.Duration {
		r, _ := bets.pick(cutoff)
		return r.due
	}
	if got := []time.Duration{pick(35), pick(35), pick(45)}; !slices.Equal(got, []time.Duration{20, 30, 40}) {
		t.Errorf("picked %d", got)
	}
	if _, ok := bets.pick(45); !ok {
		t.Error("with none in doubt, nothing was picked")
	}
}

func TestAFundedWorkloadFundsEveryAccountThatIsMeantToPay(t *testing.T) {
	w := Peak(10 * time.Second).Scaled(0.02)
	w.Funded, w.HotAccountRate, w.Poor, w.Transfers, w.Resolves = true, 200, 0.1, 200, 0.1
	if err := w.validate(); err != nil {
		t.Fatal(err)
	}
	funded, inNorth := map[string]bool{}, 0
	for r := range w.groundwork()[0].rows(0, 1) {
		funded[r.Account] = true
		if history.SiteOf(r.Account) == history.North {
			inNorth++
		}
	}
	if len(funded) != w.Accounts+1+leastPoor || inNorth != len(funded)/2+1 {
		t.Errorf("%d accounts are funded, %d of them in North", len(funded), inNorth)
	}
	ops, hotBets := map[history.Op]bool{}, map[history.Sites]int{}
	for r := range w.rows(0, 1) {
		ops[r.op] = true
		if history.Funded(r.Account) && !funded[r.Account] && r.Account[len("north.")] != stranger {
			t.Fatalf("%s was not funded", r.Account)
		}
		if r.op == history.Place && r.Account == w.HotAccount() {
			hotBets[history.SiteOf(r.Market)]++
		}
	}
	if hotBets[history.North] < 700 || hotBets[history.South] < 700 {
		t.Errorf("the hot account's bets by their market's home are %v, want about 900 in each", hotBets)
	}
	for op := history.Deposit; op <= history.Exclude; op++ {
		if !ops[op] {
			t.Errorf("there is no %s", op)
		}
	}
}

func TestSpreesAndSettlementsExpectExactOutcomes(t *testing.T) {
	w := Peak(spreeEvery).Scaled(0.001)
	sprees, settlement := Sprees{Of: w}, Settlement{Of: w, Bets: 10, Rate: 100}
	for source, check := range map[Source]func(*history.History) error{sprees: sprees.Check, settlement: settlement.Check} {
		h, accepted := history.New(), 0
		for r := range source.(oneLane).rows(0, 1) {
			h.Add(&history.Entry{Op: r.op, Key: r.Key, Result: history.OK, Record: history.Record{Outcome: history.Accepted}})
			if accepted++; (check(h) == nil) != (accepted == 10) {
				t.Fatalf("%T with %d accepted: %v", source, accepted, check(h))
			}
		}
	}
}
