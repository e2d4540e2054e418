package gateway

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/base/protocol"
	"github.com/kestrel-odds/homeward/internal/codec"
	"github.com/kestrel-odds/homeward/internal/core/generation"
)

// raiseProtocol puts the newest protocol in force.
func (h *harness) raiseProtocol() {
	r, _ := h.Registry()
	raised := *r
	raised.Protocol = protocol.Newest
	h.Begin(&generation.Plan{Registry: &raised})
}

func TestANewRoleWaitsForItsProtocol(t *testing.T) {
	h := start(t, accept)
	wantError(t, h.manage("CreateToken", `{"token":{"name":"matcher","role":"settling"}}`), "failed_precondition", "upgrade every node")
	h.raiseProtocol()
	h.createToken("matcher", roleSettling)
}

func TestMoveFundsKeepsDutiesApart(t *testing.T) {
	const onMarket = `"market":"north.final",`
	rolesFor := map[string]string{
		onMarket + `"kind":"RECORD_KIND_PAYOUT","amount":1`:                    "settling funds",
		onMarket + `"kind":"RECORD_KIND_PAYOUT"`:                               "settling funds", // It is invalid too.
		onMarket + `"kind":"RECORD_KIND_REVERSAL","payoutRequestId":"p"`:       "settling",
		onMarket + `"kind":"RECORD_KIND_REVERSAL","resolve":true`:              "settling",
		onMarket + `"kind":"RECORD_KIND_PAYOUT","resolve":true`:                "settling funds",
		onMarket + `"kind":"RECORD_KIND_RELEASE","betRequestId":"b","cause":1`: "settling funds",
		onMarket + `"kind":"RECORD_KIND_RELEASE","resolve":true`:               "settling funds",

		`"entryKind":"ENTRY_KIND_DEPOSIT","amount":1`:                          "cashier funds",
		`"entryKind":"ENTRY_KIND_WITHDRAWAL","amount":1`:                       "cashier funds",
		`"entryKind":"ENTRY_KIND_STATUS_CHANGE","status":1,"accountVersion":2`: "compliance funds",
		`"entryKind":"ENTRY_KIND_LIMIT_CHANGE","limitKind":1,"limitPeriod":1`:  "compliance",
		`"kind":"RECORD_KIND_ENTRY","resolve":true`:                            "cashier compliance funds",

		`"market":"north.files-of-deposits","kind":"RECORD_KIND_PAYOUT","resolve":true`:         "cashier funds",
		`"market":"north.files-of-deposits-3f-turn","kind":"RECORD_KIND_PAYOUT","resolve":true`: "cashier funds",
		`"market":"south.files-of-deposits-3f-0","kind":"RECORD_KIND_PAYOUT","resolve":true`:    "cashier funds",
		`"market":"north.files-of-deposits","kind":"RECORD_KIND_PAYOUT","amount":1`:             "settling funds",
	}
	h := start(t, accept)
	h.raiseProtocol()
	for _, r := range []role{roleSettling, roleCashier, roleCompliance, roleFunds} {
		ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+h.createToken(string(r), r))
		s, err := h.grpc.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, homewardv1connect.MarketServiceMoveFundsProcedure)
		must(t, err)
		for fields, roles := range rolesFor {
			var answers pb.PlaceBetsResponse
			item := new(pb.Item)
			must(t, codec.ReadJSON([]byte(`{`+entryKeyJSON+`,`+fields+`}`), item))
			must(t, s.SendMsg(&pb.PlaceBetsRequest{Items: []*pb.Item{item}}))
			must(t, s.RecvMsg(&answers))
			denied := answers.Answers[0].Error.GetCode() == pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED
			if denied == slices.Contains(strings.Fields(roles), string(r)) {
				t.Errorf("%s, with the role %s: got %v", fields, r, answers.Answers[0])
			}
		}
		must(t, s.CloseSend())
	}
}

func TestNoSettlerCanMarkTheTurnsOfDeposits(t *testing.T) {
	h := start(t, accept)
	h.raiseProtocol()
	const key = `{"market":"north.files-of-deposits-3f-turn","account":"homeward","requestId":"done:f:r:0"`
	wantError(t, h.post("MarketService/ResolvePayout", key+`}`), "invalid_argument", "files of deposits")
	wantError(t, h.post("MarketService/PayOut", key+`,"amount":"1"}`), "invalid_argument", "files of deposits")
	wantError(t, h.post("MarketService/ReversePayout", key+`,"payoutRequestId":"done:f:r:0"}`), "invalid_argument", "files of deposits")
}
