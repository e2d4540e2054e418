package convert

import (
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/reflect/protoreflect"
)

// Lists says where a request has lists of messages: by field number, the Lists of each one's items.
//
// An empty item is two bytes on the wire and over a hundred in memory, so items are counted before any is decoded.
type Lists map[protowire.Number]Lists

// ListsIn returns nil for a message that has none.
func ListsIn(schema protoreflect.MessageDescriptor) (lists Lists) {
	for i := range schema.Fields().Len() {
		if field := schema.Fields().Get(i); field.IsList() && field.Message() != nil {
			if lists == nil {
				lists = Lists{}
			}
			lists[field.Number()] = ListsIn(field.Message())
		}
	}
	return lists
}

// InBinary counts the items of all the lists, at any depth. It stops at whatever [BinaryCodec] will refuse.
func (lists Lists) InBinary(b []byte) (items int) {
	for lists != nil && len(b) > 0 {
		number, kind, n := protowire.ConsumeTag(b)
		if n < 0 || kind == protowire.StartGroupType {
			break
		}
		b = b[n:]
		if n = protowire.ConsumeFieldValue(number, kind, b); n < 0 {
			break
		}
		if inner, isList := lists[number]; isList {
			item, _ := protowire.ConsumeBytes(b)
			items += 1 + inner.InBinary(item)
		}
		b = b[n:]
	}
	return items
}

// InJSON counts the objects within a request, or the values in its own lists if those are more. An item that
// is no object fails alone, and so is kept like any other.
func InJSON(b []byte) int {
	const inList = 2
	objects, values, depth, inString := 0, 1, 0, false
	for i := 0; i < len(b); i++ {
		switch c := b[i]; {
		case inString && c == '\\':
			i++
		case c == '"':
			inString = !inString
		case inString:
		case c == '{' && depth > 0:
			objects++
			depth++
		case c == '{', c == '[':
			depth++
		case c == '}', c == ']':
			depth--
		case c == ',' && depth == inList:
			values++
		}
	}
	return max(objects, values)
}
