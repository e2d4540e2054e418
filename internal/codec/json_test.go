package codec

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
)

const (
	terms    = `"account":"ana","requestId":"b7","bet":{"selection":1,"side":"SIDE_BACK","price":250,"stake":"30"}`
	request  = `{"market":"north.final",` + terms + `,"marketVersion":"2","notAfter":"2027-01-15T08:00:00Z","ref":"acca:7","sentAt":"2027-01-15T07:59:58Z"}`
	response = `{"record":{"market":"north.final","position":"7","epoch":"3","outcome":"OUTCOME_REJECTED","reason":"REASON_TOO_LATE",` +
		terms + `,"liability":"30","decidedAt":"2027-01-15T08:00:00.000250Z"},"durableIn":["north","south"]}`
)

func messages() []proto.Message {
	return []proto.Message{new(pb.PlaceBetRequest), new(pb.PlaceBetResponse), new(pb.Receipt), new(pb.Entry)}
}

func TestEverydaySpellingsTakeTheShortcut(t *testing.T) {
	for _, text := range []string{request, `{"bet": {"stake": 30, "price": "250"}, "market": "north.final"}` + "\n"} {
		if !readPlain([]byte(text), new(pb.PlaceBetRequest)) {
			t.Errorf("gave up on %s", text)
		}
	}
}

// The shortcut would drop a field that it has not heard of.
func TestTheWriterKnowsEveryField(t *testing.T) {
	for m, known := range map[proto.Message]int{new(pb.PlaceBetResponse): 2, new(pb.Receipt): 2, new(pb.Record): 29, new(pb.Bet): 4, new(pb.Entry): 30} {
		if fields := m.ProtoReflect().Descriptor().Fields().Len(); fields != known {
			t.Errorf("%s has %d fields, and the writer knows %d: teach it the rest", proto.MessageName(m), fields, known)
		}
	}
}

func TestEachFieldOfAnEntryIsWrittenAsProtojsonWritesIt(t *testing.T) {
	const moved = `{"account":"north.ana","position":"2","epoch":"3","requestId":"r","kind":1,"amount":"4","outcome":1,"reason":1,"market":"north.m","balance":"5",` +
		`"decidedAt":"2027-01-15T08:00:00.000250Z","bet":{"stake":"6"},"askedBy":"a","recordKind":1,"betRequestId":"b","cause":1,"ref":"f","marketVersion":"7",` +
		`"notAfter":"2027-01-15T08:00:00Z","debt":"8","payoutRequestId":"p"`
	for _, rest := range []string{
		``, `,"status":1`, `,"version":"1"`, `,"accountVersion":"1"`, `,"rebuilt":true`, `,"beginsStop":true`, `,"endsStop":"1"`,
		`,"limit":{}`, `,"until":"2027-01-15T08:00:00Z"`, `,"resent":true`,
	} {
		entry, w := new(pb.Entry), writer{}
		if err := protojson.Unmarshal([]byte(moved+rest+"}"), entry); err != nil {
			t.Fatal(err)
		}
		if w.entry(entry); w.gaveUp != (rest != "") {
			t.Errorf("with %q, gave up: %v", rest, w.gaveUp)
		}
		wantSameJSON(t, entry)
	}
}

