package gateway

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/encoding/protojson"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

const (
	entryKeyJSON  = `"account":"north.Ana","requestId":"k"`
	payoutKeyJSON = `"market":"north.final",` + entryKeyJSON
	depositJSON   = `{` + entryKeyJSON + `,"amount":"30"}`
	payoutJSON    = `{` + payoutKeyJSON + `,"amount":"30"}`
	freezeJSON    = `{` + entryKeyJSON + `,"status":"ACCOUNT_STATUS_FROZEN"}`
)

// fundsWrites and fundsOthers have a valid request for every single call that can touch funds.
var (
	fundsWrites = map[string]string{
		"AccountService/Deposit":          depositJSON,
		"AccountService/Withdraw":         depositJSON,
		"AccountService/SetAccountStatus": freezeJSON,
		"AccountService/ResolveEntry":     `{` + entryKeyJSON + `}`,
		"AccountService/WriteBatch":       `{"writes":[{"deposit":` + depositJSON + `}]}`,
		"MarketService/PayOut":            `{` + keyJSON + `,"amount":"30"}`, // Even to a plain account.
		"MarketService/ResolvePayout":     `{` + keyJSON + `}`,
		"MarketService/CreateMarkets":     `{"markets":[{"id":"north.a","selections":2,"fundedOnly":true}]}`,
	}
	fundsOthers = map[string]string{
		"AccountService/GetEntry":    `{` + entryKeyJSON + `}`,
		"AccountService/ReadAccount": `{"account":"north.Ana"}`,
		"MarketService/GetPayout":    `{` + keyJSON + `}`,
		"BetService/PlaceBet":        `{` + payoutKeyJSON + `,` + betJSON + `}`,
		"BetService/ResolveBet":      `{` + payoutKeyJSON + `}`,
		"BetService/GetBet":          `{` + payoutKeyJSON + `}`,
	}
)

func startWithFunds(t *testing.T, decide func(*ledger.Request) *shard.Answer, adjust ...func(*limits)) *harness {
	h := start(t, decide, adjust...)
	h.putFundsInForce()
	return h
}

// exchangeOnStream sends one message on a new stream, and returns the first that comes back.
func exchangeOnStream[Req, Res any](h *harness, path string, request *Req) *Res {
	h.t.Helper()
	s, err := h.grpc.NewStream(authorized(h.t.Context()), &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, path)
	must(h.t, err)
	must(h.t, s.SendMsg(request))
	response := new(Res)
	must(h.t, s.RecvMsg(response))
	return response
}

func (h *harness) streamOneDeposit() *pb.WriteAnswer {
	deposit := &pb.Write_Deposit{Deposit: &pb.DepositRequest{Account: "north.Ana", RequestId: "k", Amount: 30}}
	request := &pb.WriteStreamRequest{Writes: []*pb.Write{{Request: deposit}}}
	return exchangeOnStream[pb.WriteStreamRequest, pb.WriteStreamResponse](h, homewardv1connect.AccountServiceWriteStreamProcedure, request).Answers[0]
}

func TestNothingOfFundsReachesTheNodeUntilEveryNodeCanReadIt(t *testing.T) {
	const cause = "funds are not in force"
	h := start(t, func(r *ledger.Request) *shard.Answer {
		t.Errorf("the node got %+v", r)
		return accept(r)
	})
	for _, calls := range []map[string]string{fundsWrites, fundsOthers} {
		for method, body := range calls {
			wantError(t, h.post(method, body), "unavailable", cause)
		}
	}
	wantError(t, h.manage("CreateToken", `{"token":{"name":"till","role":"funds"}}`), "unavailable", cause)
	if r, _ := h.Registry(); len(r.Tokens) > 0 {
		t.Errorf("the registry has %v", r.Tokens)
	}

	bets := items(0, 1)
	bets.Items[0].Account = "north.Ana"
	reads := &pb.ReadAccountsRequest{Items: []*pb.ReadAccountItem{{Account: "north.Ana"}}}
	for _, refusal := range []*pb.ItemError{
		h.streamOneDeposit().Error,
		exchangeOnStream[pb.PlaceBetsRequest, pb.PlaceBetsResponse](h, homewardv1connect.BetServicePlaceBetsProcedure, bets).Answers[0].Error,
		exchangeOnStream[pb.ReadAccountsRequest, pb.ReadAccountsResponse](h, homewardv1connect.AccountServiceReadAccountsProcedure, reads).Answers[0].Error,
	} {
		if refusal.GetCode() != pb.ErrorCode_ERROR_CODE_UNAVAILABLE || !strings.Contains(refusal.GetMessage(), cause) {
			t.Errorf("an item on a stream got %v", refusal)
		}
	}
}

