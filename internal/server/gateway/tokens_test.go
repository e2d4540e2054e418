package gateway

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/generation"
	"github.com/kestrel-odds/homeward/internal/core/registry"
	"github.com/kestrel-odds/homeward/internal/core/schema"
	"github.com/kestrel-odds/homeward/internal/server/config"
)

var initName = "init-" + config.HashToken(token)[:8]

func TestRevokingATokenEndsItsStreamsAndNoOthers(t *testing.T) {
	for _, h := range []*harness{start(t, accept), startTLS(t, accept)} {
		ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+h.createToken("wallet", roleAdmin))
		open := func(path string, first, answer any) grpc.ClientStream {
			s, err := h.grpc.NewStream(ctx, &grpc.StreamDesc{ClientStreams: path != homewardv1connect.FeedServiceReadFeedProcedure, ServerStreams: true}, path)
			must(t, err)
			must(t, s.SendMsg(first))
			must(t, s.RecvMsg(answer))
			return s
		}
		other, doomed := h.openStream(t.Context()), []grpc.ClientStream{
			open(homewardv1connect.BetServicePlaceBetsProcedure, items(0, 1), new(pb.PlaceBetsResponse)),
			open(homewardv1connect.MarketServiceReadMarketsProcedure, &pb.ReadMarketsRequest{Items: []*pb.ReadItem{{}}}, new(pb.ReadMarketsResponse)),
			open(homewardv1connect.FeedServiceReadFeedProcedure, &pb.ReadFeedRequest{Follow: true}, new(pb.ReadFeedResponse)),
		}
		h.revokeToken("wallet")
		h.createToken("wallet", roleAdmin) // The name is not the token.
		for _, s := range doomed {
			var err error
			for err == nil {
				err = s.RecvMsg(new(pb.ReadFeedResponse))
			}
			// Bets that were in flight may stand, so the end must not be a final answer.
			if status.Code(err) != codes.Unavailable || !strings.Contains(err.Error(), "revoked") {
				t.Errorf("a stream ended with %v", err)
			}
		}
		must(t, other.Send(items(0, 1)))
		receive(t, other, 1)
	}
}

func TestRevokingATokenStopsItsBetsAtOnce(t *testing.T) {
	h := start(t, accept)
	c, bet := h.dial(), strings.Replace(rawBet(placeJSON, ""), token, h.createToken("wallet", roleBets), 1)
	for range 2 {
		c.send(bet)
		wantJSON(t, c.next(), placedOut)
	}
	h.revokeToken("wallet")
	c.send(bet)
	wantError(t, c.next(), "unauthenticated", "revoked")
}

func TestTokensThatMayNotBeMadeOrRevoked(t *testing.T) {
	h := start(t, hold)
	h.createToken("wallet", roleBets)
	h.revokeToken("init-00000000")
	for _, c := range []struct{ method, body, code, mention string }{
		{"CreateToken", `{}`, "invalid_argument", "name"},
		{"CreateToken", `{"token":{"name":"Two words","role":"read"}}`, "invalid_argument", "name"},
		{"CreateToken", `{"token":{"name":"a","role":"root"}}`, "invalid_argument", "bets trading settling cashier compliance funds read admin"},
		{"CreateToken", `{"token":{"name":"wallet","role":"admin"}}`, "failed_precondition", "already"},
		{"CreateToken", `{"token":{"name":"init-1","role":"read"}}`, "failed_precondition", "configuration"},
		{"RevokeToken", `{"name":"walet"}`, "failed_precondition", "no token"},
		{"RevokeToken", `{"name":"` + initName + `"}`, "failed_precondition", "last admin"},
	} {
		wantError(t, h.manage(c.method, c.body), c.code, c.mention)
	}
	now, _ := h.Registry()
	left := now.Accepted(h.Shape.TokenHashes)
	wantJSON(t, h.manage("ListTokens", `{}`), fmt.Sprintf(`{"tokens":[{"name":%q,"role":"admin","id":"%d"},{"name":"wallet","role":"bets","id":"%d"}],"configured":["init-00000000",%[1]q]}`,
		initName, left[0].ID(), left[1].ID()))

	heir := h.createToken("heir", roleAdmin)
	h.revokeToken(initName)
	wantError(t, h.manage("ListTokens", `{}`), "unauthenticated", "revoked")
	r := h.do(http.DefaultClient, "POST", homewardv1connect.AccessServiceRevokeTokenProcedure, `{"name":"heir"}`, "Authorization", "Bearer "+heir)
	wantError(t, r, "failed_precondition", "last admin")
}

