package convert

import (
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

func TestNoFieldOfANewerClientIsIgnored(t *testing.T) {
	withField := func(m proto.Message) {
		m.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	}
	change, bet, item := new(pb.SetAccountStatusRequest), new(pb.Bet), new(pb.Item)
	for _, m := range []proto.Message{change, bet, item} {
		withField(m)
	}
	for _, sent := range []proto.Message{change, &pb.PlaceBetRequest{Bet: bet}, &pb.PlaceBetsRequest{Items: []*pb.Item{item}}} {
		err := BinaryCodec{}.Unmarshal(encoded(t, sent), sent.ProtoReflect().New().Interface())
		if err == nil || !strings.Contains(err.Error(), "no field 99") {
			t.Errorf("a %T got %v", sent, err)
		}
	}

	hinted := &pb.PlaceBetsRequest{Items: []*pb.Item{{Market: "north.final"}}}
	withField(hinted)
	got := new(pb.PlaceBetsRequest)
	if err := (BinaryCodec{}).Unmarshal(encoded(t, hinted), got); err != nil || len(got.Items) != 1 {
		t.Errorf("with a hint beside its items, a batch got %v and %v", got, err)
	}
}
