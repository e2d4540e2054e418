package gateway

import (
	"io"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"google.golang.org/protobuf/encoding/protowire"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/server/gateway/convert"
)

func TestABodyIsTooLargeThoughItsLastReadAlsoEndsIt(t *testing.T) {
	fits := placeJSON + strings.Repeat(" ", maxSingleBytes-len(placeJSON))
	body := io.MultiReader(strings.NewReader(fits), iotest.DataErrReader(strings.NewReader(" ")))
	r := httptest.NewRequest("POST", homewardv1connect.BetServicePlaceBetProcedure, body)
	r.Header.Set("Content-Type", "application/json")
	r.Header.Set("Authorization", "Bearer "+token)
	w := httptest.NewRecorder()
	serveDirectly(start(t, accept).server, w, r)
	wantError(t, response{w.Result(), w.Body.String()}, "invalid_argument", "larger")
}

func TestAGroupIsRefusedInTheShortestMessage(t *testing.T) {
	group := slices.Concat(protowire.AppendTag(nil, 15, protowire.StartGroupType), protowire.AppendTag(nil, 15, protowire.EndGroupType))
	request := new(pb.PlaceBetRequest)
	terms := request.ProtoReflect().Descriptor().Fields().ByName("bet").Number()
	body := protowire.AppendBytes(protowire.AppendTag(nil, terms, protowire.BytesType), group)
	if err := (convert.BinaryCodec{}).Unmarshal(body, request); err != convert.ErrGroup {
		t.Errorf("got %v", err)
	}
}

func TestOptionsRequestsWaitForTheirTurn(t *testing.T) {
	h := start(t, accept, func(l *limits) { l.quota = 1 })
	c := h.dial()
	c.send(rawHealth)
	c.next()
	before := h.yields.Load()
	c.send("OPTIONS * HTTP/1.1\r\nHost: n\r\n\r\n")
	c.next()
	if h.yields.Load() == before {
		t.Error("it was answered outside the quota")
	}
}

func TestANumberThatIsNotJSONPlacesNoBet(t *testing.T) {
	body := `{"market":"north.final","account":"ana","requestId":"b1","bet":{"selection":1,"side":"SIDE_BACK","price":250,"stake":1e}}`
	wantError(t, start(t, accept).post("BetService/PlaceBet", body), "invalid_argument", "not JSON")
}
