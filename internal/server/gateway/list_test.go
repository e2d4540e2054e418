package gateway

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/server/gateway/convert"
)

// A replica that is behind would hide an open market from the command that suspends them all.
func TestAListAsksOnlyOwners(t *testing.T) {
	h := start(t, func(r *schema.Request) *call.Answer {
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
	markets, end := mergeLists([][]schema.Listed{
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
	wantAPageThatFits(t, schema.Rules{}, longestStops())
}

func longestStops() schema.Stops {
	long := strings.Repeat("x", schema.MaxIDLength)
	return schema.StopsOf(slices.Repeat([]schema.Stop{{Version: 1 << 60, Status: schema.Suspended, RequestID: long, AskedBy: long, Since: 1 << 51}}, schema.MaxStops))
}

func wantAPageThatFits(t *testing.T, rules schema.Rules, stops schema.Stops) {
	t.Helper()
	var markets []*schema.Listed
	for i := range convert.MaxBatch {
		markets = append(markets, &schema.Listed{ID: fmt.Sprintf("north.m%04d", i), Rules: rules, Stops: stops})
	}
	l := &listing{limit: convert.MaxBatch}
	l.add(markets, "")
	if last := l.page.Markets[len(l.page.Markets)-1]; l.page.SizeVT() > 4<<20 || l.page.NextAfter != last.Id {
		t.Errorf("the page has %d bytes, ends at %s, and goes on after %q", l.page.SizeVT(), last.Id, l.page.NextAfter)
	}
}

func TestNoShardIsAskedForMoreMarketsThanFitOneAnswer(t *testing.T) {
	h := start(t, func(r *schema.Request) *call.Answer {
		if r.Limit > schema.SafeList {
			t.Errorf("a shard is asked for %d markets", r.Limit)
		}
		return accept(r)
	})
	if r := h.post("MarketService/ListMarkets", `{"limit": 10000}`); r.StatusCode != http.StatusOK {
		t.Errorf("got %s", r.body)
	}
}
