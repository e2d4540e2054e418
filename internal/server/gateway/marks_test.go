package gateway

import (
	"net/http"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/registry"
)

func TestTheMarkedMarketsTakeOnlyMarksAndOnlyOnceEveryNodeCan(t *testing.T) {
	h := start(t, accept)
	expect := func(status int, method, body string) {
		t.Helper()
		if r := h.post(method, body); r.StatusCode != status {
			t.Errorf("%s got %s", method, r.body)
		}
	}
	const mark = `{"market": "south.$marks", "requestId": "s", "status": "MARKET_STATUS_SUSPENDED"}`
	must(t, h.Amend(t.Context(), registry.Change{Kind: registry.ProtocolRaised, Protocol: protocol.BatchedChanges})) // Builds that end there know no marks.
	expect(http.StatusBadRequest, "MarketService/SetMarketStatus", mark)
	expect(http.StatusBadRequest, "MarketService/ReadMarket", `{"market": "south.$marks"}`)
	must(t, h.Amend(t.Context(), registry.Change{Kind: registry.ProtocolRaised, Protocol: protocol.Marks}))
	expect(http.StatusOK, "MarketService/SetMarketStatus", mark)
	expect(http.StatusBadRequest, "MarketService/CreateMarkets", `{"markets": [{"id": "south.$marks", "selections": 2}]}`)
	expect(http.StatusBadRequest, "BetService/ResolveBet", `{"market": "south.$marks", "account": "eve", "requestId": "r"}`)
	expect(http.StatusBadRequest, "MarketService/ReadMarket", `{"market": "north.$notes"}`)
}

// A peer that is sent a request which it cannot read drops the rest of the packet, with other tokens' bets and the log's entries.
func TestAMarkWithAHugeVersionSendsNoPeerAnInvalidRequest(t *testing.T) {
	h := start(t, accept) // Its backend fails the test if it gets one.
	must(t, h.Amend(t.Context(), registry.Change{Kind: registry.ProtocolRaised, Protocol: protocol.Marks}))
	const mark = `{"market": "south.$marks", "requestId": "s", "status": 2, "marketVersion": "9223372036854775808"}`
	wantError(t, h.post("MarketService/SetMarketStatus", mark), "invalid_argument", "marketVersion")
	wantError(t, h.post("MarketService/SetMarketStatuses", `{"changes": [`+mark+`]}`), "invalid_argument", "marketVersion")
}

func TestTheFeedShowsNoMarks(t *testing.T) {
	var page recordPage
	for _, market := range []string{"north.$marks", "south.$marks"} {
		page.add(&ledger.Record{Key: ledger.Key{Market: market, RequestID: "s"}})
	}
	if len(page.records) > 0 {
		t.Errorf("it has %v", page.records)
	}
}
