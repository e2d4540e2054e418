package gateway

import (
	"bytes"
	"compress/gzip"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"reflect"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/genproto/googleapis/rpc/errdetails"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/server/gateway/convert"
)

const (
	keyJSON   = `"market":"north.final","account":"ana","requestId":"b7"`
	betJSON   = `"bet":{"selection":1,"side":"SIDE_BACK","price":250,"stake":"30"}`
	placeJSON = `{` + keyJSON + `,` + betJSON + `}`
	commonOut = `"market":"north.final","position":"7","epoch":"3","decidedAt":"2027-01-15T08:00:00.000250Z"`
	placedOut = `{"record":{` + commonOut + `,"account":"ana","requestId":"b7","outcome":"OUTCOME_ACCEPTED",` + betJSON + `,"liability":"30","kind":"RECORD_KIND_BET"},"durableIn":["north","south"]}`
)

func wantJSON(t *testing.T, r response, want string) {
	t.Helper()
	var got, wanted any
	must(t, json.Unmarshal([]byte(want), &wanted))
	if err := json.Unmarshal([]byte(r.body), &got); err != nil || !reflect.DeepEqual(got, wanted) {
		t.Errorf("got %s %s\nwant %s", r.Status, r.body, want)
	}
}

func wantError(t *testing.T, r response, code, mention string) {
	t.Helper()
	var got struct{ Code, Message string }
	if err := json.Unmarshal([]byte(r.body), &got); err != nil || got.Code != code || !strings.Contains(got.Message, mention) {
		t.Errorf("got %s %s, want %s that mentions %q", r.Status, r.body, code, mention)
	}
}

func gzipped(s string) string {
	var b bytes.Buffer
	w := gzip.NewWriter(&b)
	w.Write([]byte(s))
	w.Close()
	return b.String()
}

func TestJSONHasThePublishedNames(t *testing.T) {
	h := start(t, accept)
	wantJSON(t, h.post("BetService/PlaceBet", placeJSON), placedOut)
	wantJSON(t, h.post("BetService/ResolveBet", `{`+keyJSON+`}`),
		`{"record":{`+commonOut+`,"account":"ana","requestId":"b7","outcome":"OUTCOME_ABORTED","kind":"RECORD_KIND_BET"},"durableIn":["north","south"]}`)
	wantJSON(t, h.post("MarketService/SetMarketStatus", `{"market":"north.final","requestId":"s1","status":"MARKET_STATUS_SUSPENDED"}`),
		`{"record":{`+commonOut+`,"requestId":"s1","outcome":"OUTCOME_ACCEPTED","status":"MARKET_STATUS_SUSPENDED","version":"1","kind":"RECORD_KIND_CHANGE"},"durableIn":["north","south"]}`)
	wantJSON(t, h.post("MarketService/CreateMarkets", `{"markets":[{"id":"north.a","selections":2,"minStake":1,"maxStake":5,"maxLiability":9},{"id":"south.b","selections":3}]}`),
		`{"markets":[{"id":"north.a","selections":2,"minStake":"1","maxStake":"5","maxLiability":"9","status":"MARKET_STATUS_OPEN","version":"1"},
		{"id":"south.b","selections":3,"status":"MARKET_STATUS_OPEN","version":"1"}]}`)
	wantError(t, h.post("MarketService/ReadMarket", `{"market":"north.none"}`), "not_found", "")
}

func TestJSONOverHTTP2AndCompressed(t *testing.T) {
	h := start(t, accept)
	var h2c http.Protocols
	h2c.SetUnencryptedHTTP2(true)
	r := h.do(&http.Client{Transport: &http.Transport{Protocols: &h2c}}, "POST", homewardv1connect.BetServicePlaceBetProcedure, gzipped(placeJSON),
		"Authorization", "bearer "+token, "Content-Encoding", "gzip", "Content-Type", "application/json; charset=utf-8")
	wantJSON(t, r, placedOut)
	if r.ProtoMajor != 2 || r.Uncompressed {
		t.Errorf("the answer came over %s, compressed: %v", r.Proto, r.Uncompressed)
	}
}