func TestEveryWriteOfMoneyButABetNamesItsAsker(t *testing.T) {
	askers := make(chan string, 2) // A Get may ask twice.
	h := startWithFunds(t, func(r *ledger.Request) *shard.Answer {
		askers <- r.AskedBy
		return accept(r)
	})
	expect := func(method string, named bool) {
		t.Helper()
		if len(askers) == 0 {
			t.Fatalf("%s did not reach the node", method)
		}
		if asker := <-askers; strings.HasPrefix(asker, "init-") != named {
			t.Errorf("%s was asked by %q", method, asker)
		}
	}
	for method, body := range fundsWrites {
		h.post(method, body)
		expect(method, true)
	}
	for method, body := range fundsOthers {
		h.post(method, body)
		expect(method, false)
	}
	h.streamOneDeposit()
	expect("WriteStream", true)
}

func TestFundsHaveThePublishedNames(t *testing.T) {
	const (
		stamp   = `"position":"7","epoch":"3","decidedAt":"2027-01-15T08:00:00.000250Z"`
		entry   = `{"entry":{` + entryKeyJSON + `,` + stamp
		payout  = `{"record":{` + payoutKeyJSON + `,` + stamp + `,"payout":true`
		moved   = `,"outcome":"OUTCOME_ACCEPTED","amount":"30"`
		durable = `},"durableIn":["north","south"]}`
	)
	h := startWithFunds(t, func(r *ledger.Request) *shard.Answer {
		if r.Op != ledger.Read {
			return accept(r)
		}
		debit := ledger.Record{
			Key:      ledger.Key{Market: "north.final", Account: r.Account, RequestID: "k", Kind: ledger.Debit},
			Position: 7, Epoch: 3, DecidedAt: 1_800_000_000_000_250, Outcome: ledger.Accepted, Amount: 30, Balance: 70,
			Bet: ledger.Bet{Selection: 1, Side: ledger.Back, Price: 250, Stake: 30}, MarketVersion: 9,
		}
		view := ledger.View{Status: ledger.Frozen, Version: 2, Position: 8, Balance: 70, Held: 30, Records: []ledger.Record{debit}}
		return &shard.Answer{Reading: &shard.Reading{View: view, Epoch: 3, ServedBy: north1, Authoritative: true}}
	})
	wantJSON(t, h.post("AccountService/Deposit", depositJSON), entry+moved+`,"kind":"ENTRY_KIND_DEPOSIT"`+durable)
	wantJSON(t, h.post("AccountService/Withdraw", depositJSON), entry+moved+`,"kind":"ENTRY_KIND_WITHDRAWAL"`+durable)
	wantJSON(t, h.post("AccountService/ResolveEntry", `{`+entryKeyJSON+`}`), entry+`,"outcome":"OUTCOME_ABORTED","kind":"ENTRY_KIND_RESOLVE"`+durable)
	wantJSON(t, h.post("AccountService/SetAccountStatus", `{`+entryKeyJSON+`,"status":"ACCOUNT_STATUS_OPEN","accountVersion":2}`),
		entry+`,"outcome":"OUTCOME_ACCEPTED","kind":"ENTRY_KIND_STATUS_CHANGE","status":"ACCOUNT_STATUS_OPEN","version":"1","accountVersion":"2"`+durable)
	wantJSON(t, h.post("MarketService/PayOut", payoutJSON), payout+moved+durable)
	wantJSON(t, h.post("MarketService/ResolvePayout", `{`+payoutKeyJSON+`}`), payout+`,"outcome":"OUTCOME_ABORTED"`+durable)
	wantJSON(t, h.post("AccountService/ReadAccount", `{"account":"north.Ana","limit":1}`),
		`{"balance":"70","held":"30","status":"ACCOUNT_STATUS_FROZEN","version":"2","epoch":"3","position":"8","servedBy":"north-1","authoritative":true,`+
			`"entries":[{`+payoutKeyJSON+`,`+stamp+moved+`,"kind":"ENTRY_KIND_DEBIT","balance":"70",`+betJSON+`}]}`)
	wantJSON(t, h.post("MarketService/CreateMarkets", fundsWrites["MarketService/CreateMarkets"]),
		`{"markets":[{"id":"north.a","selections":2,"fundedOnly":true,"status":"MARKET_STATUS_OPEN","version":"1"}]}`)
}

