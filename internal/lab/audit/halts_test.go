package audit

import (
	"slices"
	"testing"
	"time"

	homewardv1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// haltedWorld has a bet before a halt, a bet and a read during it, and a bet after its end.
type haltedWorld struct {
	*world
	halt, resume *homewardv1.HaltRecord
	acknowledged time.Duration
}

func newHaltedWorld() haltedWorld {
	w := haltedWorld{world: &world{named: map[string]*history.Entry{}, epoch: 1}}
	back := history.Bet{Selection: 1, Side: history.Back, Price: 250, Stake: 30}
	w.append(history.Record{Key: history.Key{Market: final}, Outcome: history.Accepted, Status: history.Open, Version: 1})
	w.place("before", back, history.Record{Outcome: history.Accepted, Liability: 30})
	w.halt, w.acknowledged = &homewardv1.HaltRecord{Shard: "north/0", Halt: "h", AfterRecords: 2}, w.now
	w.place("during", back, history.Record{Outcome: history.Rejected, Reason: history.Reason(homewardv1.Reason_REASON_MARKET_SUSPENDED)})
	w.read("read", history.ReadOwner)
	w.named["read"].View.Status, w.named["read"].View.Version = history.Suspended, 2
	w.resume = &homewardv1.HaltRecord{Shard: "north/0", Halt: "h", Resume: true, AfterRecords: 3}
	w.place("after", back, history.Record{Outcome: history.Accepted, Liability: 30}).MarketVersion = 3
	return w
}

// broken returns the promises that the audit finds broken.
func (w haltedWorld) broken() (broken []Promise) {
	h, page := history.New(), &client.FeedPage{Halts: []*homewardv1.HaltRecord{w.halt, w.resume}}
	for _, e := range w.entries {
		h.Add(e)
	}
	for _, rec := range w.ledger {
		page.Records, page.Shards = append(page.Records, &client.Record{Market: final, Position: rec.Position}), append(page.Shards, "north/0")
	}
	log := &haltLog{byShard: map[string][]*homewardv1.HaltRecord{}, byMarket: map[string]*marketHalts{}}
	log.add(page)
	m := &book{
		Book: history.Book{Name: final}, sent: gather([]*history.History{h}, nil), complete: true, records: w.ledger, rules: rules{selections: 2},
		acknowledged: []Halt{{"h", h.Start().Add(w.acknowledged)}},
	}
	m.requests = m.sent.byMarket[final]
	m.meet(log)
	m.checkLedger()
	m.checkHistory()
	for promise := range promises {
		if m.Findings[promise].Violations > 0 {
			broken = append(broken, promise)
		}
	}
	return broken
}

func TestTheAuditHoldsBetsAndReadsToAHalt(t *testing.T) {
	if broken := newHaltedWorld().broken(); broken != nil {
		t.Fatalf("in a sound history it finds %v", broken)
	}
	for name, c := range map[string]struct {
		spoil func(haltedWorld)
		want  Promise
	}{
		"a bet is accepted during the halt":     {func(w haltedWorld) { w.resume.AfterRecords = 4 }, Outcomes},
		"a bet is rejected after its end":       {func(w haltedWorld) { w.resume.AfterRecords = 2 }, Outcomes},
		"it takes effect after it was answered": {func(w haltedWorld) { w.halt.AfterRecords = 3 }, Suspension},
		"it is lost":                            {func(w haltedWorld) { w.halt.Halt = "another" }, Kept},
		"a read shows the market as open":       {func(w haltedWorld) { w.named["read"].View.Status = history.Open }, TrueReads},
		"a read shows the old version":          {func(w haltedWorld) { w.named["read"].View.Version = 1 }, TrueReads},
		"a bet gets in by the old version":      {func(w haltedWorld) { w.named["after"].MarketVersion = 1 }, Asked},
	} {
		w := newHaltedWorld()
		if c.spoil(w); !slices.Contains(w.broken(), c.want) {
			t.Errorf("%s: it finds %v", name, w.broken())
		}
	}
}
