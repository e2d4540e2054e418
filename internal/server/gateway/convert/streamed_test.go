package convert

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

var (
	someBets = &pb.PlaceBetsRequest{WantsCredits: true, Items: []*pb.Item{
		{
			Market: "north.final", Account: "ana", RequestId: "b1", Ref: "acca:7", MarketVersion: 2, Tag: 1 << 63, Kind: pb.RecordKind_RECORD_KIND_BET,
			Bet:      &pb.Bet{Selection: 1, Side: pb.Side_SIDE_LAY, Price: 250, Stake: -1},
			NotAfter: &timestamppb.Timestamp{Seconds: 1_800_000_000, Nanos: 5}, SentAt: &timestamppb.Timestamp{},
		},
		{Market: "north.final", Account: "ana", RequestId: "b2", Resolve: true},
		{},
	}}
	oneBet = &pb.PlaceBetRequest{
		Market: "north.final", Account: "ana", RequestId: "b1", Ref: "acca:7", MarketVersion: 2,
		Bet: someBets.Items[0].Bet, NotAfter: someBets.Items[0].NotAfter, SentAt: &timestamppb.Timestamp{Seconds: 1},
	}
	someReads = &pb.ReadMarketsRequest{Items: []*pb.ReadItem{
		{Market: "south.derby", After: 300, Limit: 10, Consistency: pb.Consistency_CONSISTENCY_LOCAL, Tag: 7, AllKinds: true},
		{},
	}}
)

func encoded(tb testing.TB, m proto.Message) []byte {
	b, err := proto.Marshal(m)
	if err != nil {
		tb.Fatal(err)
	}
	return b
}

func TestOrdinaryBetsAndReadsNeedNoLibrary(t *testing.T) {
	for _, sent := range []proto.Message{someBets, someReads, oneBet} {
		if got := sent.ProtoReflect().New().Interface(); !readStreamed(encoded(t, sent), got) || !proto.Equal(got, sent) {
			t.Errorf("sent %v, and read %v", sent, got)
		}
	}
}

func TestAReusedMessageHasNothingOfTheLast(t *testing.T) {
	bare := &pb.PlaceBetsRequest{Items: []*pb.Item{{Bet: &pb.Bet{}}, {Tag: 1}}}
	cancel := &pb.PlaceBetsRequest{Items: []*pb.Item{someBets.Items[0], {BetRequestId: "b1"}}} // The library takes over half-way.
	long := &pb.PlaceBetsRequest{Items: slices.Repeat(someBets.Items, mostReused)}
	for _, sent := range []proto.Message{someBets, bare, cancel, bare, someReads, &pb.ReadMarketsRequest{Items: []*pb.ReadItem{{}}}, long, bare} {
		got := sent.ProtoReflect().New().Interface()
		reusable := Reuse(got)
		if err := (BinaryCodec{}).Unmarshal(encoded(t, sent), reusable); err != nil || !proto.Equal(got, sent) {
			t.Errorf("sent %v, and read %v with the error %v", sent, got, err)
		}
		reusable.Release()
	}
}

func FuzzStreamedAgainstTheLibrary(f *testing.F) {
	f.Add(encoded(f, someBets))
	f.Add(encoded(f, someReads))
	f.Add(encoded(f, oneBet))
	f.Add(encoded(f, someBets.Items[0]))
	f.Add(encoded(f, &pb.PlaceBetsRequest{Items: []*pb.Item{{BetRequestId: "b1", Kind: pb.RecordKind_RECORD_KIND_CANCEL}}}))
	f.Fuzz(func(t *testing.T, b []byte) {
		for _, kind := range []proto.Message{someBets, someReads, oneBet} {
			ours, theirs := kind.ProtoReflect().New().Interface(), kind.ProtoReflect().New().Interface()
			if !readStreamed(b, ours) {
				if !proto.Equal(ours, theirs) {
					t.Fatalf("it declined, but left %v", ours)
				}
				continue
			}
			if err := (BinaryCodec{}).unmarshalAny(b, theirs); err != nil || !proto.Equal(ours, theirs) {
				t.Fatalf("read %v, where the library reads %v with the error %v", ours, theirs, err)
			}
		}
	})
}

func TestAnswersAreEncodedAsTheMessageThatTheyStandFor(t *testing.T) {
	answers := []*pb.Answer{{Tag: 1, Record: &pb.Record{Market: "north.final"}, DurableIn: []string{"north", "south"}}, {}, {Error: &pb.ItemError{Message: "no"}}}
	for _, rest := range []*pb.PlaceBetsResponse{nil, {}, {Credits: 9, SilentShards: []uint32{1, 2}}} {
		list, want := &Answers{Len: len(answers), At: func(i int) Generated { return answers[i] }}, &pb.PlaceBetsResponse{Answers: answers}
		if rest != nil {
			list.Rest = rest
			proto.Merge(want, rest)
		}
		for name, format := range map[string]struct {
			write func(any) ([]byte, error)
			read  func([]byte, proto.Message) error
		}{"binary": {BinaryCodec{}.Marshal, proto.Unmarshal}, "JSON": {JSONCodec{}.Marshal, protojson.Unmarshal}} {
			got := new(pb.PlaceBetsResponse)
			b, err := format.write(list)
			if err == nil {
				err = format.read(b, got)
			}
			if err != nil || !proto.Equal(got, want) {
				t.Errorf("%s: got %v and the error %v, want %v", name, got, err, want)
			}
		}
	}
}