// FuzzJSON holds both directions of the shortcut to protojson.
func FuzzJSON(f *testing.F) {
	for _, seed := range []string{
		request, response, request + "x", `{}`, `{"market":"a",}`, `{"market":"a","market":"b"}`, `{"market":"\u0061\"é"}`,
		`{"request_id":"r"}`, `{"bet":null}`, `{"bet":{"side":7,"stake":-1}}`, `{"bet":{"price":01}}`, `{"bet":{"price":1e2}}`, `{"bet":{"price":1e}}`,
		`{"bet":{"price":4294967296}}`, `{"bet":{"stake":"9223372036854775808"}}`, `{"marketVersion":"18446744073709551615"}`,
		`{"notAfter":"2027-01-15T08:00:00.1234567891Z"}`, `{"notAfter":"2027-01-15T8:00:00.1234567891Z"}`,
		`{"notAfter":"0000-01-15T08:00:00Z"}`, `{"notAfter":"2027-01-15T08:00:00.12+01:00"}`,
		`{"record":{"marketVersion":"2","kind":"RECORD_KIND_BET","ref":"acca:7","notAfter":"2027-01-15T08:00:00Z"}}`,
		`{"record":{"kind":"RECORD_KIND_RELEASE","betRequestId":"b7","cause":"RELEASE_CAUSE_VOID","amount":"10","remaining":"20","wholeMarket":true}}`,
		`{"record":{"amendment":{"minStake":"0"}}}`,
		`{"record":{"status":"MARKET_STATUS_OPEN","rules":{}},"durableIn":[""]}`,
	} {
		f.Add([]byte(seed))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		for _, got := range messages() {
			want := proto.Clone(got)
			wantErr := protojson.Unmarshal(text, want)
			err := ReadJSON(text, got)
			if !json.Valid(text) { // protojson is no judge of that: it reads 1e as 1.
				if err == nil {
					t.Fatalf("read %v from text that is no JSON", got)
				}
				continue
			}
			var tree any
			if json.Unmarshal(text, &tree) == nil && hasNull(tree) {
				if err == nil {
					t.Fatalf("read %v from text with a null", got)
				}
				continue
			}
			if (err == nil) != (wantErr == nil) || err == nil && !proto.Equal(got, want) {
				t.Fatalf("read %v (%v), but protojson reads %v (%v)", got, err, want, wantErr)
			}
			if wantErr == nil {
				wantSameJSON(t, want)
			}
		}
	})
}

func hasNull(value any) bool {
	switch v := value.(type) {
	case map[string]any:
		return slices.ContainsFunc(slices.Collect(maps.Values(v)), hasNull)
	case []any:
		return slices.ContainsFunc(v, hasNull)
	}
	return value == nil
}

func TestNoFieldOfAnyMessageMayBeNull(t *testing.T) {
	protoregistry.GlobalTypes.RangeMessages(func(m protoreflect.MessageType) bool {
		d := m.Descriptor()
		for i := 0; i < d.Fields().Len() && d.ParentFile().Package() == "homeward.v1"; i++ {
			for _, name := range []string{d.Fields().Get(i).JSONName(), d.Fields().Get(i).TextName()} {
				if err := ReadJSON(fmt.Appendf(nil, `{%q: null}`, name), m.New().Interface()); !strings.HasPrefix(fmt.Sprint(err), name+" is null") {
					t.Errorf("%s with a null %s: %v", d.Name(), name, err)
				}
			}
		}
		return true
	})
	if err := ReadJSON([]byte(`{"request_id": "null", "ref": ":null,"}`), new(pb.PlaceBetRequest)); err != nil {
		t.Errorf("the word is refused in a string: %v", err)
	}
}

func wantSameJSON(t *testing.T, m proto.Message) {
	compact := func(text []byte, err error) string {
		var b bytes.Buffer
		if err != nil || json.Compact(&b, text) != nil {
			t.Fatalf("%v became %s (%v)", m, text, err)
		}
		return b.String()
	}
	if got, want := compact(AppendJSON(nil, m)), compact(protojson.Marshal(m)); got != want {
		t.Fatalf("wrote %s, but protojson writes %s", got, want)
	}
}

// BenchmarkJSON reads one bet and writes its answer, as a node does.
func BenchmarkJSON(b *testing.B) {
	var answer pb.PlaceBetResponse
	if err := protojson.Unmarshal([]byte(response), &answer); err != nil {
		b.Fatal(err)
	}
	text, buffer := []byte(request), make([]byte, 0, 1024)
	run := func(name string, read func([]byte, proto.Message) error, write func([]byte, proto.Message) ([]byte, error)) {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if err := read(text, new(pb.PlaceBetRequest)); err != nil {
					b.Fatal(err)
				}
				write(buffer, &answer)
			}
		})
	}
	run("shortcut", ReadJSON, AppendJSON)
	run("protojson", protojson.Unmarshal, protojson.MarshalOptions{}.MarshalAppend)
}
