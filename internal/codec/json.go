package codec

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"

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
	return refuseNull(b)
}

// refuseNull takes valid JSON. JavaScript writes null for a sum that is not a number, and for a date that it could not read. Protobuf
// takes it for a field that was left out, which would release a whole bet, lift a limit, or drop a deadline or an exclusion's end.
func refuseNull(b []byte) error {
	if !bytes.Contains(b, []byte("null")) {
		return nil
	}
	in := json.NewDecoder(bytes.NewReader(b))
	in.UseNumber()
	for before := json.Token(nil); ; {
		token, err := in.Token()
		if err != nil {
			return nil // That is its end.
		} else if token == nil {
			return fmt.Errorf("%v is null: give it a value, or leave it out", before) // protojson has refused one in a list.
		}
		before = token
	}
}

func readPlain(b []byte, bet *pb.PlaceBetRequest) bool {
	r := reader{rest: string(b)}
	r.placeRequest(bet)
	r.skipSpace()
	return !r.gaveUp && r.rest == ""
}
