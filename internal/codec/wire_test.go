package codec

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

func wireOf(tb testing.TB, text string, m proto.Message) []byte {
	if err := protojson.Unmarshal([]byte(text), m); err != nil {
		tb.Fatal(err)
	}
	b, err := Binary{}.Marshal(m)
	if err != nil {
		tb.Fatal(err)
	}
	return b
}

func itemsAndAnswers(tb testing.TB) (items, answers []byte) {
	return wireOf(tb, `{"items":[{"market":"north.final",`+terms+`,"tag":"300"}]}`, new(pb.PlaceBetsRequest)),
		wireOf(tb, `{"answers":[`+response+`]}`, new(pb.PlaceBetsResponse))
}

func TestABatchAllocatesOnlyWhatItsReaderMayKeep(t *testing.T) {
	items, answers := itemsAndAnswers(t)
	var request pb.PlaceBetsRequest
	var response pb.PlaceBetsResponse
	allocations := testing.AllocsPerRun(10, func() {
		request.Items, response.Answers = request.Items[:0], response.Answers[:0]
		Binary{}.Unmarshal(items, &request)
		Binary{}.Unmarshal(answers, &response)
	})
	if allocations != 3 {
		t.Errorf("made %v allocations, want two strings and a receipt", allocations)
	}
}

// FuzzWire holds the shortcut to the generated code, in a message that held another batch before.
func FuzzWire(f *testing.F) {
	items, answers := itemsAndAnswers(f)
	for _, seed := range [][]byte{
		items, answers, items[:len(items)-1], slices.Concat(items, items), nil, {0x0a, 0}, {0x0a, 8, 0x22, 2, 8, 1, 0x22, 2, 0x10, 1},
		wireOf(f, `{"items":[`+request+`,{"resolve":true},{"bet":{"stake":"-1"}}]}`, new(pb.PlaceBetsRequest)),
		wireOf(f, `{"answers":[{"tag":"1","error":{"code":14}},{"record":{"version":"2"}},`+response+`]}`, new(pb.PlaceBetsResponse)),
	} {
		f.Add(seed, items)
		f.Add(answers, seed)
		f.Add(items, seed)
	}
	f.Fuzz(func(t *testing.T, before, b []byte) {
		var request pb.PlaceBetsRequest
		var response pb.PlaceBetsResponse
		Binary{}.Unmarshal(before, &request)
		Binary{}.Unmarshal(before, &response)
		for got, want := range map[proto.Message]proto.Message{
			&pb.PlaceBetsRequest{Items: request.Items[:0]}:       new(pb.PlaceBetsRequest),
			&pb.PlaceBetsResponse{Answers: response.Answers[:0]}: new(pb.PlaceBetsResponse),
		} {
			err, wantErr := Binary{}.Unmarshal(b, got), want.(generated).UnmarshalVT(b)
			if (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(got, want) {
				t.Fatalf("read %v (%v), but the generated code reads %v (%v)", got, err, want, wantErr)
			}
		}
	})
}