func TestRecoverIsRecordedOnceTheRegistryIsBack(t *testing.T) {
	t.Parallel()
	h := start(t, hold)
	h.Behind.Store(true)
	wantJSON(t, h.post("ClusterService/Recover", `{"without":["south-1"]}`), `{}`)
	h.Behind.Store(false)
	var page pb.ListActionsResponse
	eventually(t, "it is recorded", func() bool {
		must(t, h.grpc.Invoke(authorized(t.Context()), homewardv1connect.AccessServiceListActionsProcedure, new(pb.ListActionsRequest), &page))
		return len(page.Actions) > 0
	})
	if a := page.Actions[0]; a.By != initName || a.Kind != "noted" || !strings.HasPrefix(a.Detail, "recover without [south-1], asked of north-1 at ") {
		t.Errorf("got %v", a)
	}
}

// The first attempt may have been accepted, and kept by the new generation.
func TestARepeatedBetIsNotRefusedForGoodByANewGeneration(t *testing.T) {
	h := start(t, accept)
	try := func(headers ...string) response {
		return h.do(http.DefaultClient, "POST", homewardv1connect.BetServicePlaceBetProcedure, placeJSON, append(headers, "Authorization", "Bearer former")...)
	}
	wantError(t, try("Homeward-May-Be-Repeated", "1"), "unauthenticated", "does not accept")
	h.Begin(&generation.Plan{Registry: &registry.Registry{Inherited: true}})
	wantError(t, try("Homeward-May-Be-Repeated", "1"), "unavailable", "resolve this with another token")
	wantError(t, try(), "unauthenticated", "does not accept")
}

func TestACutOffNodeRefusesNoTokenForGood(t *testing.T) {
	h := start(t, hold)
	h.Confirm.Store(new(func() error { return context.DeadlineExceeded }))
	try := func(path string) response {
		return h.do(http.DefaultClient, "POST", path, `{}`, "Authorization", "Bearer new")
	}
	wantError(t, try(homewardv1connect.BetServicePlaceBetProcedure), "unavailable", "out of touch")
	wantError(t, try(homewardv1connect.ClusterServiceGetStatusProcedure), "unauthenticated", "does not accept")
}

func TestATokenThatTheNodeHadMissedWorksAtOnce(t *testing.T) {
	h := start(t, accept)
	missed := func(secret string) string {
		h.Confirm.Store(new(func() error {
			made := registry.Token{Name: secret, Role: string(roleBets), Hash: config.HashToken(secret)}
			return h.Amend(t.Context(), registry.Change{Kind: registry.TokenCreated, Token: made})
		}))
		return secret
	}
	c := h.dial()
	for _, secret := range []string{"first", "second"} {
		c.send(rawBet(placeJSON, "")) // After this, the connection is on the fast path.
		wantJSON(t, c.next(), placedOut)
		c.send(strings.Replace(rawBet(placeJSON, ""), token, missed(secret), 1))
		wantJSON(t, c.next(), placedOut)
	}
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "Bearer "+missed("third"))
	s, err := h.grpc.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true, ServerStreams: true}, homewardv1connect.BetServicePlaceBetsProcedure)
	must(t, err)
	must(t, s.SendMsg(items(0, 1)))
	must(t, s.RecvMsg(new(pb.PlaceBetsResponse)))
}

func TestATokenIsJudgedAgainOnceItsRequestHasArrived(t *testing.T) {
	h := start(t, accept)
	for method, body := range map[string]string{"BetService/PlaceBet": placeJSON, "AccessService/CreateToken": `{"token":{"name":"heir","role":"admin"}}`} {
		request := strings.NewReplacer(token, h.createToken("stolen", roleAdmin), "BetService/PlaceBet", method).Replace(rawBet(body, "Expect: 100-continue\r\n"))
		c := h.dial()
		c.send(strings.TrimSuffix(request, body))
		c.next() // The headers have been judged.
		h.revokeToken("stolen")
		c.send(body)
		wantError(t, c.next(), "unauthenticated", "revoked")
	}
}

