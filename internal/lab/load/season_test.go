package load

import (
	"hash/maphash"
	"slices"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

func TestASeasonsBetDependsOnlyOnItsNumber(t *testing.T) {
	s, ids := NewSeason(Peak(time.Second), 1000), map[string]bool{}
	a, b := s.newDealer(Stretch{bets: 1000}), s.newDealer(Stretch{bets: 1000})
	a.turnTo(0)
	b.turnTo(0)
	for n := range 1000 {
		b.deal(999 - n)
		first, again := a.deal(n), b.deal(n)
		if first != again || ids[first.RequestID] {
			t.Fatalf("bet %d is %+v, and then %+v", n, first, again)
		}
		ids[first.RequestID] = true
	}
}

func TestASeasonsAuditNoticesAnyChangeToTheLedger(t *testing.T) {
	record := func(position uint64, account, id string, status history.Status) history.Record {
		return history.Record{Key: history.Key{Market: "north.season0-m2", Account: account, RequestID: id}, Position: position, Status: status}
	}
	sound := []history.Record{record(1, "", "create", history.Open), record(2, "ana", "a", 0), record(3, "bo", "b", 0), record(4, "", "close", history.Closed)}
	type records = []history.Record
	for name, change := range map[string]func(records) records{
		"nothing":             func(r records) records { return r },
		"a lost bet":          func(r records) records { return slices.Delete(r, 1, 2) },
		"a lost market":       func(records) records { return nil },
		"a bet decided twice": func(r records) records { return append(r, record(5, "ana", "a", 0)) },
		"a changed stake":     func(r records) records { r[1].Bet.Stake++; return r },
		"two bets swapped":    func(r records) records { r[1].Key, r[2].Key = r[2].Key, r[1].Key; return r },
	} {
		a := NewSeason(Peak(time.Second), 2).newAudit("north")
		for _, r := range sound[1:] {
			a.answered.add(maphash.Comparable(a.seed, r))
		}
		for _, r := range change(slices.Clone(sound)) {
			a.see(r)
		}
		a.conclude()
		if count, said := a.Violations(); (count == 0) != (name == "nothing") {
			t.Errorf("for %s, it says %q", name, said)
		}
	}
}
