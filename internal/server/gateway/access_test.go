package gateway

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/emptypb"

	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/registry/registrytest"
	"github.com/kestrel-odds/homeward/internal/server/console"
	"github.com/kestrel-odds/homeward/internal/server/driver"
)

func TestEveryMethodHasItsRoles(t *testing.T) {
	for _, path := range procedures() {
		if _, listed := access[path]; !listed {
			t.Errorf("%s is not in the table in access.go: say who may call it", path)
		}
	}
}

// granted repeats, for each role but admin, what docs/security.md promises. A slip
// in the gateway's table therefore cannot pass for what was meant.
var granted = map[role]string{
	roleBets:       "GetStatus GetBet ReadMarket ReadMarkets PlaceBet PlaceBets ResolveBet CancelBet ResolveCancel GetEntry ReadAccount ReadAccounts",
	roleFunds:      "GetStatus ListHalts GetBet ReadMarket ReadMarkets ReleaseBet ResolveRelease PayOut ResolvePayout MoveFunds Deposit Withdraw SetAccountStatus ResolveEntry GetEntry ReadAccount ReadAccounts",
	roleSettling:   "GetStatus GetBet ReadMarket ReadMarkets ReleaseBet ResolveRelease PayOut ResolvePayout ReversePayout ResolveReversal MoveFunds ListHalts ListMarkets ReadFeed GetEntry ReadAccount ReadAccounts",
	roleCashier:    "GetStatus ListHalts GetBet ReadMarket ReadMarkets MoveFunds Deposit Withdraw ResolveEntry GetEntry ReadAccount ReadAccounts",
	roleCompliance: "GetStatus GetBet ReadMarket ReadMarkets MoveFunds SetAccountStatus SetAccountLimit ResolveEntry GetEntry ReadAccount ReadAccounts",
	roleTrading:    "GetStatus GetBet ReadMarket ReadMarkets CreateMarkets CheckMarkets SetMarketStatus SetMarketStatuses Halt Resume ListHalts ListMarkets AmendMarket AmendMarkets ResolveAmendment",
	roleRead:       "GetStatus GetBet ReadMarket ReadMarkets ListHalts ListMarkets ReadFeed view GetEntry ReadAccount ReadAccounts",
}

// holder is one way of presenting oneself, and what it should get for a path.
type holder struct {
	authorization string
	want          func(path string) connect.Code // Zero if it is authorized.
}

func (h *harness) holders() map[string]holder {
	always := func(code connect.Code) func(string) connect.Code { return func(string) connect.Code { return code } }
	h.raiseProtocol()
	revoked := h.createToken("gone", roleAdmin)
	h.revokeToken("gone")
	holders := map[string]holder{
		"no token":        {"", always(connect.CodeUnauthenticated)},
		"unknown token":   {"Bearer " + token + "x", always(connect.CodeUnauthenticated)},
		"revoked token":   {"Bearer " + revoked, always(connect.CodeUnauthenticated)},
		"token from init": {"Bearer " + token, always(0)},
	}
	for _, r := range tokenRoles {
		holders[string(r)] = holder{"Bearer " + h.createToken(string(r), r), func(path string) connect.Code {
			if r == roleAdmin || slices.Contains(strings.Fields(granted[r]), path[strings.LastIndex(path, "/")+1:]) {
				return 0
			}
			return connect.CodePermissionDenied
		}}
	}
	return holders
}

// dialect sends an empty message to a path, and returns the code that it ends with.
type dialect func(t *testing.T, path, authorization string) connect.Code

func (h *harness) protocols() map[string]dialect {
	var first, second http.Protocols
	first.SetHTTP1(true)
	second.SetHTTP2(true)
	second.SetUnencryptedHTTP2(true)
	all := map[string]dialect{"stock gRPC": h.overGRPC}
	for version, protocols := range map[string]*http.Protocols{"HTTP/1.1": &first, "HTTP/2": &second} {
		web := &http.Client{Transport: &http.Transport{Protocols: protocols, TLSClientConfig: h.tls.Clone()}}
		h.t.Cleanup(web.CloseIdleConnections)
		all["JSON over "+version] = h.overConnect(web, connect.WithProtoJSON())
		all["Connect over "+version] = h.overConnect(web)
		all["gRPC-Web over "+version] = h.overConnect(web, connect.WithGRPCWeb())
	}
	return all
}

func (h *harness) overConnect(web *http.Client, options ...connect.ClientOption) dialect {
	return func(t *testing.T, path, authorization string) connect.Code {
		c, request := connect.NewClient[emptypb.Empty, emptypb.Empty](web, h.url+path, options...), connect.NewRequest(&emptypb.Empty{})
		request.Header().Set("Authorization", authorization)
		if streams[path] == nil {
			_, err := c.CallUnary(t.Context(), request)
			return connect.CodeOf(err)
		}
		stream, err := c.CallServerStream(t.Context(), request)
		must(t, err)
		defer stream.Close()
		stream.Receive()
		return connect.CodeOf(stream.Err())
	}
}