func TestAStreamPlacesNoBetAfterItsTokenIsRevoked(t *testing.T) {
	h := start(t, accept)
	h.createToken("heir", roleAdmin)
	s := h.openStream(t.Context())
	must(t, s.Send(items(0, 1)))
	receive(t, s, 1)
	h.revokeToken(initName)
	s.Send(items(1, 1)) // The stream may have ended already.
	if answers, err := s.Recv(); status.Code(err) != codes.Unavailable {
		t.Errorf("got %v and %v", answers, err)
	}
}

// A load balancer knows a refusal by that header. A batch of creations reads its markets before it writes.
func TestACallWhoseTokenIsRevokedUnderItIsRefusedLikeAnyOther(t *testing.T) {
	var h *harness
	var once sync.Once
	h = start(t, func(*schema.Request) *call.Answer {
		once.Do(func() { h.revokeToken(initName) })
		return &call.Answer{Code: call.NotFound}
	})
	h.createToken("heir", roleAdmin)
	answer := h.post("MarketService/CreateMarkets", `{"markets":[{"id":"north.a","selections":2},{"id":"north.b","selections":2}]}`)
	wantError(t, answer, "unauthenticated", "revoked")
	if answer.Header.Get("WWW-Authenticate") == "" {
		t.Errorf("its headers are %v", answer.Header)
	}
}

func TestANodeThatMayHaveMissedARevocationOnlyReads(t *testing.T) {
	h := start(t, accept)
	s := h.openStream(t.Context())
	h.OutOfTouch.Store(true)
	wantError(t, h.post("BetService/PlaceBet", placeJSON), "unavailable", "out of touch")
	wantError(t, h.post("MarketService/ReadMarket", `{"market":"north.final"}`), "not_found", "")
	must(t, s.Send(items(0, 1)))
	answers, err := s.Recv()
	if must(t, err); answers.Answers[0].Error.GetCode() != pb.ErrorCode(codes.Unavailable) {
		t.Errorf("a bet on a stream got %v", answers)
	}
}

func TestARevocationThatSomeShardMayIgnoreDoesNotSucceed(t *testing.T) {
	h := start(t, accept)
	h.createToken("stolen", roleBets)
	h.OutOfTouch.Store(true)
	wantError(t, h.manage("RevokeToken", `{"name":"stolen"}`), "unavailable", "is recorded, but")
}

func TestANodeThatMayHaveMissedARevocationPermitsNoRecovery(t *testing.T) {
	h := start(t, hold)
	h.OutOfTouch.Store(true)
	wantJSON(t, h.post("ClusterService/Recover", `{"without":["south-1"]}`), `{"ignored":true}`)
	h.OutOfTouch.Store(false)
	h.Frozen.Store(true)
	wantJSON(t, h.post("ClusterService/Recover", `{"without":["south-1"]}`), `{"ignored":true}`)
	h.Frozen.Store(false)
	// The backend takes only one permission, so it cannot have had those.
	wantJSON(t, h.post("ClusterService/Recover", `{"without":["south-1"]}`), `{}`)
	wantError(t, h.post("ClusterService/Recover", `{"without":["south-1"]}`), "failed_precondition", "already recovering")
}

func TestRepeatingARevocationSaysWhetherItIsConfirmed(t *testing.T) {
	h := start(t, accept)
	h.createToken("stolen", roleBets)
	h.OutOfTouch.Store(true)
	for range 2 {
		wantError(t, h.manage("RevokeToken", `{"name":"stolen"}`), "unavailable", "is recorded, but")
	}
	h.OutOfTouch.Store(false)
	wantJSON(t, h.manage("RevokeToken", `{"name":"stolen"}`), `{}`)
	wantError(t, h.manage("RevokeToken", `{"name":"stolem"}`), "failed_precondition", "no token called")
}

func TestAStreamEndsOnceItsNodeCannotVouchForAnyToken(t *testing.T) {
	h := start(t, accept)
	s := h.openStream(t.Context())
	must(t, s.Send(items(0, 1)))
	_, err := s.Recv()
	must(t, err)
	h.Behind.Store(true)
	if _, err := s.Recv(); status.Code(err) != codes.Unavailable {
		t.Errorf("got %v", err)
	}
}
