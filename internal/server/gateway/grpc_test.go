package gateway

import (
	"context"
	"maps"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

var grpcBet = &pb.PlaceBetRequest{Market: "north.final", Account: "ana", RequestId: "r", Bet: &pb.Bet{Selection: 1, Side: pb.Side_SIDE_BACK, Price: 250, Stake: 1}}

// callInFrames returns the kinds of the frames that answer a call, and all of their fields.
func (h *harness) callInFrames(path, bearer string, body []byte) (kinds string, fields map[string]string) {
	const dataFrame = 0
	c := h.dial()
	request := headerBlocks()(":method", "POST", ":scheme", "http", ":path", path, "te", "trailers", "content-type", "application/grpc",
		"grpc-accept-encoding", "gzip", "authorization", "Bearer "+bearer)
	c.send(http2Start + frame(headersFrame, endHeadersFlag, 1, request) + frame(dataFrame, endStreamFlag, 1, string(body)))
	frames := http2.NewFramer(nil, c.in)
	frames.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
	for fields = map[string]string{}; ; {
		f, err := frames.ReadFrame()
		must(h.t, err)
		if f.Header().StreamID != 1 || f.Header().Type == http2.FrameWindowUpdate {
			continue
		}
		kinds += " " + f.Header().Type.String()
		if block, ok := f.(*http2.MetaHeadersFrame); ok {
			for _, field := range block.Fields {
				fields[field.Name] = field.Value
			}
		}
		if f.Header().Flags.Has(endStreamFlag) {
			return kinds[1:], fields
		}
	}
}

// PROTOCOL-HTTP2.md: Response → (Response-Headers *Length-Prefixed-Message Trailers) / Trailers-Only.
// gRFC A6: an error before any message should be sent as Trailers-Only.
func TestAnErrorBeforeAnyMessageIsTrailersOnly(t *testing.T) {
	const place = homewardv1connect.BetServicePlaceBetProcedure
	refuse := func(code call.Code) func(*schema.Request) *call.Answer {
		return func(*schema.Request) *call.Answer {
			return &call.Answer{Code: code, RetryAfter: 1500 * time.Microsecond}
		}
	}
	bet := envelope(marshal(t, grpcBet))
	for name, c := range map[string]struct {
		decide           func(*schema.Request) *call.Answer
		path, bearer     string
		body             []byte
		frames           string
		status, pushback string
	}{
		"a record":         {accept, place, token, bet, "HEADERS DATA HEADERS", "0", ""},
		"no owner":         {refuse(call.Unavailable), place, token, bet, "HEADERS", "14", "2"},
		"overload":         {refuse(call.Overloaded), place, token, bet, "HEADERS", "8", "2"},
		"other terms":      {refuse(call.Conflict), place, token, bet, "HEADERS", "6", ""},
		"an invalid bet":   {accept, place, token, envelope(nil), "HEADERS", "3", ""},
		"a wrong token":    {accept, place, "guess", bet, "HEADERS", "16", ""},
		"a refused stream": {accept, homewardv1connect.BetServicePlaceBetsProcedure, "guess", nil, "HEADERS", "16", ""},
		"a bad cursor":     {accept, homewardv1connect.FeedServiceReadFeedProcedure, token, envelope(marshal(t, &pb.ReadFeedRequest{After: "?"})), "HEADERS", "3", ""},
		"no such method":   {accept, "/homeward.v1.BetService/Win", token, bet, "HEADERS", "12", ""},
		"no such service":  {accept, "/other.Service/Call", token, bet, "HEADERS", "12", ""},
	} {
		t.Run(name, func(t *testing.T) {
			frames, got := start(t, c.decide).callInFrames(c.path, c.bearer, c.body)
			want := maps.Clone(got)
			want[":status"], want["content-type"], want["grpc-status"] = "200", "application/grpc", c.status
			delete(want, "trailer")
			delete(want, "grpc-encoding")
			if frames != c.frames || !maps.Equal(got, want) || got["grpc-retry-pushback-ms"] != c.pushback {
				t.Errorf("got %s, with %v", frames, got)
			}
		})
	}
}

// retryingClient has gRPC's own retry policy. Its back-off is longer than any test, so only pushback can bring a retry.
func (h *harness) retryingClient() *grpc.ClientConn {
	const policy = `{"methodConfig": [{"name": [{}], "retryPolicy": {"maxAttempts": 3, "initialBackoff": "9999999s", "maxBackoff": "9999999s",
		"backoffMultiplier": 1, "retryableStatusCodes": ["UNAVAILABLE", "RESOURCE_EXHAUSTED"]}}]}`
	c, err := grpc.NewClient(strings.TrimPrefix(h.url, "http://"), grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithDefaultServiceConfig(policy))
	must(h.t, err)
	h.t.Cleanup(func() { c.Close() })
	return c
}

func TestAStockClientRetriesWhenItIsToldTo(t *testing.T) {
	var attempts atomic.Int64
	h := start(t, func(r *schema.Request) *call.Answer {
		if n := attempts.Add(1); n < 3 {
			return &call.Answer{Code: []call.Code{call.Unavailable, call.Overloaded}[n-1], RetryAfter: time.Millisecond}
		}
		return accept(r)
	})
	ctx, cancel := context.WithTimeout(authorized(t.Context()), time.Minute)
	defer cancel()
	must(t, h.retryingClient().Invoke(ctx, homewardv1connect.BetServicePlaceBetProcedure, grpcBet, new(pb.PlaceBetResponse)))
}

// The first attempt may have been accepted, and the library's caller sees only the last answer.
func TestARetryWhoseTokenWasRevokedIsUndecided(t *testing.T) {
	h := start(t, hold)
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+h.createToken("wallet", roleBets))
	c, answered := h.retryingClient(), make(chan error)
	go func() {
		answered <- c.Invoke(ctx, homewardv1connect.BetServicePlaceBetProcedure, grpcBet, new(pb.PlaceBetResponse))
	}()
	first := <-h.held
	h.revokeToken("wallet")
	first.Caller.Answer(first.Tag, &call.Answer{Code: call.Unavailable})
	if err := <-answered; status.Code(err) != codes.Unavailable {
		t.Errorf("got %v", err)
	}
}
