package load

import (
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/internal/lab/history"
)

func TestABigDayKeepsTheOpeningsOfItsBettorsAndFewOthers(t *testing.T) {
	const accounts = 100_000
	d, err := NewBigDay(Workload{Duration: 8 * time.Second, HotHome: "south", Seed: 7, Funded: true, Accounts: accounts * 1000}, 0.001)
	if err != nil {
		t.Fatal(err)
	}
	writes := map[string]int{}
	for _, step := range d.groundwork() {
		for r := range step.rows(0, 1) {
			writes[r.Account]++
		}
	}
	bettors := map[string]bool{}
	eachRow(t, d, func(_ lane, r row) {
		if r.op != history.Place {
			return
		}
		if bettors[r.Account] = true; writes[r.Account] != 2 {
			t.Fatalf("%s bets after %d writes, want a deposit and a limit", r.Account, writes[r.Account])
		}
	})
	if others := len(writes) - len(bettors); len(bettors) == 0 || others < 1 || others > 1+accounts/auditedEvery {
		t.Errorf("it keeps the openings of %d bettors, and of %d others", len(bettors), others)
	}
}
