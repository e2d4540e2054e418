package gateway

import (
	"bytes"
	"fmt"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	apicodec "github.com/kestrel-odds/homeward/api/codec"
	"github.com/kestrel-odds/homeward/internal/codec"
)

var errBatchTooLong = fmt.Errorf("the message holds more than %d items: split it", maxBatch)

// binaryCodec is protobuf's wire format. It does not check that strings are UTF-8,
// but no valid request holds anything but ASCII.
type binaryCodec struct{ apicodec.Binary }

func (c binaryCodec) Unmarshal(b []byte, message any) error {
	if err := checkFieldCount(b); err != nil {
		return err
	}
	return c.Binary.Unmarshal(b, message)
}

// checkFieldCount refuses a long batch before it is decoded. An empty item is two
// bytes on the wire and over a hundred in memory, so a bound on bytes is not enough.
func checkFieldCount(b []byte) error {
	for count := 0; len(b) > 0; count++ {
		if count == maxBatch {
			return errBatchTooLong
		}
		_, _, n := protowire.ConsumeField(b)
		if n < 0 {
			return protowire.ParseError(n)
		}
		b = b[n:]
	}
	return nil
}

// jsonCodec is protobuf's JSON. Unlike Connect's own, it refuses an unknown
// field: a misspelt "notAfter" must not place a bet with no deadline.
type jsonCodec struct{ name string }

func (c jsonCodec) Name() string { return c.name }

func (c jsonCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets Connect reuse its pooled buffers.
func (jsonCodec) MarshalAppend(b []byte, message any) ([]byte, error) {
	return codec.AppendJSON(b, message.(proto.Message))
}

func (jsonCodec) Unmarshal(b []byte, message any) error {
	// The largest valid batch has one JSON object for itself, and two for each item.
	if bytes.Count(b, []byte("{")) > 1+2*maxBatch {
		return errBatchTooLong
	}
	if len(b) == 0 {
		return nil // As in the binary format, an empty body is an empty message.
	}
	if err := codec.ReadJSON(b, message.(proto.Message), protojson.UnmarshalOptions{}); err != nil {
		// The error quotes the token that was wrong, which may be most of the body.
		return fmt.Errorf("the body is not JSON for a %s: %s", proto.MessageName(message.(proto.Message)), truncate(err.Error(), maxDetailBytes))
	}
	return nil
}
