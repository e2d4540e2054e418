package gateway

import (
	"strings"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/codec"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/server/gateway/convert"
)

// Otherwise a token with the role bets could move money, or abort a payout's key.
func TestEachStreamTakesOnlyItsKindsAndTheirFields(t *testing.T) {
	const onPlaceBets, onMoveFunds = false, true
	for _, c := range []struct {
		funds   bool
		fields  string
		refusal string
	}{
		{onPlaceBets, `"kind":"RECORD_KIND_CANCEL","betRequestId":"b"`, ""},
		{onPlaceBets, `"kind":"RECORD_KIND_CANCEL","resolve":true`, ""},
		{onMoveFunds, `"kind":"RECORD_KIND_RELEASE","betRequestId":"b","cause":1`, ""},
		{onMoveFunds, `"kind":"RECORD_KIND_PAYOUT","amount":1`, ""},
		{onMoveFunds, `"kind":"RECORD_KIND_PAYOUT","resolve":true`, ""},
		{onMoveFunds, `"kind":"RECORD_KIND_REVERSAL","payoutRequestId":"p"`, ""},
		{onMoveFunds, `"kind":"RECORD_KIND_REVERSAL","payoutRequestId":"p","amount":1`, "has an amount"},
		{onMoveFunds, `"kind":"RECORD_KIND_PAYOUT","payoutRequestId":"p","amount":1`, "only a reversal"},
		{onPlaceBets, `"kind":"RECORD_KIND_REVERSAL","resolve":true`, "on MoveFunds"},
		{onPlaceBets, `"kind":"RECORD_KIND_PAYOUT","amount":1`, "on MoveFunds"},
		{onPlaceBets, `"kind":"RECORD_KIND_RELEASE","resolve":true`, "on MoveFunds"},
		{onPlaceBets, `"kind":"RECORD_KIND_CHANGE","resolve":true`, "kind is"},
		{onMoveFunds, betJSON, "on PlaceBets"},
		{onMoveFunds, `"resolve":true`, "on PlaceBets"},
		{onPlaceBets, `"kind":"RECORD_KIND_CANCEL","betRequestId":"b","amount":1`, "has an amount"},
		{onPlaceBets, betJSON + `,"betRequestId":"b"`, "has betRequestId"},
		{onMoveFunds, `"kind":"RECORD_KIND_PAYOUT","amount":1,"marketVersion":2`, "only a bet"},
		{onMoveFunds, `"kind":"RECORD_KIND_PAYOUT","amount":1,"resolve":true`, "only a key"},
	} {
		var item pb.Item
		must(t, codec.ReadJSON([]byte(`{`+keyJSON+`,`+c.fields+`}`), &item))
		err := convert.DecodeItem(new(schema.Request), &item, c.funds)
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) {
			t.Errorf("%s, on MoveFunds %v: got %v, want %q", c.fields, c.funds, err, c.refusal)
		}
	}
}

func TestAPageWithAReleaseNeedsAllKinds(t *testing.T) {
	h := start(t, func(r *schema.Request) *call.Answer {
		release := schema.Record{Key: schema.Key{Market: r.Market, Account: "ana", RequestID: "r", Tagged: schema.KindRelease}, Position: 3}
		return &call.Answer{Reading: &call.Reading{View: schema.View{Records: []schema.Record{release}}}}
	})
	wantError(t, h.post("MarketService/ReadMarket", `{"market":"north.final","limit":1}`), "failed_precondition", "position 3")
	if r := h.post("MarketService/ReadMarket", `{"market":"north.final","limit":1,"allKinds":true}`); r.StatusCode != 200 {
		t.Errorf("with allKinds: got %v", r.Status)
	}
}
