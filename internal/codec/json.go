package codec

import (
	"bytes"
	"encoding/json"
	"errors"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

// A bet and its answer have a shortcut past protojson. It knows only their plainest
// spelling: no escapes, no signs, no nulls, and names in lowerCamelCase. At anything
// else it gives up and protojson starts again, so it never has to explain an error.

// AppendJSON appends a message as protobuf's JSON.
func AppendJSON(b []byte, message proto.Message) ([]byte, error) {
	w := writer{b: b}
	switch m := message.(type) {
	case *pb.PlaceBetResponse:
		w.receipt(m.Record, m.DurableIn)
	case *pb.Receipt:
		w.receipt(m.Record, m.DurableIn)
	case *pb.Record:
		w.bareRecord(m)
	case *pb.Entry:
		w.entry(m)
	default:
		w.gaveUp = true
	}
	if w.gaveUp {
		return protojson.MarshalOptions{}.MarshalAppend(b, message)
	}
	return w.b, nil
}

// ReadJSON reads protobuf's JSON into an empty message, and keeps none of b.
func ReadJSON(b []byte, message proto.Message) error {
	if bet, ok := message.(*pb.PlaceBetRequest); ok && readPlain(b, bet) {
		return nil
	}
	if err := protojson.Unmarshal(b, message); err != nil {
		return err
	}
	if !json.Valid(b) { // protojson reads the number 1e as 1.
		return errors.New("a number in it is malformed")
	}
	if releasesNull(b, message) {
		return errors.New("amount is null: give a positive one, or leave it out to release all that is left")
	}
	return nil
}

// releasesNull reports whether a message that was read from b has a release whose amount is null there. JavaScript
// writes that for a sum that is not a number. Protobuf takes it for no amount, which would release the whole bet.
func releasesNull(b []byte, message proto.Message) bool {
	const null = "null"
	type terms struct{ Amount json.RawMessage }
	var text struct {
		terms
		Items []terms
	}
	if !bytes.Contains(b, []byte(null)) || json.Unmarshal(b, &text) != nil {
		return false
	}
	switch m := message.(type) {
	case *pb.ReleaseBetRequest:
		return string(text.Amount) == null
	case *pb.Item:
		return m.Kind == pb.RecordKind_RECORD_KIND_RELEASE && string(text.Amount) == null
	case *pb.PlaceBetsRequest:
		for i, item := range text.Items {
			if string(item.Amount) == null && m.Items[i].Kind == pb.RecordKind_RECORD_KIND_RELEASE {
				return true
			}
		}
	}
	return false
}

func readPlain(b []byte, bet *pb.PlaceBetRequest) bool {
	r := reader{rest: string(b)}
	r.placeRequest(bet)
	r.skipSpace()
	return !r.gaveUp && r.rest == ""
}
