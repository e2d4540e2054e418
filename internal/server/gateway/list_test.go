package gateway

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

// A replica that is behind would hide an open market from the command that suspends them all.
func TestAListAsksOnlyOwners(t *testing.T) {
	h := start(t, func(r *ledger.Request) *shard.Answer {
		if r.Local {
			t.Errorf("any replica may answer %+v", r)
		}
		return accept(r)
	})
	if r := h.post("MarketService/ListMarkets", "{}"); r.StatusCode != http.StatusOK {
		t.Errorf("got %s", r.body)
	}
}

func TestAMergedListEndsWhereAnyShardMayHaveMore(t *testing.T) {
	markets, end := mergeLists([][]ledger.Listed{
		{{ID: "north.b"}, {ID: "north.y"}},
		{{ID: "north.a"}, {ID: "north.c"}},
		{{ID: "north.x"}},
	}, 2)
	if end != "north.c" || len(markets) != 3 {
		t.Errorf("it has %d markets, and ends at %q", len(markets), end)
	}
}

func TestAListOfMarketsWithManyRemovedSelectionsFitsStockClients(t *testing.T) {
	wantAPageThatFits(t, mostRemoved(), "")
}

func TestAListOfMarketsWithManySuspensionsFitsStockClients(t *testing.T) {
	wantAPageThatFits(t, ledger.Rules{}, longestStops())
}

func longestStops() ledger.Stops {
	long := strings.Repeat("x", ledger.MaxIDLength)
	return ledger.StopsOf(slices.Repeat([]ledger.Stop{{Version: 1 << 60, Status: ledger.Suspended, RequestID: long, AskedBy: long, Since: 1 << 51}}, ledger.MaxStops))
}

func wantAPageThatFits(t *testing.T, rules ledger.Rules, stops ledger.Stops) {
	t.Helper()
	var markets []*ledger.Listed
	for i := range maxBatch {
		markets = append(markets, &ledger.Listed{ID: fmt.Sprintf("north.m%04d", i), Rules: rules, Stops: stops})
	}
	l := &listing{limit: maxBatch}
	l.add(markets, "")
	if last := l.page.Markets[len(l.page.Markets)-1]; l.page.SizeVT() > 4<<20 || l.page.NextAfter != last.Id {
		t.Errorf("the page has %d bytes, ends at %s, and goes on after %q", l.page.SizeVT(), last.Id, l.page.NextAfter)
	}
}