func TestAProxysPatienceReachesTheLine(t *testing.T) {
	h := start(t, hold)
	var h2c http.Protocols
	h2c.SetUnencryptedHTTP2(true)
	for _, client := range []*http.Client{http.DefaultClient, {Transport: &http.Transport{Protocols: &h2c}}} {
		for header, want := range map[string]time.Duration{"1000": time.Second, "soon": 0} {
			answered := make(chan response)
			go func() {
				answered <- h.do(client, "POST", homewardv1connect.BetServicePlaceBetProcedure, placeJSON, "Authorization", "Bearer "+token, "Homeward-Patience-Ms", header)
			}()
			c := h.takeHeld(1)[0]
			c.Caller.Answer(c.Tag, accept(&c.Request))
			if wantJSON(t, <-answered, placedOut); c.Patience != want {
				t.Errorf("%q became %v", header, c.Patience)
			}
		}
	}
}

func TestRequestsReachTheBackendWhole(t *testing.T) {
	seen := make(chan schema.Request, 1)
	h := start(t, func(r *schema.Request) *call.Answer { seen <- *r; return accept(r) })
	key := schema.Key{Market: "north.final", Account: "ana", RequestID: "b7"}
	bet := schema.Bet{Selection: 1, Side: schema.Back, Price: 250, Stake: 30}
	market := schema.Key{Market: "north.final"}
	tagged := func(kind schema.Kind) schema.Key { k := key; k.Tagged = kind; return k }
	for _, c := range []struct {
		method, body string
		want         schema.Request
	}{
		{"BetService/PlaceBet", keyJSON + `,` + betJSON + `,"marketVersion":4,"notAfter":"1970-01-01T00:00:02.5Z"`,
			schema.Request{Op: schema.Place, Key: key, Bet: bet, MarketVersion: 4, NotAfter: 2_500_000}},
		{"BetService/PlaceBet", keyJSON + `,` + betJSON + `,"notAfter":"1970-01-01T00:00:00Z"`,
			schema.Request{Op: schema.Place, Key: key, Bet: bet, NotAfter: 1}},
		{"MarketService/ReadMarket", `"market":"north.final","after":5,"limit":9`,
			schema.Request{Op: schema.Read, Key: market, After: 5, Limit: 9, BetsOnly: true}},
		{"BetService/PlaceBet", keyJSON + `,` + betJSON + `,"ref":"acca:7.1","sentAt":"1970-01-01T00:00:02Z"`,
			schema.Request{Op: schema.Place, Key: key, Bet: bet, Ref: "acca:7.1"}},
		{"BetService/CancelBet", keyJSON + `,"betRequestId":"b6"`,
			schema.Request{Op: schema.Cancel, Key: tagged(schema.KindCancel), BetRequestID: "b6"}},
		{"BetService/ReleaseBet", keyJSON + `,"betRequestId":"b6","cause":"RELEASE_CAUSE_LAPSED","amount":5`,
			schema.Request{Op: schema.Release, Key: tagged(schema.KindRelease), BetRequestID: "b6", Amount: 5, ReleaseTerms: schema.ReleaseTerms{ReleaseCause: schema.Lapsed}}},
		{"MarketService/PayOut", keyJSON + `,"amount":5`, schema.Request{Op: schema.PayOut, Key: tagged(schema.KindPayout), Amount: 5}},
		{"BetService/ResolveCancel", keyJSON, schema.Request{Op: schema.Resolve, Key: tagged(schema.KindCancel)}},
		{"BetService/ResolveRelease", keyJSON, schema.Request{Op: schema.Resolve, Key: tagged(schema.KindRelease)}},
		{"MarketService/ResolvePayout", keyJSON, schema.Request{Op: schema.Resolve, Key: tagged(schema.KindPayout)}},
		{"MarketService/ResolveAmendment", `"market":"north.final","requestId":"a"`,
			schema.Request{Op: schema.Resolve, Key: schema.Key{Market: "north.final", RequestID: "a"}, OfChange: true}},
		{"MarketService/ReadMarket", `"market":"north.final","consistency":"CONSISTENCY_LOCAL"`,
			schema.Request{Op: schema.Read, Key: market, Local: true}},
	} {
		h.post(c.method, `{`+c.body+`}`)
		caller, _ := h.server.findToken("Bearer " + token)
		c.want.Bearer = caller.ID()
		if got := <-seen; got != c.want {
			t.Errorf("%s became %+v, want %+v", c.body, got, c.want)
		}
	}
}

