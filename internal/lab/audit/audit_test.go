package audit

import (
	"fmt"
	"math"
	"math/big"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

func printed(r *Report) string {
	var b strings.Builder
	r.Print(&b)
	return b.String()
}

func TestACleanHistoryPassesEveryCheck(t *testing.T) {
	report, funded := cleanWorld().audit(t), fundedWorld().audit(t)
	for _, r := range []*Report{report, funded} {
		if err := r.Err(); err != nil {
			t.Fatalf("%v\n%s", err, printed(r))
		}
	}
	if want := (Funds{Deposited: 100, Withdrawn: 15, Balances: 30, Escrows: 55}); funded.Funds != want {
		t.Errorf("%s, want that %s", funded.Funds, want)
	}
	for p, f := range report.Findings {
		if Promise(p) >= Balances {
			f = funded.Findings[p]
		}
		if f.Checks == 0 {
			t.Errorf("never checked that %s", Promise(p))
		}
	}
	if report.Bets != 5 || !slices.Equal(report.Audited, []string{"north", "south"}) {
		t.Errorf("audited %d bets in %v, want 5 in both regions", report.Bets, report.Audited)
	}
}

type plant struct {
	name   string
	broken Promise
	plant  func(*world)
}

var plants = []plant{
	{"a lost bet", Kept, func(w *world) { w.ledger = w.ledger[:len(w.ledger)-1] }},
	{"a lost market", Kept, func(w *world) { w.again("elsewhere", "back").Market = "south.gone" }},
	{"a lost creation", Kept, func(w *world) { w.options.Created = []string{final, "south.quiet"} }},
	{"a duplicate", Once, func(w *world) { w.append(w.named["back"].Record) }},
	{"a changed answer", SameAnswer, func(w *world) { w.named["retry"].Record.DecidedAt++ }},
	{"a hedge with another answer", SameAnswer, func(w *world) {
		echo := w.again("echo", "last")
		echo.Echo, echo.Record.Outcome = true, history.Rejected
	}},
	{"another key's answer", SameAnswer, func(w *world) { w.named["last"].Record = w.named["back"].Record }},
	{"other terms answered as a retry", Terms, func(w *world) { w.named["conflict"].Result = history.OK }},
	{"a retry called a conflict", Terms, func(w *world) { w.named["retry"].Result = history.AlreadyExists }},
	{"an aborted key called a conflict", Terms, func(w *world) { w.named["late original"].Result = history.AlreadyExists }},
	{"a bet that nobody sent", Asked, func(w *world) { w.forget("lay") }},
	{"a bet with a changed stake", Asked, func(w *world) {
		w.rewrite("last", func(r *history.Record) { r.Bet.Stake, r.Liability = 31, 31 })
	}},
	{"a bet accepted at the wrong version", Asked, func(w *world) { w.named["last"].MarketVersion = 1 }},
	{"an abort without a resolve", Aborts, func(w *world) { w.forget("resolve") }},
	{"a good bet refused", Decided, func(w *world) { w.named["retry"].Result = history.Refused }},
	{"an answer from one site", TwoSites, func(w *world) { w.named["lay"].DurableIn = history.North }},
	{"a gap", Gapless, func(w *world) { w.rewrite("last", func(r *history.Record) { r.Position++ }) }},
	{"regions that differ", Identical, func(w *world) {
		w.south = func(rs []history.Record) []history.Record { rs[1].DecidedAt++; return rs }
	}},
	{"a record missing in one region", Identical, func(w *world) {
		w.south = func(rs []history.Record) []history.Record { return slices.Delete(rs, 3, 4) }
	}},
	{"a lay rounded down", Money, func(w *world) { w.rewrite("lay", func(r *history.Record) { r.Liability-- }) }},
	{"money moved by a rejection", Money, func(w *world) { w.rewrite("suspended", func(r *history.Record) { r.Liability = 30 }) }},
	{"a rejection without grounds", Outcomes, func(w *world) {
		w.rewrite("last", func(r *history.Record) {
			r.Outcome, r.Reason, r.Liability = history.Rejected, history.Reason(homewardv1.Reason_REASON_MARKET_CLOSED), 0
		})
	}},
	{"a bet on a suspended market", Suspension, func(w *world) {
		w.rewrite("suspended", func(r *history.Record) { r.Outcome, r.Reason, r.Liability = history.Accepted, 0, 30 })
	}},
	{"a stale reopen accepted", Outcomes, func(w *world) {
		w.named["reopen"].MarketVersion = 1
		w.rewrite("reopen", func(r *history.Record) { r.MarketVersion = 1 })
	}},
	{"a reopen with no version accepted", Suspension, func(w *world) {
		w.named["reopen"].MarketVersion = 0
		w.rewrite("reopen", func(r *history.Record) { r.MarketVersion = 0 })
	}},
	{"a trader's suspension recorded as blanket", Terms, func(w *world) {
		w.rewrite("suspend", func(r *history.Record) { r.Blanket = true })
	}},
	{"a blanket suspension recorded as a trader's", Terms, func(w *world) { w.named["suspend"].Blanket = true }},
	{"a reopen of another version answered as a retry", Terms, func(w *world) { w.again("refreshed", "reopen").MarketVersion = 3 }},
	{"a bet slipped in before a suspension", Suspension, func(w *world) {
		w.named["lay"].Sent, w.named["lay"].Answered = w.named["suspended"].Sent, w.named["suspended"].Answered
		w.forget("early read")
	}},
	{"a bet placed ahead of an earlier one", Order, func(w *world) { w.named["back"].Sent, w.named["back"].Answered = w.now, w.now }},
	{"an epoch going back", Epochs, func(w *world) { w.rewrite("last", func(r *history.Record) { r.Epoch = 1 }) }},
	{"a time going back", Times, func(w *world) { w.rewrite("last", func(r *history.Record) { r.DecidedAt -= 2 }) }},
	{"a bet accepted after its deadline", Deadlines, func(w *world) { w.named["last"].NotAfter-- }},
	{"a late bet accepted at the time of the record before it", Deadlines, func(w *world) {
		w.rewrite("last", func(r *history.Record) { r.DecidedAt-- })
		w.named["last"].NotAfter -= 2
	}},
	{"a timely bet rejected as too late", Deadlines, func(w *world) { w.rewrite("last", rejectAsTooLate) }},
	{"a bet with no deadline rejected as too late", Asked, func(w *world) {
		w.rewrite("last", rejectAsTooLate)
		w.named["last"].NotAfter = 0
	}},
	{"a commit after a newer epoch served a read", Epochs, func(w *world) { w.named["owner read"].View.Epoch = 3 }},
	{"a read from a deposed owner", Epochs, func(w *world) { w.again("deposed", "early read") }},
	{"a stale owner read", FreshReads, func(w *world) { w.again("stale", "owner read") }},
	{"an unconfirmed owner read", FreshReads, func(w *world) { w.named["owner read"].View.Authoritative = false }},
	{"an owner that forgot the market", FreshReads, func(w *world) { w.named["owner read"].Result = history.NotFound }},
	{"a stale owner's bet in a read", TrueReads, func(w *world) { w.named["local read"].View.Escrow += 5 }},
	{"a read beyond the ledger", TrueReads, func(w *world) { w.again("beyond", "local read").View.Position = 99 }},
	{"a local read served far away", LocalReads, func(w *world) { w.named["local read"].View.ServedBy = "north-2" }},
}

func TestPlantedViolationsAreCaught(t *testing.T) {
	planted := map[Promise]bool{}
	for i, tc := range slices.Concat(plants, fundedPlants) {
		planted[tc.broken] = true
		t.Run(tc.name, func(t *testing.T) {
			w := cleanWorld()
			if i >= len(plants) {
				w = fundedWorld()
			}
			tc.plant(w)
			report := w.audit(t)
			if f := report.Findings[tc.broken]; f.Violations == 0 || len(f.Examples) == 0 || report.Err() == nil {
				t.Errorf("the audit still says that %s:\n%s", tc.broken, printed(report))
			}
		})
	}
	for p := range promises {
		if !planted[p] {
			t.Errorf("no plant breaks the promise that %s", p)
		}
	}
}

func rejectAsTooLate(r *history.Record) {
	r.Outcome = history.Rejected
	r.Reason = history.Reason(homewardv1.Reason_REASON_TOO_LATE)
	r.Liability = 0
}

func TestATimeThatWasHeldExcusesALateBetOnlyWithinTheSkew(t *testing.T) {
	for skew, want := range map[time.Duration]int64{2 * time.Microsecond: 1, 3 * time.Microsecond: 0} {
		w := cleanWorld()
		w.rewrite("last", func(r *history.Record) { r.DecidedAt-- })
		w.named["last"].NotAfter = w.named["last"].Record.DecidedAt - 3
		w.options.Skew = skew
		if report := w.audit(t); report.Violations() != want {
			t.Errorf("with a skew of %s, want %d violations:\n%s", skew, want, printed(report))
		}
	}
}

func TestTheSkewDoesNotExcuseALateBetWhoseTimeWasNotHeld(t *testing.T) {
	w := cleanWorld()
	w.named["last"].NotAfter = w.named["last"].Record.DecidedAt - 1
	w.options.Skew = time.Second
	if report := w.audit(t); report.Violations() != 1 {
		t.Errorf("want one violation:\n%s", printed(report))
	}
}

func TestOrderAcrossMachinesIsTrustedOnlyBeyondTheSkew(t *testing.T) {
	for skew, want := range map[time.Duration]int64{time.Minute: 1, 2 * time.Hour: 0} {
		w := cleanWorld()
		stale := *w.named["owner read"]
		stale.Sent, stale.Answered = time.Hour, time.Hour
		w.remote, w.options.Skew = append(w.remote, &stale), skew
		if report := w.audit(t); report.Violations() != want {
			t.Errorf("with a skew of %s, want %d violations:\n%s", skew, want, printed(report))
		}
	}
}

func TestAPartialHistoryNeedNotExplainEveryRecord(t *testing.T) {
	w := cleanWorld()
	w.forget("back") // Its retry is left, and looks as if it came too late to cause the record.
	w.forget("resolve")
	w.options.Partial = true
	if report := w.audit(t); report.Err() != nil {
		t.Error(printed(report))
	}
}

func TestManyPagesAreReadOnceTheRegionHasCaughtUp(t *testing.T) {
	w := cleanWorld()
	for i := range 2*pageRecords + 1 {
		w.place(strconv.Itoa(i), w.named["back"].Bet, history.Record{Outcome: history.Accepted, Liability: 30})
	}
	w.southLags.Store(4)
	report := w.audit(t)
	if report.Err() != nil || report.Findings[Identical].Checks != int64(len(w.ledger)) {
		t.Errorf("want %d records compared:\n%s", len(w.ledger), printed(report))
	}
}

func TestARegionThatCannotBeReadNeverPassesSilently(t *testing.T) {
	down, behind := cleanWorld(), cleanWorld()
	down.southDown = true
	behind.southLags.Store(math.MaxInt32)
	behind.options.Patience = time.Millisecond
	for _, w := range []*world{down, behind} {
		report := w.audit(t)
		if report.Err() == nil || report.NotAudited["south"] == "" || report.Violations() != 0 {
			t.Errorf("want South reported as not audited:\n%s", printed(report))
		}
	}
	down.options.Without = "south"
	if report := down.audit(t); report.Err() != nil || !slices.Equal(report.Audited, []string{"north"}) {
		t.Errorf("want North alone audited:\n%s", printed(report))
	}
}

func TestAnUnansweredBetFailsTheAuditUnlessResolved(t *testing.T) {
	for _, resolve := range []bool{false, true} {
		w := cleanWorld()
		lost := w.again("lost", "back")
		lost.RequestID, lost.Result = "lost", history.Unanswered
		w.options.Resolve, w.options.Skew = resolve, time.Hour // The story's times lie in the future.
		if report := w.audit(t); (report.Err() == nil) != resolve || report.Violations() != 0 {
			t.Errorf("resolve %t: %v\n%s", resolve, report.Err(), printed(report))
		}
	}
}

func FuzzLiabilityOfALay(f *testing.F) {
	f.Add(int64(10), uint32(133))
	f.Add(int64(math.MaxInt64), uint32(200))
	f.Add(int64(math.MaxInt64), uint32(201))
	f.Add(int64(math.MaxInt64), uint32(100_000))
	f.Fuzz(func(t *testing.T, stake int64, price uint32) {
		want := big.NewInt(stake)
		want.Mul(want, big.NewInt(int64(price)-100)).Add(want, big.NewInt(99)).Div(want, big.NewInt(100))
		valid := stake > 0 && price > 100 && price <= 100_000 && want.IsInt64()
		got, ok := liability(history.Bet{Selection: 1, Side: history.Lay, Price: price, Stake: stake})
		if ok != valid || ok && got != want.Int64() {
			t.Errorf("laying %d at %d comes to %d (%t), want %s (%t)", stake, price, got, ok, want, valid)
		}
	})
}

// BenchmarkHotMarket times the checks on the million bets of one market, once they are fetched.
func BenchmarkHotMarket(b *testing.B) {
	const bets = 1_000_000
	w, h := cleanWorld(), history.New()
	for i := range bets {
		w.place(fmt.Sprintf("%022d", i), w.named["back"].Bet, history.Record{Outcome: history.Accepted, Liability: 30})
	}
	for _, e := range w.entries {
		h.Add(e)
	}
	for b.Loop() {
		m := &book{Book: history.Book{Name: final}, sent: gather([]*history.History{h}, nil), complete: true, records: w.ledger, rules: rules{selections: 8}}
		m.requests = m.sent.byMarket[final]
		m.checkLedger()
		m.checkHistory()
	}
}
