package codec

import (
	"fmt"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// UnknownField is one that a message had on the wire, and that this build's schema lacks. JSON has no way to write it.
type UnknownField struct {
	Number protowire.Number
	In     protoreflect.Name
}

func (u UnknownField) String() string { return fmt.Sprintf("field %d in a %s", u.Number, u.In) }

// FindUnknown returns the first such field of a decoded message, at any depth.
func FindUnknown(m protoreflect.Message) (u UnknownField, found bool) {
	if unknown := m.GetUnknown(); len(unknown) > 0 {
		number, _, _ := protowire.ConsumeTag(unknown)
		return UnknownField{number, m.Descriptor().Name()}, true
	}
	fields := m.Descriptor().Fields()
	for i := 0; i < fields.Len() && !found; i++ {
		switch field := fields.Get(i); {
		case field.Message() == nil || !m.Has(field):
		case field.IsList():
			for j, list := 0, m.Get(field).List(); j < list.Len() && !found; j++ {
				u, found = FindUnknown(list.Get(j).Message())
			}
		default:
			u, found = FindUnknown(m.Get(field).Message())
		}
	}
	return u, found
}