func TestReadMarket(t *testing.T) {
	h := start(t, func(r *schema.Request) *call.Answer {
		created := accept(&schema.Request{Op: schema.Create, Key: r.Key, Status: schema.Open, Rules: schema.Rules{Selections: 2}}).Record
		view := schema.View{Status: schema.Suspended, Rules: created.Unpack().Rules, Version: 2, Escrow: 30, Position: 9, Records: []schema.Record{*created.Unpack()}}
		return &call.Answer{Reading: &call.Reading{View: view, Epoch: 4, ServedBy: south1, Authoritative: true}}
	})
	wantJSON(t, h.post("MarketService/ReadMarket", `{"market":"north.final","limit":1}`),
		`{"status":"MARKET_STATUS_SUSPENDED","version":"2","escrow":"30","epoch":"4","position":"9","servedBy":"south-1","authoritative":true,"rules":{"selections":2},
		"records":[{`+commonOut+`,"outcome":"OUTCOME_ACCEPTED","status":"MARKET_STATUS_OPEN","version":"1","rules":{"selections":2},"kind":"RECORD_KIND_CHANGE"}]}`)
}

func TestBadRequestsNeverReachTheBackend(t *testing.T) {
	h := start(t, func(r *schema.Request) *call.Answer {
		t.Errorf("the backend got %+v", r)
		return accept(r)
	})
	place := func(old, new string) string { return strings.Replace(placeJSON, old, new, 1) }
	const market = `{"id":"north.a","selections":2}`
	for _, c := range []struct{ method, body, mention string }{
		{"BetService/PlaceBet", `{`, "unmarshal"},
		{"BetService/PlaceBet", `{` + keyJSON + `}`, "bet is missing"},
		{"BetService/PlaceBet", place(`"bet"`, `"notafter":"2027-01-01T00:00:00Z","bet"`), "notafter"},
		{"BetService/PlaceBet", place("north.", "west."), "west.final"},
		{"BetService/PlaceBet", place("SIDE_BACK", "BACK"), "BACK"},
		{"BetService/PlaceBet", place(`"SIDE_BACK"`, "257"), "side is 257"},
		{"BetService/PlaceBet", place("250", "100"), "price"},
		{"BetService/PlaceBet", place(`"30"`, "1.5"), "1.5"},
		{"BetService/PlaceBet", place(`"SIDE_BACK","price":250,"stake":"30"`, `"SIDE_LAY","price":900,"stake":"9223372036854775807"`), "liability"},
		{"BetService/PlaceBet", place("ana", strings.Repeat("a", maxSingleBytes)), "larger than"},
		{"BetService/ResolveBet", `{"market":"north.final","requestId":"b7"}`, "account"},
		{"BetService/GetBet", ``, "market"},
		{"BetService/GetBet", `{` + keyJSON + `,"kind":3}`, "kind is 3"},
		{"BetService/PlaceBet", place(`"bet"`, `"ref":"a b","bet"`), "ref"},
		{"BetService/CancelBet", `{` + keyJSON + `}`, "betRequestId"},
		{"BetService/ReleaseBet", `{` + keyJSON + `,"betRequestId":"b","cause":259}`, "cause is 259"},
		{"BetService/ReleaseBet", `{` + keyJSON + `,"betRequestId":"b","cause":3,"amount":0}`, "amount is 0"},
		{"BetService/ResolveRelease", `{"market":"north.final","requestId":"b7"}`, "account"},
		{"MarketService/PayOut", `{` + keyJSON + `,"amount":-1}`, "amount"},
		{"MarketService/AmendMarket", `{"market":"north.a","requestId":"a","selections":3}`, "marketVersion"},
		{"MarketService/AmendMarket", `{"market":"north.a","requestId":"a","marketVersion":1}`, "changes nothing"},
		{"MarketService/AmendMarkets", `{"amendments":[{"market":"north.a","requestId":"a","marketVersion":1,"minStake":0},{}]}`, "amendments[1]"},
		{"MarketService/ResolveAmendment", `{` + keyJSON + `}`, "account"},
		{"MarketService/SetMarketStatus", `{"market":"north.a","requestId":"s","status":258}`, "status is 258"},
		{"MarketService/SetMarketStatus", `{"market":"north.a","requestId":"s","status":"MARKET_STATUS_OPEN"}`, "marketVersion"},
		{"MarketService/ReadMarket", `{"market":"north.a","limit":1001}`, "limit"},
		{"MarketService/ReadMarket", `{"market":"north.a","consistency":3}`, "consistency"},
		{"MarketService/CreateMarkets", `{}`, "from 1 to"},
		{"MarketService/CreateMarkets", `{"markets":[` + market + `,{"id":"north.b"}]}`, "markets[1]"},
		{"MarketService/CreateMarkets", `{"markets":[` + market + `,{"id":"north.a","selections":3}]}`, "twice"},
		{"MarketService/CreateMarkets", `{"markets":[{"id":"north.a","selections":2,"status":3}]}`, "created open"},
		{"MarketService/CreateMarkets", `{"markets":[` + strings.Repeat(market+",", convert.MaxBatch) + market + `]}`, "from 1 to"},
		{"MarketService/CreateMarkets", `{"markets":[` + strings.Repeat("{},", 3*convert.MaxBatch) + `{}]}`, "split it"},
	} {
		wantError(t, h.post(c.method, c.body), "invalid_argument", c.mention)
	}

	bomb := gzipped(placeJSON + strings.Repeat(" ", maxBatchBytes))
	wantError(t, h.do(http.DefaultClient, "POST", homewardv1connect.BetServicePlaceBetProcedure, bomb,
		"Authorization", "Bearer "+token, "Content-Encoding", "gzip"), "invalid_argument", "larger than")

	huge := &pb.GetBetRequest{Account: strings.Repeat("a", 2*maxSingleBytes)}
	err := h.grpc.Invoke(authorized(t.Context()), homewardv1connect.BetServiceGetBetProcedure, huge, new(pb.GetBetResponse))
	if status.Code(err) != codes.InvalidArgument {
		t.Errorf("a huge gRPC request got %v", err)
	}
}

