package gateway

import (
	"bytes"
	"encoding/binary"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"unicode/utf8"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

func marshal(t testing.TB, m proto.Message) []byte {
	b, err := proto.Marshal(m)
	must(t, err)
	return b
}

// envelope frames a message as gRPC does.
func envelope(message []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
}

func serveBytes(s *Server, path, contentType string, body []byte) *httptest.ResponseRecorder {
	req := httptest.NewRequest("POST", path, bytes.NewReader(body))
	req.ProtoMajor = 2
	req.Header.Set("Content-Type", contentType)
	req.Header.Set("Authorization", "Bearer "+token)
	w := httptest.NewRecorder()
	serveDirectly(s, w, req)
	return w
}

// FuzzCalls gives any bytes to every single call, in both formats. The backend
// checks that whatever reaches it is valid.
func FuzzCalls(f *testing.F) {
	f.Add([]byte(`{}`))
	f.Add([]byte(placeJSON))
	f.Add([]byte(`{` + keyJSON + `}`))
	f.Add([]byte(`{` + keyJSON + `,` + betJSON + `,"marketVersion":"2","notAfter":"2027-01-15T08:00:00Z"}`))
	f.Add([]byte(`{"markets":[{"id":"north.a","selections":2,"maxStake":5},{"id":"south.b","selections":1}]}`))
	f.Add([]byte(`{"market":"north.a","requestId":"s","status":2}`))
	f.Add([]byte(`{"market":"north.a","after":1,"limit":5,"consistency":2}`))
	f.Add([]byte(`{"without":["south-1"]}`))
	f.Add(marshal(f, items(0, 1).Items[0]))
	f.Add(marshal(f, &pb.CreateMarketsRequest{Markets: []*pb.Market{{Id: "north.a", Selections: 2}}}))

	backend := &fakeBackend{decide: accept}
	s := newServer(backend)
	f.Fuzz(func(t *testing.T, body []byte) {
		backend.t = t
		for _, path := range procedures() {
			if streams[path] != nil {
				continue
			}
			for _, format := range []string{"application/json", "application/proto"} {
				w := serveBytes(s, path, format, body)
				if w.Code != http.StatusOK && w.Code != http.StatusBadRequest && w.Code != http.StatusNotFound {
					t.Errorf("%s as %s: %d %s", path, format, w.Code, w.Body)
				}
			}
		}
	})
}

// FuzzStream holds the generated codec to the reference one: a batch that the
// reference can read gets one answer for each item, which it can read too.
func FuzzStream(f *testing.F) {
	f.Add(marshal(f, items(0, 3)))
	f.Add(marshal(f, &pb.PlaceBetsRequest{Items: []*pb.Item{{}, {Market: "south.a", Account: "a", RequestId: "r", Resolve: true}}}))
	f.Add([]byte("\x0a\x03\x1a\x01\xff"))

	backend := &fakeBackend{decide: accept}
	s := newServer(backend)
	f.Fuzz(func(t *testing.T, message []byte) {
		backend.t = t
		w := serveBytes(s, homewardv1connect.BetServicePlaceBetsProcedure, "application/grpc", envelope(message))
		answers := 0
		for w.Body.Len() > 0 {
			var batch pb.PlaceBetsResponse
			size := binary.BigEndian.Uint32(w.Body.Next(5)[1:])
			must(t, proto.Unmarshal(w.Body.Next(int(size)), &batch))
			answers += len(batch.Answers)
		}
		code := w.Result().Trailer.Get("Grpc-Status")
		if code != "0" && (code != "3" || answers > 0) {
			t.Fatalf("the stream ended with code %s after %d answers", code, answers)
		}
		var batch pb.PlaceBetsRequest
		if code == "0" && proto.Unmarshal(message, &batch) == nil && answers != len(batch.Items) {
			t.Errorf("%d items got %d answers", len(batch.Items), answers)
		}
	})
}

// FuzzRequests puts the same fields into every call that asks a shard.
// It reaches what random bytes seldom do: the requests that the gateway makes up from those that it accepts.
func FuzzRequests(f *testing.F) {
	for _, market := range []string{"north.a", "south." + strings.Repeat("m", schema.MaxNameLength), "south.$marks", schema.NotesMarket, ""} {
		for _, large := range []uint64{0, 1, math.MaxInt64, 1 << 63, math.MaxUint64} {
			for kind := range int32(4) {
				f.Add(market, "ana", strings.Repeat("r", schema.MaxIDLength), large, int64(large), uint32(large), kind, kind == 2)
			}
		}
	}
	backend := &fakeBackend{decide: accept}
	s := newServer(backend)
	f.Fuzz(func(t *testing.T, market, account, id string, version uint64, amount int64, small uint32, kind int32, flag bool) {
		if !utf8.ValidString(market) || !utf8.ValidString(account) || !utf8.ValidString(id) {
			return
		}
		bet := &pb.Bet{Selection: small, Side: pb.Side(kind), Price: max(small, schema.MinPrice), Stake: amount}
		change := &pb.SetMarketStatusRequest{Market: market, RequestId: id, Status: pb.MarketStatus(kind), MarketVersion: version, Blanket: flag}
		created := &pb.Market{Id: market, Selections: small, MinStake: int64(kind), MaxStake: amount, MaxLiability: int64(version)}
		for path, m := range map[string]proto.Message{
			"BetService/PlaceBet":             &pb.PlaceBetRequest{Market: market, Account: account, RequestId: id, Bet: bet, MarketVersion: version, NotAfter: &timestamppb.Timestamp{Seconds: amount}},
			"BetService/ResolveBet":           &pb.ResolveBetRequest{Market: market, Account: account, RequestId: id},
			"BetService/GetBet":               &pb.GetBetRequest{Market: market, Account: account, RequestId: id},
			"MarketService/SetMarketStatus":   change,
			"MarketService/SetMarketStatuses": &pb.SetMarketStatusesRequest{Changes: []*pb.SetMarketStatusRequest{change, change}},
			"MarketService/CreateMarkets":     &pb.CreateMarketsRequest{Markets: []*pb.Market{created, created}},
			"MarketService/ReadMarket":        &pb.ReadMarketRequest{Market: market, After: version, Limit: small, Consistency: pb.Consistency(kind)},
			"MarketService/ListMarkets":       &pb.ListMarketsRequest{Prefix: market, After: id, Limit: small},
		} {
			backend.t = t
			w := serveBytes(s, "/homeward.v1."+path, "application/proto", marshal(t, m))
			if w.Code != http.StatusOK && w.Code != http.StatusBadRequest && !strings.Contains(w.Body.String(), "not_found") {
				t.Errorf("%s: %d %s", path, w.Code, w.Body)
			}
		}
	})
}

func TestARequestThatNoPeerCouldReadGoesNoFurther(t *testing.T) {
	backend := &fakeBackend{t: t, decide: accept} // It fails the test if it gets one.
	s := newServer(backend)
	lookup := schema.Request{Op: schema.Get, Key: schema.Key{Market: "north.$marks", RequestID: "s"}}
	if _, err := s.submit(t.Context(), lookup); connect.CodeOf(err) != connect.CodeInternal {
		t.Errorf("got %v", err)
	}
}
