package convert

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"github.com/kestrel-odds/homeward/internal/codec"
)

// Answers stands for a stream's message whose first field is the list "answers". The codecs take it in that message's place.
//
// Decoded, an answer takes 700 bytes, and a message has thousands. So each is made in the same scratch space, and encoded at once.
type Answers struct {
	Len  int
	At   func(i int) Generated // The result is good until the next call.
	Rest proto.Message         // The message's other fields, if it has any.
}

// Generated is any message of the API.
type Generated interface {
	proto.Message
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
}

// Marshal implements connect.Codec.
func (c BinaryCodec) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets Connect reuse its pooled buffers.
func (c BinaryCodec) MarshalAppend(b []byte, message any) ([]byte, error) {
	list, ok := message.(*Answers)
	if !ok {
		return c.Binary.MarshalAppend(b, message)
	}
	for i := range list.Len {
		answer := list.At(i)
		size := answer.SizeVT()
		b = protowire.AppendVarint(protowire.AppendTag(b, 1, protowire.BytesType), uint64(size))
		b = slices.Grow(b, size)[:len(b)+size]
		if _, err := answer.MarshalToSizedBufferVT(b[len(b)-size:]); err != nil {
			return nil, err
		}
	}
	if list.Rest == nil {
		return b, nil
	}
	return c.Binary.MarshalAppend(b, list.Rest)
}

func (a *Answers) appendJSON(b []byte) (_ []byte, err error) {
	b = append(b, `{"answers":[`...)
	for i := range a.Len {
		if i > 0 {
			b = append(b, ',')
		}
		if b, err = codec.AppendJSON(b, a.At(i)); err != nil {
			return nil, err
		}
	}
	b = append(b, ']')
	if proto.Size(a.Rest) == 0 {
		return append(b, '}'), nil
	}
	brace := len(b)
	if b, err = codec.AppendJSON(b, a.Rest); err != nil {
		return nil, err
	}
	b[brace] = ',' // Its fields join this object.
	return b, nil
}
