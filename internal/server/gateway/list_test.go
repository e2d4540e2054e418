package gateway

import (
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
