package export

import (
	"fmt"
	"math"
	"reflect"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/client"
)

// Earlier releases let a change name any 64-bit version, and its rejection keeps that for ever.
func TestAHugeMarketVersionIsExportedAsItWasNamed(t *testing.T) {
	rejected := &client.Record{
		Market: "north.final", Position: 2, Epoch: 1, RequestId: "r", DecidedAt: timestamppb.Now(),
		Outcome: client.Rejected, Reason: pb.Reason_REASON_VERSION_CHANGED, Status: client.Suspended, Version: 1,
		MarketVersion: math.MaxUint64,
	}
	text, err := CSV.lines([]*client.Record{rejected}, false, len(columns))
	if err != nil || !strings.Contains(string(text), ",18446744073709551615,") {
		t.Errorf("the record named version 18446744073709551615, and its row is %q, %v", text, err)
	}
}

// eachField calls visit with each field that holds a value, at any depth, and the message that has it.
func eachField(m protoreflect.Message, visit func(protoreflect.Message, protoreflect.FieldDescriptor)) {
	for i := range m.Descriptor().Fields().Len() {
		if field := m.Descriptor().Fields().Get(i); field.Message() != nil && field.Name() != "decided_at" && field.Message().Name() != "Timestamp" {
			eachField(m.Mutable(field).Message(), visit)
		} else {
			visit(m, field)
		}
	}
}

// setTo gives a field the n'th of some values.
func setTo(m protoreflect.Message, field protoreflect.FieldDescriptor, n int) {
	switch value := m.Get(field).Interface(); value.(type) {
	case protoreflect.List:
		m.Mutable(field).List().Append(protoreflect.ValueOf(uint32(n)))
	case protoreflect.Message:
		m.Set(field, protoreflect.ValueOf((&timestamppb.Timestamp{Seconds: int64(n)}).ProtoReflect()))
	case string:
		m.Set(field, protoreflect.ValueOf(fmt.Sprint(n)))
	case bool:
		m.Set(field, protoreflect.ValueOf(n == 1))
	default:
		m.Set(field, protoreflect.ValueOf(reflect.ValueOf(n).Convert(reflect.TypeOf(value)).Interface()))
	}
}

func wantEveryFieldInARow[M proto.Message](t *testing.T, m M, appendRow func([]any, M) []any) {
	eachField(m.ProtoReflect(), func(in protoreflect.Message, field protoreflect.FieldDescriptor) { setTo(in, field, 1) })
	eachField(m.ProtoReflect(), func(in protoreflect.Message, field protoreflect.FieldDescriptor) {
		before := fmt.Sprint(appendRow(nil, m))
		neverSet := field.FullName() == "homeward.v1.Rules.removed_selections" // Only a creation has rules, and it removes nothing.
		if setTo(in, field, 2); fmt.Sprint(appendRow(nil, m)) == before && !neverSet {
			t.Errorf("no column has %s", field.FullName())
		}
	})
}

func TestEveryFieldOfTheSchemaHasAColumn(t *testing.T) {
	wantEveryFieldInARow(t, new(client.Record), appendRow)
	wantEveryFieldInARow(t, new(client.Entry), appendEntryRow)
}

func TestAnExportStopsBeforeAFieldOfANewerNode(t *testing.T) {
	newer := proto.CloneOf(records[1])
	newer.Bet.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	var out strings.Builder
	sink := toPipe(t, t.Context(), &out, PipeOptions{Format: JSON, Tell: func(string) {}})
	err := new(Written).add(t.Context(), sink, &client.FeedPage{Records: []*client.Record{newer}, Cursor: "1"})
	if must(t, sink.Close()); !strings.Contains(fmt.Sprint(err), "no field 99 in a Bet") || out.Len() > 0 || sink.Cursor() != "" {
		t.Errorf("got %v, and wrote %q", err, &out)
	}
}
