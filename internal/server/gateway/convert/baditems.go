package convert

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/internal/codec"
)

// A bad item fails alone, also if it has an unknown field, or is JSON that does not fit its type. Its place in the batch is taken by an item
// that has only what names it, and so is invalid. What was wrong goes with that, as a field that the API does not have.
const unreadableField = protowire.MaxValidNumber

// naming holds the fields that the answer to such an item repeats, in both of JSON's spellings. A read has only its tag.
var naming = []string{"tag", "market", "account", "requestId", "request_id", "kind", "entryKind", "entry_kind"}

func namesOf(item proto.Message) []string {
	if _, isWrite := item.(*pb.Item); isWrite {
		return naming
	}
	return naming[:1]
}

func markUnreadable(item protoreflect.Message, err error) {
	why := protowire.AppendTag(nil, unreadableField, protowire.BytesType)
	item.SetUnknown(protowire.AppendString(why, Truncate(err.Error(), MaxDetailBytes)))
}

// spoilUnknownItems is for a stream's message that was read from binary. It reports false for any other.
func spoilUnknownItems(batch protoreflect.Message) (ok bool) {
	items := batch.Descriptor().Fields().ByName("items")
	if items == nil {
		return false
	}
	for i, list := 0, batch.Get(items).List(); i < list.Len(); i++ {
		item := list.Get(i).Message()
		if err := refuseUnknown(item); err != nil {
			for field := range item.Range {
				if !slices.Contains(namesOf(item.Interface()), field.JSONName()) {
					item.Clear(field)
				}
			}
			markUnreadable(item, err)
		}
	}
	return true
}

// ReadItemByItem is for a stream's message that could not be read whole. It reports false for any other.
func ReadItemByItem(b []byte, message any) (ok bool) {
	switch batch := message.(type) {
	case *pb.PlaceBetsRequest:
		batch.Items, ok = readItems[pb.Item](b, &batch.WantsCredits)
	case *pb.ReadMarketsRequest:
		batch.Items, ok = readItems[pb.ReadItem](b, nil)
	case *pb.ReadAccountsRequest:
		batch.Items, ok = readItems[pb.ReadAccountItem](b, nil)
	}
	return ok
}

func readItems[T any, Item interface {
	*T
	proto.Message
}](b []byte, wantsCredits *bool) (items []Item, ok bool) {
	in := json.NewDecoder(bytes.NewReader(b))
	if !json.Valid(b) || !takeTokens(in, json.Delim('{')) || nextMember(in, wantsCredits) != "items" || !takeTokens(in, json.Delim('[')) {
		return nil, false
	}
	for in.More() {
		var text json.RawMessage
		if len(items) == MaxBatch || in.Decode(&text) != nil {
			return nil, false
		}
		item := Item(new(T))
		if err := codec.ReadJSON(text, item); err != nil {
			keepOnly(namesOf(item), text, item)
			markUnreadable(item.ProtoReflect(), err)
		}
		items = append(items, item)
	}
	return items, takeTokens(in, json.Delim(']')) && nextMember(in, wantsCredits) == json.Delim('}')
}

// nextMember returns the name of a batch's next member, or its end, or nil. It reads past wantsCredits, if the batch may have that.
func nextMember(in *json.Decoder, wantsCredits *bool) json.Token {
	name, _ := in.Token()
	isFlag := name == "wantsCredits" || name == "wants_credits"
	if isFlag && wantsCredits != nil && in.Decode(wantsCredits) == nil {
		name, _ = in.Token()
	}
	return name
}

func takeTokens(in *json.Decoder, wanted ...json.Token) bool {
	for _, want := range wanted {
		if got, err := in.Token(); err != nil || got != want {
			return false
		}
	}
	return true
}

// keepOnly sets an item to those of the named fields of an object that can be read.
func keepOnly(names []string, object []byte, item proto.Message) {
	proto.Reset(item)
	in := json.NewDecoder(bytes.NewReader(object))
	if !takeTokens(in, json.Delim('{')) {
		return
	}
	for range 2 * item.ProtoReflect().Descriptor().Fields().Len() { // It may have any number of members.
		var value json.RawMessage
		key, err := in.Token()
		name, isKey := key.(string)
		if err != nil || !isKey || in.Decode(&value) != nil {
			return
		}
		field := item.ProtoReflect().New().Interface()
		if slices.Contains(names, name) && codec.ReadJSON(fmt.Appendf(nil, "{%q:%s}", name, value), field) == nil {
			proto.Merge(item, field)
		}
	}
}

// WhyInvalid returns err, unless the item is invalid because it could not be read.
func WhyInvalid(item proto.Message, err error) error {
	if err == nil {
		return nil
	}
	unknown := item.ProtoReflect().GetUnknown()
	if number, _, n := protowire.ConsumeTag(unknown); number == unreadableField {
		why, _ := protowire.ConsumeString(unknown[n:])
		return errors.New("the item does not fit its type: " + Truncate(why, MaxDetailBytes))
	}
	return err
}
