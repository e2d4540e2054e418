package gateway

import (
	"errors"
	"strings"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"

	"github.com/kestrel-odds/homeward/internal/server/gateway/convert"
)

func TestANullAmountReleasesNothing(t *testing.T) {
	const release = keyJSON + `, "betRequestId": "b", "cause": "RELEASE_CAUSE_LAPSED"`
	wantError(t, start(t, accept).post("BetService/ReleaseBet", `{`+release+`, "amount": null}`), "invalid_argument", "amount is null")

	const item = `{"kind": "RECORD_KIND_RELEASE", ` + release
	var batch pb.PlaceBetsRequest
	must(t, convert.JSONCodec{}.Unmarshal([]byte(`{"items": [`+item+`, "amount": 5}, `+item+`, "amount": null}]}`), &batch))
	for i, want := range []bool{false, true} {
		if why := convert.WhyInvalid(batch.Items[i], errors.New("it was read")); strings.Contains(why.Error(), "amount is null") != want {
			t.Errorf("item %d of a stream: %v", i, why)
		}
	}
}
