package lean

import (
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/lab/history"
)

// Whatever the short cuts take on, they must read and write as protojson does.
func FuzzTheShortCutsAgreeWithProtojson(f *testing.F) {
	f.Add("ana", uint32(250), int64(1000), uint64(1), int64(1_900_000_000_123_456_789))
	f.Add("", uint32(1<<32-1), int64(1<<63-1), uint64(1<<64-1), int64(0))
	f.Add(`a"\`, uint32(0), int64(-1), uint64(0), int64(1_000_000))
	f.Fuzz(func(t *testing.T, name string, price uint32, stake int64, version uint64, nanos int64) {
		at, bet := timestamppb.New(time.Unix(0, nanos)), &v1.Bet{Selection: 3, Side: v1.Side_SIDE_LAY, Price: price, Stake: stake}
		earlier := timestamppb.New(at.AsTime().Add(-time.Second))
		r := Request{Op: history.Place, Key: history.Key{Market: "north.final", Account: name, RequestID: "r1"}, MarketVersion: version, NotAfter: nanos / 1000}
		r.Bet = history.Bet{Selection: 3, Side: history.Lay, Price: price, Stake: stake}
		request := messagesOf(r.call()).request
		text, ok := appendJSONBet(nil, &r)
		if got := new(v1.PlaceBetRequest); ok != isPlain(name) || ok && (protojson.Unmarshal(text, got) != nil || !proto.Equal(got, request)) {
			t.Errorf("%v was written as %s (%t)", request, text, ok)
		}
		body, _ := appendGRPCBet(nil, &r)
		if got := new(v1.PlaceBetRequest); !onePlainMessage(body) || got.UnmarshalVT(body[grpcPrefix:]) != nil || !proto.Equal(got, request) {
			t.Errorf("%v was written for gRPC as %v", request, got)
		}

		response := &v1.PlaceBetResponse{DurableIn: []string{"north", "witness"}, Record: &v1.Record{
			Market: "north.final", Position: 7, Epoch: 2, Account: name, RequestId: "r2", Bet: bet, Liability: stake / 2, MarketVersion: version,
			Outcome: v1.Outcome_OUTCOME_REJECTED, Reason: v1.Reason_REASON_TOO_LATE, Kind: v1.RecordKind_RECORD_KIND_BET, DecidedAt: at, NotAfter: earlier,
		}}
		text, err := protojson.Marshal(response)
		if err != nil {
			t.Skip("the name is not UTF-8")
		}
		for end := range text {
			if scanJSONBet(&answer{status: statusOK, body: text[:end]}, new(history.Entry)) {
				t.Errorf("%s was taken for a whole answer", text[:end])
			}
		}
		got, want := history.Entry{Op: r.Op, Key: r.Key}, history.Entry{Op: r.Op, Key: r.Key}
		want.Take(messages{response: response}.result())
		ok = scanJSONBet(&answer{status: statusOK, body: text}, &got)
		clear(text) // The next answer takes its place.
		if ok != (isPlain(name) && stake >= 0) || ok && got != want {
			t.Errorf("%v was read as %+v (%t)", response, got, ok)
		}
	})
}