func TestABadRequestAboutFundsSaysWhatIsWrong(t *testing.T) {
	h := startWithFunds(t, accept) // It fails the test if an invalid request gets through.
	for _, c := range []struct{ method, body, mention string }{
		{"AccountService/Deposit", `{` + entryKeyJSON + `}`, "amount 0 is not positive"},
		{"AccountService/Deposit", `{` + entryKeyJSON + `,"amount":"9223372036854775807"}`, "overflow"},
		{"AccountService/Deposit", `{` + entryKeyJSON + `,"amount":"9223372036854775808"}`, "amount"},
		{"AccountService/Deposit", `{"account":"ana","requestId":"k","amount":1}`, "north.NAME or south.NAME"},
		{"AccountService/Deposit", `{"account":"north.ana","amount":1}`, "requestId"},
		{"AccountService/Withdraw", `{` + entryKeyJSON + `,"amount":-5}`, "amount -5 is not positive"},
		{"AccountService/SetAccountStatus", `{` + entryKeyJSON + `}`, "ACCOUNT_STATUS_FROZEN"},
		{"AccountService/SetAccountStatus", `{` + entryKeyJSON + `,"status":258}`, "ACCOUNT_STATUS_FROZEN"},
		{"AccountService/SetAccountStatus", `{` + entryKeyJSON + `,"status":"ACCOUNT_STATUS_OPEN"}`, "accountVersion"},
		{"AccountService/ReadAccount", `{"account":"north.a.b"}`, "north.NAME or south.NAME"},
		{"AccountService/ReadAccount", `{"account":"north.ana","limit":1001}`, "at most 1000"},
		{"AccountService/WriteBatch", `{}`, "from 1 to 10000"},
		{"MarketService/PayOut", `{` + payoutKeyJSON + `,"amount":-1}`, "not positive"},
		{"MarketService/PayOut", depositJSON, "market"},
		{"BetService/PlaceBet", `{"market":"north.a","account":"west.ana","requestId":"k",` + betJSON + `}`, "north.NAME or south.NAME"},
	} {
		wantError(t, h.post(c.method, c.body), "invalid_argument", c.mention)
	}
}

func (h *harness) writeBatch(writes ...string) []*pb.WriteAnswer {
	h.t.Helper()
	r := h.post("AccountService/WriteBatch", `{"writes":[`+strings.Join(writes, ",")+`]}`)
	var response pb.WriteBatchResponse
	if err := protojson.Unmarshal([]byte(r.body), &response); err != nil || len(response.Answers) != len(writes) {
		h.t.Fatalf("%d writes got %s %.300s", len(writes), r.Status, r.body)
	}
	return response.Answers
}

