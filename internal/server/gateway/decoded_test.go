package gateway

import (
	"bytes"
	"fmt"
	"net/http"
	"runtime"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/server/gateway/convert"
)

// route leads from a request to one of its lists, through any others.
type route []protoreflect.FieldDescriptor

func routesIn(message protoreflect.MessageDescriptor, from route) (routes []route) {
	for i := range message.Fields().Len() {
		field := message.Fields().Get(i)
		to := append(slices.Clip(from), field)
		if field.IsList() || field.IsMap() {
			routes = append(routes, to)
		}
		if field.Message() != nil {
			routes = append(routes, routesIn(field.Message(), to)...)
		}
	}
	return routes
}

// spelling writes a field that has a value some number of times. The value of a message is its fields, and any other is the shortest.
type spelling func(field protoreflect.FieldDescriptor, fields []byte, times int) []byte

func inBinary(field protoreflect.FieldDescriptor, fields []byte, times int) []byte {
	tag := protowire.AppendTag(nil, field.Number(), protowire.BytesType)
	if field.IsPacked() {
		return protowire.AppendBytes(tag, bytes.Repeat([]byte{1}, times))
	}
	return bytes.Repeat(protowire.AppendBytes(tag, fields), times)
}

func inJSON(field protoreflect.FieldDescriptor, fields []byte, times int) []byte {
	value := `""`
	switch {
	case field.IsPacked():
		value = "1"
	case field.Message() != nil:
		value = "{" + string(fields) + "}"
	}
	if field.IsList() {
		value = "[" + strings.Repeat(value+",", times-1) + value + "]"
	}
	return fmt.Appendf(nil, "%q:%s", field.JSONName(), value)
}

// fill gives the route's last list some values, and repeats that in the lists around it as often as fits.
func (r route) fill(spell spelling, values, maxBytes int) []byte {
	body := spell(r[len(r)-1], nil, values)
	for _, field := range slices.Backward(r[:len(r)-1]) {
		times := 1
		if field.IsList() {
			times = max(1, min(maxBytes/len(spell(field, body, 1)), convert.MaxBatch))
		}
		body = spell(field, body, times)
	}
	return body
}

// The routes come from the schema, so a list that is added to any request is tried too.
func TestNoRequestDecodesToMoreThanItHasBeenCharged(t *testing.T) {
	const noise = 512 << 10
	tried, decoded := map[protoreflect.FullName]bool{}, 0
	check := func(c connect.Codec, path string, kind protoreflect.MessageType, body []byte, what string) {
		payer := share{budget: &budget{limit: 1 << 40}}
		x := &exchange{payer: &payer, body: requestBody{lists: requestLists[path], isJSON: c.Name() == "json"}}
		if x.chargeDecoding(body).failed() {
			return
		}
		message, before := kind.New(), liveHeap()
		err := c.Unmarshal(body, message.Interface())
		if held, charged := liveHeap()-before, messageFactor*int64(len(body))+payer.inUse(); held > charged+noise {
			t.Errorf("%s in %s, of %d bytes, holds %d and is charged %d (%v)", what, c.Name(), len(body), held, charged, err)
		}
		runtime.KeepAlive(message)
		if runtime.KeepAlive(body); err == nil {
			decoded++
		}
	}
	for path, method := range findMethods(func(protoreflect.MethodDescriptor) bool { return true }) {
		name, maxBytes := method.Input().FullName(), formOf(path).maxBytes
		if tried[name] {
			continue
		}
		tried[name] = true
		kind, err := protoregistry.GlobalTypes.FindMessageByName(name)
		must(t, err)
		for _, r := range routesIn(method.Input(), nil) {
			for _, values := range []int{1, schema.MaxStops, convert.MaxBatch, maxBytes / 4, maxBytes - 16} {
				what := fmt.Sprintf("%s with %d %s", name, values, r[len(r)-1].Name())
				if body := r.fill(inBinary, values, maxBytes); len(body) <= maxBytes {
					check(convert.BinaryCodec{}, path, kind, body, what)
				}
				if body := fmt.Appendf(nil, "{%s}", r.fill(inJSON, values, maxBytes-2)); len(body) <= maxBytes {
					check(convert.JSONCodec{}, path, kind, body, what)
					check(convert.JSONCodec{}, path, kind, bytes.ReplaceAll(body, []byte("{},"), []byte("1,")), what+" that are no objects")
				}
			}
		}
	}
	if decoded < 50 {
		t.Errorf("only %d requests could be decoded, so few were measured", decoded)
	}
}

func TestASingleCallIsChargedForTheListsWithinItsLists(t *testing.T) {
	const suspensions = convert.MaxBatch
	h := start(t, hold)
	market := &pb.Market{Id: "north.final", Selections: 2, Suspensions: slices.Repeat([]*pb.Suspension{{}}, suspensions)}
	create := func(markets int) response {
		body, err := proto.Marshal(&pb.CreateMarketsRequest{Markets: slices.Repeat([]*pb.Market{market}, markets)})
		must(t, err)
		return h.do(http.DefaultClient, "POST", homewardv1connect.MarketServiceCreateMarketsProcedure, string(body),
			"Authorization", "Bearer "+token, "Content-Type", "application/proto")
	}
	wantError(t, create(200), "invalid_argument", "split it")

	answered := make(chan response)
	go func() { answered <- create(1) }()
	held := h.takeHeld(1)
	if charged := h.server.usage.memory.inUse(); charged < suspensions*itemCost {
		t.Errorf("the call is charged %d bytes", charged)
	}
	acceptHeld(held...)
	<-answered
}
