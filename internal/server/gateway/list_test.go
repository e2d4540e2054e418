package gateway

import (
	"fmt"
	"net/http"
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
	var markets []*ledger.Listed
	for rules := mostRemoved(); len(markets) < 4096; {
		m := &ledger.Listed{ID: fmt.Sprintf("north.m%04d", len(markets))}
		m.Rules = rules
		markets = append(markets, m)
	}
	l := &listing{limit: maxBatch}
	l.add(markets, "")
	if last := l.page.Markets[len(l.page.Markets)-1]; l.page.SizeVT() > 4<<20 || l.page.NextAfter != last.Id {
		t.Errorf("the page has %d bytes, ends at %s, and goes on after %q", l.page.SizeVT(), last.Id, l.page.NextAfter)
	}
}
