package gateway

import (
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

func TestEachChangeNamesItsAsker(t *testing.T) {
	askers := make(chan string, 1)
	h := start(t, func(r *schema.Request) *call.Answer {
		askers <- r.AskedBy
		return accept(r)
	})
	const change = `{"market": "north.a", "requestId": "s", "status": "MARKET_STATUS_SUSPENDED"}`
	for method, body := range map[string]string{
		"MarketService/CreateMarkets":     `{"markets": [{"id": "north.a", "selections": 2}]}`,
		"MarketService/SetMarketStatus":   change,
		"MarketService/SetMarketStatuses": `{"changes": [` + change + `]}`,
		"AccountService/Deposit":          `{"amount": 1, ` + entryKeyJSON + `}`,
		"AccountService/Withdraw":         `{"amount": 1, ` + entryKeyJSON + `}`,
		"AccountService/SetAccountStatus": `{"status": 2, ` + entryKeyJSON + `}`,
	} {
		if r := h.post(method, body); len(askers) == 0 {
			t.Fatalf("%s got %s", method, r.body)
		}
		if asker := <-askers; asker == "" || asker == token {
			t.Errorf("%s was asked by %q", method, asker)
		}
	}
}

func TestEachReadNamesItsBearerToo(t *testing.T) {
	bearers := make(chan uint64, 1)
	h := start(t, func(r *schema.Request) *call.Answer {
		bearers <- r.Bearer
		return &call.Answer{Reading: new(call.Reading)}
	})
	caller, _ := h.server.findToken("Bearer " + token)
	h.post("MarketService/ReadMarket", `{"market": "north.a"}`)
	if got := <-bearers; got != caller.ID() {
		t.Errorf("a read's bearer is %d, and not %d", got, caller.ID())
	}
	receiveReads(t, h.sendReads(&pb.ReadItem{Market: "north.a"}), 1)
	if got := <-bearers; got != caller.ID() {
		t.Errorf("on a stream it is %d, and not %d", got, caller.ID())
	}
}

func TestEachWriteNamesItsBearer(t *testing.T) {
	bearers := make(chan uint64, 1)
	h := start(t, func(r *schema.Request) *call.Answer {
		bearers <- r.Bearer
		return accept(r)
	})
	expect := func(want uint64) {
		t.Helper()
		h.post("MarketService/CreateMarkets", `{"markets": [{"id": "north.a", "selections": 2}]}`)
		if got := <-bearers; got != want {
			t.Errorf("a call's bearer is %d, and not %d", got, want)
		}
		must(t, h.openStream(t.Context()).Send(items(0, 1)))
		if got := <-bearers; got != want {
			t.Errorf("on a stream it is %d, and not %d", got, want)
		}
	}
	caller, _ := h.server.findToken("Bearer " + token)
	expect(caller.ID())
}
