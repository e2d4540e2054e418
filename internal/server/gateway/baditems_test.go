package gateway

import (
	"strings"
	"testing"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/server/gateway/convert"
)

func TestAJSONItemThatDoesNotFitItsTypeFailsAlone(t *testing.T) {
	const key, bet = `"market":"north.m","account":"ana","requestId":"r"`, `"bet":{"selection":1,"side":1,"price":200,"stake":1}`
	for _, bad := range []string{
		`"bet":{"selection":1,"side":"BACK","price":200,"stake":1}`, `"bet":{"price":2.5}`, `"resolve":true,"x":1`, bet + `,"notAftre":"2030-01-01T00:00:00Z"`,
	} {
		var batch pb.PlaceBetsRequest
		must(t, convert.JSONCodec{}.Unmarshal([]byte(`{"items":[{`+bad+`,"tag":7,`+key+`},{`+key+`,`+bet+`},3]}`), &batch))
		var calls [3]call.Call
		var errs [3]error
		for i := range calls {
			errs[i] = betBatches{}.decode(&calls[i], &batch, i)
		}
		if errs[0] == nil || !strings.Contains(errs[0].Error(), "does not fit") || calls[0].Tag != 7 || calls[0].Request.Key != calls[1].Request.Key {
			t.Errorf("%s: got %v, for %+v", bad, errs[0], calls[0])
		}
		if errs[1] != nil || errs[2] == nil {
			t.Errorf("%s: the others got %v", bad, errs[1:])
		}
	}
}

func TestJSONThatIsNoBatchStillEndsItsStream(t *testing.T) {
	for _, text := range []string{`{"items":[{"x":1}],"y":1}`, `{"items":[{"x":1}]} 1`, `{"items":[{"x":1}`, `[]`, `{"items":[` + strings.Repeat("1,", convert.MaxBatch) + `1]}`} {
		if (convert.JSONCodec{}).Unmarshal([]byte(text), new(pb.PlaceBetsRequest)) == nil {
			t.Errorf("%.40s was read", text)
		}
	}
}

func TestABadItemFailsAloneInABatchThatAsksForCredits(t *testing.T) {
	const items = `"items":[{"tag":1,"bet":7},{"tag":2}]`
	for _, text := range []string{`{"wantsCredits":true,` + items + `}`, `{` + items + `,"wants_credits":true}`} {
		var batch pb.PlaceBetsRequest
		if !convert.ReadItemByItem([]byte(text), &batch) || len(batch.Items) != 2 || !batch.WantsCredits {
			t.Errorf("%s was read as %v", text, &batch)
		}
	}
}
