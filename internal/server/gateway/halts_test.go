package gateway

import (
	"slices"
	"sync"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/ledger/ledgertest"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/core/shardlog"
	"github.com/kestrel-odds/homeward/internal/server/feed"
)

func TestNoClientCanNameAMarketOfTheClustersOwn(t *testing.T) {
	h := start(t, accept)
	for _, market := range []string{"south.$marks", schema.NotesMarket, schema.HaltsMarket(topology.Shard(topology.North, 0))} {
		for method, body := range map[string]string{
			"MarketService/SetMarketStatus": `{"market": "` + market + `", "requestId": "s", "status": 2, "marketVersion": "9223372036854775808"}`,
			"MarketService/ReadMarket":      `{"market": "` + market + `"}`,
			"MarketService/CreateMarkets":   `{"markets": [{"id": "` + market + `", "selections": 2}]}`,
			"BetService/ResolveBet":         `{"market": "` + market + `", "account": "eve", "requestId": "r"}`,
		} {
			wantError(t, h.post(method, body), "invalid_argument", "market")
		}
	}
}

func TestAHaltOrAResumeSucceedsOnlyIfEveryShardHasIt(t *testing.T) {
	stopped := schema.HaltsMarket(topology.Shard(topology.South, 0))
	h := start(t, func(r *schema.Request) *call.Answer {
		a := accept(r)
		if r.RequestID == "slow" && r.Market == stopped {
			a.Code = call.Unavailable
		} else if r.RequestID == "unknown" {
			a.Record = ledgertest.Pack(schema.Record{Key: r.Key, Outcome: schema.Aborted})
		}
		return a
	})
	for _, method := range []string{"MarketService/Halt", "MarketService/Resume"} {
		wantError(t, h.post(method, `{"halt": "slow"}`), "unavailable", "south/0")
		wantError(t, h.post(method, `{}`), "invalid_argument", "id")
	}
	wantJSON(t, h.post("MarketService/Halt", `{"halt": "h"}`), `{}`)
	wantJSON(t, h.post("MarketService/Halt", `{"halt": "slow", "allowPartial": true}`), `{"undecided": ["south/0"]}`)
	wantError(t, h.post("MarketService/Resume", `{"halt": "unknown"}`), "not_found", "unknown")
}

func TestTheFeedShowsEachHaltInItsPlaceAndNoMark(t *testing.T) {
	id := topology.Shard(topology.North, 3)
	l, err := ledger.Load(ledgertest.NewMemIndex(), nil)
	must(t, err)
	draft := l.BeginDraft(2)
	resolve := func(request string) schema.Request {
		return schema.Request{Op: schema.Resolve, Key: schema.Key{Market: "north.a", Account: "ana", RequestID: request}}
	}
	for _, req := range []schema.Request{
		resolve("1"), schema.HaltRequest(schema.Halt, id, "h"), schema.HaltRequest(schema.AbortHalt, id, "never"),
		{Op: schema.SetStatus, Key: schema.Key{Market: "north.$marks", RequestID: "s"}, Status: schema.Suspended},
		resolve("2"), schema.HaltRequest(schema.Resume, id, "h"),
	} {
		draft.Decide(&req, 1)
	}
	page := newRecordPage(feed.Filter{}, new(pb.ReadFeedRequest), 24)
	_, err = page.fill([]feed.Entry{{Slot: id.Number(), Entry: shardlog.Link(shardlog.Root, 1, draft.Seal(nil))}})
	must(t, err)
	if len(page.records) != 2 || !slices.Equal(page.shards, []string{"north/3", "north/3"}) || len(page.halts) != 2 {
		t.Fatalf("it has %v of the shards %v, and %v", page.records, page.shards, page.halts)
	}
	for i, h := range page.halts {
		if h.Halt != "h" || h.Shard != "north/3" || h.Resume != (i == 1) || int(h.AfterRecords) != i+1 {
			t.Errorf("halt %d is %v", i, h)
		}
	}
}

func TestAHaltThatHasBeenEndedNeitherSucceedsNorHaltsAShard(t *testing.T) {
	first := schema.HaltsMarket(topology.Shard(topology.North, 0))
	h := start(t, func(r *schema.Request) *call.Answer {
		seeksEnd := r.Op == schema.Get && r.Tagged == schema.KindResume
		switch id := r.RequestID; {
		case id == "known" && r.Op == schema.Halt:
			t.Error("a halt was sent, although one shard had its end")
		case id == "known" && seeksEnd && r.Market == first, id == "lagging" && seeksEnd && !r.Local:
			return &call.Answer{Record: ledgertest.Pack(schema.Record{Key: r.Key, Outcome: schema.Accepted})}
		case id == "cut-off" && seeksEnd && !r.Local:
			return &call.Answer{Code: call.Unavailable}
		case id == "racing" && r.Op == schema.Halt && r.Market == first:
			return &call.Answer{Code: call.Conflict}
		}
		return accept(r)
	})
	for id, code := range map[string]string{"known": "already_exists", "lagging": "unavailable", "cut-off": "unavailable", "racing": "unavailable"} {
		wantError(t, h.post("MarketService/Halt", `{"halt": "`+id+`"}`), code, "")
	}
	wantJSON(t, h.post("MarketService/Halt", `{"halt": "new"}`), `{}`)
}

func TestAHaltOrAResumeThatHasBegunIsNeverDenied(t *testing.T) {
	for _, method := range []string{"MarketService/Halt", "MarketService/Resume"} {
		var h *harness
		var once sync.Once
		h = start(t, func(r *schema.Request) *call.Answer {
			if r.Op.Writes() {
				once.Do(func() { h.revokeToken(initName) })
			}
			return accept(r)
		})
		h.createToken("heir", roleAdmin)
		wantError(t, h.post(method, `{"halt": "h"}`), "unavailable", "revoked")
	}
}