// Earlier releases recorded such changes, and a retry at any later time gets the original record.
func TestAHugeMarketVersionIsRefusedUnlessItsKeyHasARecord(t *testing.T) {
	h := start(t, func(r *schema.Request) *call.Answer {
		if r.RequestID == "old" {
			return accept(r)
		}
		if r.Op.Writes() {
			t.Errorf("the backend got %+v", r)
		}
		return &call.Answer{Code: call.NotFound}
	})
	for method, body := range map[string]string{"SetMarketStatus": "%s", "SetMarketStatuses": `{"changes":[%s]}`} {
		send := func(id string) response {
			change := `{"market":"north.a","requestId":"` + id + `","status":2,"marketVersion":"9223372036854775808"}`
			return h.post("MarketService/"+method, fmt.Sprintf(body, change))
		}
		wantError(t, send("new"), "invalid_argument", "marketVersion")
		if r := send("old"); !strings.Contains(r.body, `"record"`) {
			t.Errorf("%s: a retry got %s", method, r.body)
		}
	}
}

func TestUndecidedErrorsSayWhenToComeBack(t *testing.T) {
	for _, c := range []struct {
		answer call.Answer
		code   codes.Code
		hint   time.Duration
		header string
	}{
		{call.Answer{Code: call.Unavailable, Detail: "waiting for south-1", RetryAfter: 1500 * time.Millisecond}, codes.Unavailable, 1500 * time.Millisecond, "2"},
		{call.Answer{Code: call.Overloaded}, codes.ResourceExhausted, defaultRetryAfter, "1"},
		{call.Answer{Code: call.Conflict}, codes.AlreadyExists, 0, ""},
	} {
		h := start(t, func(*schema.Request) *call.Answer { return &c.answer })
		req := &pb.PlaceBetRequest{Market: "north.final", Account: "ana", RequestId: "b7", Bet: goodBet}
		got := status.Convert(h.grpc.Invoke(authorized(t.Context()), homewardv1connect.BetServicePlaceBetProcedure, req, new(pb.PlaceBetResponse)))
		var hint time.Duration
		for _, detail := range got.Details() {
			hint = detail.(*errdetails.RetryInfo).RetryDelay.AsDuration()
		}
		header := h.post("BetService/PlaceBet", placeJSON).Header.Get("Retry-After")
		if got.Code() != c.code || hint != c.hint || header != c.header || !strings.Contains(got.Message(), c.answer.Detail) {
			t.Errorf("%+v became %v, with hint %v and Retry-After %q", c.answer, got.Err(), hint, header)
		}
	}
}

