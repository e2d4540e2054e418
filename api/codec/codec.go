// Package codec lets Connect use the API's generated marshalling code, which needs no
// reflection. Unlike the protobuf library, that code does not check strings for UTF-8.
package codec

import (
	"slices"

	"google.golang.org/protobuf/proto"
)

// Binary is a Connect codec for protobuf's wire format. It uses the generated
// codecs, where a message has them.
type Binary struct{}

type generated interface {
	SizeVT() int
	MarshalToSizedBufferVT([]byte) (int, error)
	UnmarshalVT([]byte) error
}

// Name implements connect.Codec.
func (Binary) Name() string { return "proto" }

// Marshal implements connect.Codec.
func (c Binary) Marshal(message any) ([]byte, error) { return c.MarshalAppend(nil, message) }

// MarshalAppend lets Connect lend its pooled buffers.
func (Binary) MarshalAppend(b []byte, message any) ([]byte, error) {
	m, ok := message.(generated)
	if !ok {
		return proto.MarshalOptions{}.MarshalAppend(b, message.(proto.Message))
	}
	start, size := len(b), m.SizeVT()
	b = slices.Grow(b, size)[:start+size]
	_, err := m.MarshalToSizedBufferVT(b[start:])
	return b, err
}

// Unmarshal implements connect.Codec. The message must be empty.
func (Binary) Unmarshal(b []byte, message any) error {
	if m, ok := message.(generated); ok {
		return m.UnmarshalVT(b)
	}
	return proto.Unmarshal(b, message.(proto.Message))
}
