package lean

import (
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	v1 "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// Whatever the short cuts take on, they must read and write as protojson does.
func FuzzTheShortCutsAgreeWithProtojson(f *testing.F) {
	f.Add("ana", uint32(250), int64(1000), uint64(1), int64(1_900_000_000_123_456_789))
	f.Add("", uint32(1<<32-1), int64(1<<63-1), uint64(1<<64-1), int64(0))
	f.Add(`a"\`, uint32(0), int64(-1), uint64(0), int64(1_000_000))
	f.Fuzz(func(t *testing.T, name string, price uint32, stake int64, version uint64, nanos int64) {
		at, bet := timestamppb.New(time.Unix(0, nanos)), &v1.Bet{Selection: 3, Side: v1.Side_SIDE_LAY, Price: price, Stake: stake}
		earlier := timestamppb.New(at.AsTime().Add(-time.Second))
		request := &v1.PlaceBetRequest{Market: "north.final", Account: name, RequestId: "r1", Ref: name, Bet: bet, MarketVersion: version, NotAfter: at}
		text, ok := appendBet(nil, request)
		if got := new(v1.PlaceBetRequest); ok != isPlain(name) || ok && (protojson.Unmarshal(text, got) != nil || !proto.Equal(got, request)) {
			t.Errorf("%v was written as %s (%t)", request, text, ok)
		}

		answer := &v1.PlaceBetResponse{DurableIn: []string{"north", "witness"}, Record: &v1.Record{
			Market: "north.final", Position: 7, Epoch: 2, Account: name, RequestId: "r1", Ref: name, Bet: bet, Liability: stake / 2, MarketVersion: version,
			Outcome: v1.Outcome_OUTCOME_REJECTED, Reason: v1.Reason_REASON_TOO_LATE, Kind: v1.RecordKind_RECORD_KIND_BET, DecidedAt: at, NotAfter: earlier,
		}}
		text, err := protojson.Marshal(answer)
		if err != nil {
			t.Skip("the name is not UTF-8")
		}
		got := new(v1.PlaceBetResponse)
		if ok := scanAnswer(text, got); ok != (isPlain(name) && stake >= 0) || ok && !proto.Equal(got, answer) {
			t.Errorf("%s was read as %v (%t)", text, got, ok)
		}
		for end := range text {
			if scanAnswer(text[:end], got) {
				t.Errorf("%s was taken for a whole answer", text[:end])
			}
		}
	})
}