func TestGetBetBelievesOnlyTheOwnersNotFound(t *testing.T) {
	for _, c := range []struct {
		local, owner call.Code
		status, asks int
	}{
		{call.OK, call.Unavailable, http.StatusOK, 1},
		{call.NotFound, call.OK, http.StatusOK, 2},
		{call.Unavailable, call.OK, http.StatusOK, 2},
		{call.NotFound, call.NotFound, http.StatusNotFound, 2},
		{call.NotFound, call.Unavailable, http.StatusServiceUnavailable, 2},
		{call.Overloaded, call.OK, http.StatusTooManyRequests, 1},
	} {
		var asks atomic.Int32
		h := start(t, func(r *schema.Request) *call.Answer {
			asks.Add(1)
			a := accept(r)
			if a.Code = c.owner; r.Local {
				a.Code = c.local
			}
			return a
		})
		if r := h.post("BetService/GetBet", `{`+keyJSON+`}`); r.StatusCode != c.status || int(asks.Load()) != c.asks {
			t.Errorf("%+v: got %s after asking %d times", c, r.Status, asks.Load())
		}
	}
}

func TestCreateMarketsKeepsOrder(t *testing.T) {
	h := start(t, accept)
	var req pb.CreateMarketsRequest
	for i := range convert.MaxBatch {
		req.Markets = append(req.Markets, &pb.Market{Id: fmt.Sprint("south.m", i), Selections: 8})
	}
	var resp pb.CreateMarketsResponse
	must(t, h.grpc.Invoke(authorized(t.Context()), homewardv1connect.MarketServiceCreateMarketsProcedure, &req, &resp))
	if !slices.EqualFunc(req.Markets, resp.Markets, func(a, b *pb.Market) bool { return a.Id == b.Id }) {
		t.Error("the markets came back in another order")
	}
}

