package convert

import (
	"errors"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

func withField(m proto.Message) {
	m.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
}

func TestAnItemWithAFieldOfANewerClientFailsAlone(t *testing.T) {
	var sent pb.PlaceBetsRequest
	for tag := range uint64(4) {
		sent.Items = append(sent.Items, &pb.Item{Tag: tag, Market: "north.final", Account: "ana", RequestId: "r", Bet: &pb.Bet{Selection: 1, Side: 1, Price: 200, Stake: 5}})
	}
	withField(sent.Items[1])
	withField(sent.Items[2].Bet)
	sent.Items[1].Resolve = true // It would be valid without its bet, and abort the key.
	got := new(pb.PlaceBetsRequest)
	if err := (BinaryCodec{}).Unmarshal(encoded(t, &sent), got); err != nil || len(got.Items) != 4 {
		t.Fatalf("got %v and %v", got, err)
	}
	for tag, item := range got.Items {
		spoilt := item.Tag == uint64(tag) && item.RequestId == "r" && item.Bet == nil && !item.Resolve && strings.Contains(WhyInvalid(item, errors.ErrUnsupported).Error(), "no field 99")
		if isBad := tag == 1 || tag == 2; isBad && !spoilt || !isBad && !proto.Equal(item, sent.Items[tag]) {
			t.Errorf("item %d is %v", tag, item)
		}
	}
}

func TestTheBoundsOfAStatementKeepTheirNanoseconds(t *testing.T) {
	for nanos, want := range map[int32]schema.Micros{0: 5_000_000, 1: 5_000_001, 1000: 5_000_001, 999_999_999: 6_000_000} {
		var r schema.Request
		at := &timestamppb.Timestamp{Seconds: 5, Nanos: nanos}
		if err := DecodeAccountRead(&r, &pb.ReadAccountRequest{Account: "north.ana", Since: at, Before: at}); err != nil || r.Since != want || r.Until != want {
			t.Errorf("%d ns gave %d to %d, and %v", nanos, r.Since, r.Until, err)
		}
	}
}

func TestNoFieldOfANewerClientIsIgnored(t *testing.T) {
	change, bet, market := new(pb.SetAccountStatusRequest), new(pb.Bet), new(pb.Market)
	for _, m := range []proto.Message{change, bet, market} {
		withField(m)
	}
	for _, sent := range []proto.Message{change, &pb.PlaceBetRequest{Bet: bet}, &pb.CreateMarketsRequest{Markets: []*pb.Market{{}, market}}} {
		err := BinaryCodec{}.Unmarshal(encoded(t, sent), sent.ProtoReflect().New().Interface())
		if err == nil || !strings.Contains(err.Error(), "no field 99") {
			t.Errorf("a %T got %v", sent, err)
		}
	}

	timed := &pb.ReadAccountRequest{Since: timestamppb.Now()}
	withField(timed.Since)
	if wire, _ := proto.Marshal(timed); (BinaryCodec{}).Unmarshal(wire, new(pb.ReadAccountRequest)) == nil {
		t.Error("a time with an unknown field was read")
	}

	hinted := &pb.PlaceBetsRequest{Items: []*pb.Item{{Market: "north.final"}}}
	withField(hinted)
	got := new(pb.PlaceBetsRequest)
	if err := (BinaryCodec{}).Unmarshal(encoded(t, hinted), got); err != nil || len(got.Items) != 1 {
		t.Errorf("with a hint beside its items, a batch got %v and %v", got, err)
	}
}
