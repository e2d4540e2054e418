package gateway

import (
	"context"
	"net/http"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
)

// A proxy sends many clients' requests down one connection. Here that is the harness's own.

func bearing(ctx context.Context, secret string) context.Context {
	return metadata.AppendToOutgoingContext(ctx, "authorization", "Bearer "+secret)
}

// reflect opens a stream of reflection, and leaves it open.
func (h *harness) reflect(ctx context.Context) {
	s, err := h.grpc.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, reflection.ServerReflection_ServerReflectionInfo_FullMethodName)
	must(h.t, err)
	s.SendMsg(&reflection.ServerReflectionRequest{MessageRequest: &reflection.ServerReflectionRequest_ListServices{}})
	s.RecvMsg(new(reflection.ServerReflectionResponse))
}

// watchHealth returns once the watch has its first answer.
func (h *harness) watchHealth(ctx context.Context) (grpc.ClientStream, error) {
	s, err := h.grpc.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, healthWatchPath)
	must(h.t, err)
	s.SendMsg(new(emptypb.Empty))
	s.CloseSend()
	return s, s.RecvMsg(new(emptypb.Empty))
}

func wantStreamServed(t *testing.T, s *betStream) {
	t.Helper()
	must(t, s.Send(items(0, 1)))
	receive(t, s, 1)
}

func TestStrangersCannotCloseAConnectionThatATokenUses(t *testing.T) {
	const room = 4
	for _, begin := range []starter{start, startTLS} {
		h := begin(t, accept, func(l *limits) { l.anonymousMemory = (room + 1) * receiveWindowBytes })
		ctx, leave := context.WithCancel(t.Context())
		h.reflect(ctx) // One of them comes first.
		wallet := h.openStream(t.Context())
		wantStreamServed(t, wallet)
		before := h.server.usage.memory.inUse()
		for range 10 * room {
			h.reflect(ctx)
		}
		wantStreamServed(t, wallet)
		eventually(t, "only those that fit are left", func() bool { return h.served.Load() >= 9*room })
		leave()
		eventually(t, "the token pays for none of them", func() bool { return h.server.usage.memory.inUse() <= before })
	}
}

func TestATokenThatIsOutOfRoomCannotCloseAConnectionThatAnotherUses(t *testing.T) {
	h := start(t, accept)
	secret := h.createToken("hostile", roleBets)
	wallet := h.openStream(t.Context())
	wantStreamServed(t, wallet)
	hostile, _ := h.server.findToken("Bearer " + secret)
	for share := &h.server.usage.accountOf(hostile).memory; share.take(1<<10, forAnswers); {
	}
	if err := h.grpc.Invoke(bearing(t.Context(), secret), homewardv1connect.BetServicePlaceBetProcedure, new(emptypb.Empty), new(emptypb.Empty)); err == nil {
		t.Error("the token had room")
	}
	wantStreamServed(t, wallet)
}

func TestARevokedTokenIsLeftWithNothing(t *testing.T) {
	h := start(t, accept)
	secret := h.createToken("hostile", roleRead)
	watch, err := h.watchHealth(bearing(t.Context(), secret))
	must(t, err)
	wallet := h.openStream(t.Context())
	wantStreamServed(t, wallet)
	idle := h.dial()
	idle.send("GET /healthz HTTP/1.1\r\nHost: n\r\nAuthorization: Bearer " + secret + "\r\n\r\n")
	idle.next()
	hostile, _ := h.server.findToken("Bearer " + secret)
	a := h.server.usage.accountOf(hostile)

	h.revokeToken("hostile")
	eventually(t, "it holds nothing", func() bool { return a.memory.inUse() == 0 && a.connections.inUse() == 0 })
	if err := watch.RecvMsg(new(emptypb.Empty)); status.Code(err) != codes.Unavailable {
		t.Errorf("its watch ended with %v", err)
	}
	// One of its connections is now anonymous, and the wallet has the other.
	http.DefaultClient.CloseIdleConnections()
	for h.server.usage.anonymous.evictOne() {
	}
	idle.wantClosed()
	wantStreamServed(t, wallet)
}

func TestMalformedRequestsDoNotBreakATokensCallsOnTheirConnection(t *testing.T) {
	h := start(t, hold)
	const dataFrame = 0
	block, c := headerBlocks(), h.dial()
	bet := block(":method", "POST", ":scheme", "http", ":path", homewardv1connect.BetServicePlaceBetProcedure,
		"content-type", "application/json", "authorization", "Bearer "+token)
	c.send(http2Start + frame(headersFrame, endHeadersFlag, 1, bet) + frame(dataFrame, endStreamFlag, 1, placeJSON))
	held := h.takeHeld(1)
	stream := 3
	for ; stream < 128; stream += 2 {
		c.send(frame(headersFrame, endStreamFlag|endHeadersFlag, stream, block(":method", "GET", ":scheme", "http", ":path", "/%zz")))
	}
	c.send(frame(headersFrame, endStreamFlag|endHeadersFlag, stream, block(":method", "GET", ":scheme", "http", ":path", "/healthz")))
	eventually(t, "a later request is served", func() bool { return h.served.Load() == 1 })

	acceptHeld(held...)
	for stream := uint32(0); stream != 1; {
		stream = c.awaitFrame(dataFrame)
	}
}