func (h *harness) overGRPC(t *testing.T, path, authorization string) connect.Code {
	ctx, cancel := context.WithCancel(metadata.AppendToOutgoingContext(t.Context(), "authorization", authorization))
	defer cancel()
	s, err := h.grpc.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true}, path)
	must(t, err)
	s.SendMsg(&emptypb.Empty{}) // If the call is refused already, RecvMsg says so.
	return connect.Code(status.Code(s.RecvMsg(&emptypb.Empty{})))
}

// authCode keeps only the codes that refuse a token.
func authCode(code connect.Code) connect.Code {
	if code == connect.CodeUnauthenticated || code == connect.CodePermissionDenied || code == connect.CodeUnimplemented {
		return code
	}
	return 0
}

func TestEveryMethodAgainstEveryHolderOnEveryProtocol(t *testing.T) {
	for _, h := range []*harness{start(t, accept), startTLS(t, accept)} {
		holders := h.holders()
		for protocol, call := range h.protocols() {
			for name, holder := range holders {
				for _, path := range procedures() {
					if got, want := authCode(call(t, path, holder.authorization)), holder.want(path); got != want {
						t.Errorf("%s%s, %s, %s: got %v, want %v", h.url, path, protocol, name, got, want)
					}
				}
			}
		}
	}
}

// The holder of a good token has the connection taken over from net/http. That
// must vouch for nobody who follows, as the clients of a proxy do.
func TestEveryHolderAgainstAConnectionOfBets(t *testing.T) {
	h := start(t, accept)
	c := h.dial()
	for _, holder := range h.holders() {
		c.send(rawBet(placeJSON, ""))
		wantJSON(t, c.next(), placedOut)
		c.send(strings.Replace(rawBet(placeJSON, ""), "Bearer "+token, holder.authorization, 1))
		if want := holder.want(homewardv1connect.BetServicePlaceBetProcedure); want == 0 {
			wantJSON(t, c.next(), placedOut)
		} else {
			wantError(t, c.next(), want.String(), "token")
		}
	}
}

// loneNode has nothing to tell a console.
type loneNode struct{ *registrytest.Memory }

func (loneNode) TakeEvents() []driver.Event       { return nil }
func (loneNode) TakeSample() []driver.Pick        { return nil }
func (loneNode) SendNote(topology.NodeID, []byte) {}
func (loneNode) Notes() <-chan []byte             { return nil }

func TestEveryPageThatNeedsATokenAgainstEveryHolder(t *testing.T) {
	h := start(t, hold)
	defer h.server.OpenConsole(loneNode{&h.Memory}).Close()
	for name, holder := range h.holders() {
		for _, path := range []string{"/debug/pprof/goroutine", console.ViewPath} {
			r := h.do(http.DefaultClient, "GET", path, "", "Authorization", holder.authorization)
			if allowed := holder.want(path) == 0; allowed != (r.StatusCode == http.StatusOK) {
				t.Errorf("%s, %s: got %s", path, name, r.Status)
			}
		}
	}
}

func TestANodeThatMayBeBehindGivesNoFinalAnswerAboutAToken(t *testing.T) {
	h := start(t, accept)
	holders := h.holders()
	h.Behind.Store(true)
	for _, path := range procedures() {
		for _, name := range []string{"admin", "unknown token", "revoked token"} {
			got := h.overGRPC(t, path, holders[name].authorization)
			if refused := got == connect.CodeUnavailable; refused == (name == "admin" && allowStaleTokens[path]) {
				t.Errorf("%s, %s: got %v", path, name, got)
			}
		}
	}
	wantError(t, h.post("BetService/PlaceBet", placeJSON), "unavailable", "just started")
}

// manage calls AccessService as the holder of the token from init.
func (h *harness) manage(method, body string) response {
	h.t.Helper()
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: h.tls.Clone(), DisableKeepAlives: true}}
	return h.do(web, "POST", "/homeward.v1.AccessService/"+method, body, "Authorization", "Bearer "+token)
}

func (h *harness) createToken(name string, r role) string {
	h.t.Helper()
	var created struct{ Secret string }
	answer := h.manage("CreateToken", fmt.Sprintf(`{"token":{"name":%q,"role":%q}}`, name, r))
	if err := json.Unmarshal([]byte(answer.body), &created); err != nil || created.Secret == "" {
		h.t.Fatalf("got %s %s", answer.Status, answer.body)
	}
	return created.Secret
}

func (h *harness) revokeToken(name string) {
	h.t.Helper()
	if answer := h.manage("RevokeToken", fmt.Sprintf(`{"name":%q}`, name)); answer.StatusCode != http.StatusOK {
		h.t.Fatalf("got %s %s", answer.Status, answer.body)
	}
}
