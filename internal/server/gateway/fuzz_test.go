package gateway

import (
	"bytes"
	"encoding/binary"
	"net/http"
	"net/http/httptest"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
)

func marshal(t testing.TB, m proto.Message) []byte {
	b, err := proto.Marshal(m)
	must(t, err)
	return b
}

// envelope frames a message as gRPC does.
func envelope(message []byte) []byte {
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(message))), message...)
}

func serveBytes(s *Server, path, contentType string, body []byte) *httptest.ResponseRecorder {
	req := httptest.NewRequest("POST", path, bytes.NewReader(body))
	req.ProtoMajor = 2
	req.Header.Set("Content-Type", contentType)
	req.Header.Set("Authorization", "Bearer "+token)
	w := httptest.NewRecorder()
	serveDirectly(s, w, req)
	return w
}

// FuzzCalls gives any bytes to every single call, in both formats. The backend
// checks that whatever reaches it is valid.
func FuzzCalls(f *testing.F) {
	f.Add([]byte(`{}`))
	f.Add([]byte(placeJSON))
	f.Add([]byte(`{` + keyJSON + `}`))
	f.Add([]byte(`{` + keyJSON + `,` + betJSON + `,"marketVersion":"2","notAfter":"2027-01-15T08:00:00Z"}`))
	f.Add([]byte(`{"markets":[{"id":"north.a","selections":2,"maxStake":5},{"id":"south.b","selections":1}]}`))
	f.Add([]byte(`{"market":"north.a","requestId":"s","status":2}`))
	f.Add([]byte(`{"market":"north.a","after":1,"limit":5,"consistency":2}`))
	f.Add([]byte(`{"without":["south-1"]}`))
	f.Add(marshal(f, items(0, 1).Items[0]))
	f.Add(marshal(f, &pb.CreateMarketsRequest{Markets: []*pb.Market{{Id: "north.a", Selections: 2}}}))

	backend := &fakeBackend{decide: accept}
	s := newServer(backend)
	f.Fuzz(func(t *testing.T, body []byte) {
		backend.t = t
		for _, path := range procedures() {
			if streams[path] != nil {
				continue
			}
			for _, format := range []string{"application/json", "application/proto"} {
				w := serveBytes(s, path, format, body)
				if w.Code != http.StatusOK && w.Code != http.StatusBadRequest && w.Code != http.StatusNotFound {
					t.Errorf("%s as %s: %d %s", path, format, w.Code, w.Body)
				}
			}
		}
	})
}

// FuzzStream holds the generated codec to the reference one: a batch that the
// reference can read gets one answer for each item, which it can read too.
func FuzzStream(f *testing.F) {
	f.Add(marshal(f, items(0, 3)))
	f.Add(marshal(f, &pb.PlaceBetsRequest{Items: []*pb.Item{{}, {Market: "south.a", Account: "a", RequestId: "r", Resolve: true}}}))
	f.Add([]byte("\x0a\x03\x1a\x01\xff"))

	backend := &fakeBackend{decide: accept}
	s := newServer(backend)
	f.Fuzz(func(t *testing.T, message []byte) {
		backend.t = t
		w := serveBytes(s, homewardv1connect.BetServicePlaceBetsProcedure, "application/grpc", envelope(message))
		answers := 0
		for w.Body.Len() > 0 {
			var batch pb.PlaceBetsResponse
			size := binary.BigEndian.Uint32(w.Body.Next(5)[1:])
			must(t, proto.Unmarshal(w.Body.Next(int(size)), &batch))
			answers += len(batch.Answers)
		}
		code := w.Result().Trailer.Get("Grpc-Status")
		if code != "0" && (code != "3" || answers > 0) {
			t.Fatalf("the stream ended with code %s after %d answers", code, answers)
		}
		var batch pb.PlaceBetsRequest
		if code == "0" && proto.Unmarshal(message, &batch) == nil && answers != len(batch.Items) {
			t.Errorf("%d items got %d answers", len(batch.Items), answers)
		}
	})
}
