package gateway

import (
	"bytes"
	"net/http"
	"net/http/httptest"
	"strconv"
	"testing"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/server/gateway/convert"
	"github.com/kestrel-odds/homeward/internal/transport/h2"
)

// All but the last benchmark time the gateway alone: no socket, and a backend that costs nothing.

type discard struct{ *httptest.ResponseRecorder }

func (discard) Write(b []byte) (int, error) { return len(b), nil }

func benchmark(b *testing.B, path, contentType string, body []byte, bets int, room int) {
	answer := accept(&schema.Request{Op: schema.Place, Key: convert.DecodeKey(items(0, 1).Items[0], schema.Place), Bet: schema.Bet{Selection: 1, Side: schema.Back, Price: 250, Stake: 30}})
	s := newServer(instantBackend{new(fakeBackend), answer})
	roomForBets(room)(&s.limits)
	b.ReportAllocs()
	for b.Loop() {
		req, _ := http.NewRequest("POST", path, bytes.NewReader(body))
		req.ProtoMajor = 2
		req.Header = http.Header{"Content-Type": {contentType}, "Authorization": {"Bearer " + token}}
		serveDirectly(s, discard{httptest.NewRecorder()}, req)
	}
	b.ReportMetric(float64(b.Elapsed().Nanoseconds())/float64(b.N*bets), "ns/bet")
}

type instantBackend struct {
	*fakeBackend
	answer *call.Answer
}

func (b instantBackend) Submit(calls []call.Call) {
	for i := range calls {
		calls[i].Caller.Answer(calls[i].Tag, b.answer)
	}
}

func BenchmarkStream(b *testing.B) {
	const batches, size = 2000, 100
	body := bytes.Repeat(envelope(marshal(b, items(0, size))), batches)
	for name, room := range map[string]int{"admitted": 1 << 18, "refused": 0} {
		b.Run(name, func(b *testing.B) {
			benchmark(b, homewardv1connect.BetServicePlaceBetsProcedure, "application/grpc", body, batches*size, room)
		})
	}
}

func BenchmarkJSONCall(b *testing.B) {
	benchmark(b, homewardv1connect.BetServicePlaceBetProcedure, "application/json", []byte(placeJSON), 1, 1<<18)
}

// BenchmarkCallsBesideOpenOnes times calls on an HTTP/2 connection that has others open,
// as it has while a shard fails over. The client's CPU is included.
func BenchmarkCallsBesideOpenOnes(b *testing.B) {
	for _, open := range []int{0, 500, 4000} {
		b.Run(strconv.Itoa(open), func(b *testing.B) {
			h := start(b, func(r *schema.Request) *call.Answer {
				if r.Account == "held" {
					return nil
				}
				return accept(r)
			})
			resolve := func(account string) error {
				request := &pb.ResolveBetRequest{Market: "north.final", Account: account, RequestId: "b1"}
				return h.grpc.Invoke(authorized(b.Context()), homewardv1connect.BetServiceResolveBetProcedure, request, new(pb.ResolveBetResponse))
			}
			for range open {
				go resolve("held")
			}
			h.takeHeld(open)
			b.ResetTimer()
			b.RunParallel(func(more *testing.PB) {
				for more.Next() {
					must(b, resolve("ana"))
				}
			})
		})
	}
}

func BenchmarkWritingARefusal(b *testing.B) {
	errors := connect.NewErrorWriter()
	for _, media := range []string{"application/json", "application/grpc"} {
		for name, write := range map[string]func(*h2.Response){
			"connect": func(r *h2.Response) { formats[media].writeError(r, errors, memoryFull.err()) },
			"copied":  func(r *h2.Response) { _ = formats[media].writeRefusal(r, errors, memoryFull) },
		} {
			b.Run(media+"/"+name, func(b *testing.B) {
				var r h2.Response
				for b.Loop() {
					r.Header, r.Body = r.Header[:0], r.Body[:0]
					write(&r)
				}
			})
		}
	}
}