func TestCreateMarketsIsUndecidedIfAnyMarketIs(t *testing.T) {
	const batch = `{"markets":[{"id":"north.a","selections":2},{"id":"north.b","selections":2},{"id":"north.c","selections":2}]}`
	for _, market := range []string{"north.a", "north.b", "north.c"} {
		h := start(t, func(r *schema.Request) *call.Answer {
			if r.Op == schema.Create && r.Market == market {
				return &call.Answer{Code: call.Unavailable}
			}
			return accept(r)
		})
		wantError(t, h.post("MarketService/CreateMarkets", batch), "unavailable", "send it again")
	}
}

func TestCreateMarketsWithOtherRules(t *testing.T) {
	const batch = `{"markets":[{"id":"north.new","selections":2},{"id":"north.old","selections":2}]}`
	t.Run("creates nothing", func(t *testing.T) {
		h := start(t, func(r *schema.Request) *call.Answer {
			if r.Op == schema.Create && r.Market == "north.old" {
				return &call.Answer{Code: call.Conflict}
			}
			if r.Op != schema.Read {
				t.Errorf("the backend got %+v", r)
			}
			if r.Market == "north.old" {
				return &call.Answer{Reading: &call.Reading{View: schema.View{Status: schema.Open, Rules: schema.Rules{Selections: 3}}}}
			}
			return accept(r)
		})
		wantError(t, h.post("MarketService/CreateMarkets", batch), "already_exists", "north.old")
	})
	t.Run("is undecided once others may have been created", func(t *testing.T) {
		h := start(t, func(r *schema.Request) *call.Answer {
			if r.Op == schema.Create && r.Market == "north.old" {
				return &call.Answer{Code: call.Conflict}
			}
			return &call.Answer{Code: call.Unavailable}
		})
		wantError(t, h.post("MarketService/CreateMarkets", batch), "unavailable", "north.old")
	})
}

func TestAFullNodeStillTakesResolvesAndSuspensions(t *testing.T) {
	h := start(t, func(r *schema.Request) *call.Answer {
		if r.Account == "slow" {
			return nil
		}
		return accept(r)
	}, roomForBets(4))

	// These clients leave, but their calls count until the backend is done with them.
	ctx, leave := context.WithCancel(authorized(t.Context()))
	for range 4 {
		req := &pb.PlaceBetRequest{Market: "north.final", Account: "slow", RequestId: "b7", Bet: goodBet}
		go h.grpc.Invoke(ctx, homewardv1connect.BetServicePlaceBetProcedure, req, new(pb.PlaceBetResponse))
	}
	held := h.takeHeld(4)
	leave()

	wantError(t, h.post("BetService/PlaceBet", placeJSON), "resource_exhausted", "send it again")
	for method, body := range map[string]string{
		"BetService/ResolveBet":         `{` + keyJSON + `}`,
		"MarketService/SetMarketStatus": `{"market":"north.final","requestId":"s1","status":"MARKET_STATUS_SUSPENDED"}`,
	} {
		if r := h.post(method, body); r.StatusCode != http.StatusOK {
			t.Errorf("%s got %s", method, r.body)
		}
	}
	acceptHeld(held...)
	wantJSON(t, h.post("BetService/PlaceBet", placeJSON), placedOut)
}

func TestAWrongContentTypeIsToldWhatToSend(t *testing.T) {
	h := start(t, hold)
	for _, c := range []struct{ path, sent, advised string }{
		{"BetService/PlaceBet", "application/x-www-form-urlencoded", "application/json"},
		{"BetService/PlaceBet", "", "application/json"},
		{"BetService/PlaceBet", "application/json; charset=utf-16", "application/json"},
		{"FeedService/ReadFeed", "application/json", "application/connect+json"},
	} {
		r := h.do(http.DefaultClient, "POST", "/homeward.v1."+c.path, placeJSON, "Authorization", "Bearer "+token, "Content-Type", c.sent)
		wantError(t, r, "invalid_argument", "Content-Type: "+c.advised)
		if r.StatusCode != http.StatusUnsupportedMediaType {
			t.Errorf("%+v got %s", c, r.Status)
		}
	}
}