func TestEachWriteOfABatchFailsAloneAndIsAnsweredInOrder(t *testing.T) {
	h := startWithFunds(t, func(r *ledger.Request) *shard.Answer {
		switch r.Op {
		case ledger.Withdraw:
			return &shard.Answer{Code: shard.Unavailable}
		case ledger.SetStatus:
			return &shard.Answer{Code: shard.Conflict}
		}
		return accept(r)
	})
	var got []string
	for _, a := range h.writeBatch(
		`{"tag":5}`, `{"deposit":`+depositJSON+`,"tag":6}`, `{"deposit":{`+entryKeyJSON+`}}`, `{"withdraw":`+depositJSON+`}`,
		`{"setAccountStatus":`+freezeJSON+`}`, `{"payOut":`+payoutJSON+`}`, `{"resolvePayout":{`+payoutKeyJSON+`}}`, `{"resolveEntry":{`+entryKeyJSON+`}}`,
	) {
		switch {
		case a.Error != nil:
			got = append(got, fmt.Sprint(a.Tag, " ", a.Error.Code, " ", a.Error.RequestId))
		case a.Entry != nil:
			got = append(got, fmt.Sprint(a.Tag, " ", a.Entry.Kind))
		default:
			got = append(got, fmt.Sprint(a.Tag, " payout ", a.Record.Outcome))
		}
	}
	const want = "5 ERROR_CODE_INVALID_ARGUMENT , 6 ENTRY_KIND_DEPOSIT, 0 ERROR_CODE_INVALID_ARGUMENT k, 0 ERROR_CODE_UNAVAILABLE k, " +
		"0 ERROR_CODE_ALREADY_EXISTS k, 0 payout OUTCOME_ACCEPTED, 0 payout OUTCOME_ABORTED, 0 ENTRY_KIND_RESOLVE"
	if got := strings.Join(got, ", "); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestTheLongestBatchOfTheLongestWritesFits(t *testing.T) {
	h := startWithFunds(t, accept)
	name := "north." + strings.Repeat("n", ledger.MaxNameLength)
	writes := make([]string, maxBatch)
	for i := range writes {
		writes[i] = fmt.Sprintf(`{"payOut":{"market":%q,"account":%q,"requestId":"%064d","amount":"9223372036854775807"},"tag":"%d"}`, name, name, i, i)
	}
	if last := h.writeBatch(writes...)[maxBatch-1]; last.Tag != maxBatch-1 || last.Record == nil {
		t.Errorf("the last answer is %v", last)
	}
}

func TestATokensPayoutsCannotKeepItsBetsAndFreezesOut(t *testing.T) {
	const room = 10
	h := startWithFunds(t, func(r *ledger.Request) *shard.Answer {
		if r.Op == ledger.PayOut {
			return nil
		}
		return accept(r)
	}, roomForBets(room))
	payouts := new(pb.WriteStreamRequest)
	for i := range 2 * room {
		payout := &pb.PayOutRequest{Market: "north.final", Account: "ana", RequestId: fmt.Sprint(i), Amount: 1}
		payouts.Writes = append(payouts.Writes, &pb.Write{Request: &pb.Write_PayOut{PayOut: payout}})
	}
	refused := exchangeOnStream[pb.WriteStreamRequest, pb.WriteStreamResponse](h, homewardv1connect.AccountServiceWriteStreamProcedure, payouts).Answers[0]
	if refused.Error.GetCode() != pb.ErrorCode_ERROR_CODE_RESOURCE_EXHAUSTED {
		t.Fatalf("a payout beyond the token's share got %v", refused)
	}
	for method, body := range map[string]string{"BetService/PlaceBet": placeJSON, "AccountService/SetAccountStatus": freezeJSON} {
		if r := h.post(method, body); r.StatusCode != http.StatusOK {
			t.Errorf("%s got %s", method, r.body)
		}
	}
}
