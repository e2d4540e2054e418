package convert

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	apicodec "github.com/kestrel-odds/homeward/api/codec"
	"github.com/kestrel-odds/homeward/internal/codec"
)

var (
	ErrBatchTooLong = fmt.Errorf("the message holds more than %d items: split it", MaxBatch)
	ErrGroup        = errors.New("the message holds a protobuf group, and the API has none")
)

// BinaryCodec is protobuf's wire format. It does not check that strings are UTF-8, but no valid request holds anything but ASCII.
// Like [JSONCodec], it refuses a request's unknown field: a node that ignored a newer client's would answer another request than was sent.
type BinaryCodec struct{ apicodec.Binary }

// Unmarshal implements connect.Codec.
func (c BinaryCodec) Unmarshal(b []byte, message any) error {
	if readStreamed(b, message) {
		return nil
	}
	message, _ = unwrap(message)
	return c.unmarshalAny(b, message)
}

func (c BinaryCodec) unmarshalAny(b []byte, message any) error {
	m := message.(proto.Message).ProtoReflect()
	var hasUnknown bool
	if err := checkShape(b, shapeOf(m.Descriptor()), &hasUnknown); err != nil {
		return err
	}
	// A stream's requests are its items, and whatever its message has beside those is a hint that may be ignored.
	if err := c.Binary.Unmarshal(b, message); err != nil || !hasUnknown || spoilUnknownItems(m) {
		return err
	}
	return refuseUnknown(m)
}

func refuseUnknown(m protoreflect.Message) error {
	if field, found := codec.FindUnknown(m); found {
		return fmt.Errorf("this node knows no %v: leave it out, or upgrade every node first", field)
	}
	return nil
}

// shape lists the fields of a message. To ask its descriptor costs nearly as much as decoding does.
type shape struct {
	numbers []protowire.Number
	// closed is set for protobuf's own types. They will gain no field, and their decoders keep no unknown one to be found later.
	closed bool
	shapes []*shape // Nil for a field that is no message.
}

var shapes sync.Map // By descriptor.

func shapeOf(schema protoreflect.MessageDescriptor) *shape {
	s, ok := shapes.Load(schema)
	if !ok {
		s, _ = shapes.LoadOrStore(schema, newShape(schema, map[protoreflect.FullName]*shape{}))
	}
	return s.(*shape)
}

// newShape remembers those that it has begun, since a message may hold its own kind.
func newShape(schema protoreflect.MessageDescriptor, begun map[protoreflect.FullName]*shape) *shape {
	if s := begun[schema.FullName()]; s != nil {
		return s
	}
	fields := schema.Fields()
	s := &shape{shapes: make([]*shape, fields.Len()), closed: schema.ParentFile().Package() == "google.protobuf"}
	begun[schema.FullName()] = s
	for i := range fields.Len() {
		field := fields.Get(i)
		if s.numbers = append(s.numbers, field.Number()); field.Message() != nil {
			s.shapes[i] = newShape(field.Message(), begun)
		}
	}
	return s
}

// checkShape refuses, before it is decoded, a message that would cost far more than its size, and notes any unknown field.
// An empty item is two bytes on the wire and over a hundred in memory. A group is one byte,
// and the protobuf library skips it by recursion, at a hundred bytes of stack.
func checkShape(b []byte, schema *shape, hasUnknown *bool) error {
	for count := 0; len(b) > 0; count++ {
		if count == MaxBatch+len(schema.numbers)-1 { // A full list, and each other field once.
			return ErrBatchTooLong
		}
		number, kind, n := protowire.ConsumeTag(b)
		if n < 0 {
			return protowire.ParseError(n)
		}
		if kind == protowire.StartGroupType {
			return ErrGroup
		}
		b = b[n:]
		if n = protowire.ConsumeFieldValue(number, kind, b); n < 0 {
			return protowire.ParseError(n)
		}
		switch at := slices.Index(schema.numbers, number); {
		case at < 0 && schema.closed:
			return fmt.Errorf("no time or duration has a field %d", number)
		case at < 0:
			*hasUnknown = true
		case schema.shapes[at] != nil && kind == protowire.BytesType:
			inner, _ := protowire.ConsumeBytes(b)
			if err := checkShape(inner, schema.shapes[at], hasUnknown); err != nil {
				return err
			}
		}
		b = b[n:]
	}
	return nil
}

// JSONCodec is protobuf's JSON. Unlike Connect's own, it refuses an unknown
// field: a misspelt "notAfter" must not place a bet with no deadline.
type JSONCodec struct{}

func (JSONCodec) Name() string { return "json" }

func (c JSONCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets Connect reuse its pooled buffers.
func (JSONCodec) MarshalAppend(b []byte, message any) ([]byte, error) {
	if list, ok := message.(*Answers); ok {
		return list.appendJSON(b)
	}
	return codec.AppendJSON(b, message.(proto.Message))
}

func (JSONCodec) Unmarshal(b []byte, message any) error {
	// The largest valid batch has one JSON object for itself, and two for each item.
	if bytes.Count(b, []byte("{")) > 1+2*MaxBatch {
		return ErrBatchTooLong
	}
	if len(b) == 0 {
		return nil // As in the binary format, an empty body is an empty message.
	}
	message, _ = unwrap(message)
	if err := codec.ReadJSON(b, message.(proto.Message)); err != nil && !ReadItemByItem(b, message) {
		// The error quotes the token that was wrong, which may be most of the body.
		return fmt.Errorf("the body is not JSON for a %s: %s", proto.MessageName(message.(proto.Message)), Truncate(err.Error(), MaxDetailBytes))
	}
	return nil
}
