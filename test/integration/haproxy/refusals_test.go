package haproxy

import (
	"net/http"
	"testing"

	"connectrpc.com/connect"

	pb "github.com/kestrel-odds/homeward/api/homeward/v1"
	"github.com/kestrel-odds/homeward/api/homeward/v1/homewardv1connect"
	"github.com/kestrel-odds/homeward/test/harness"
)

// North may have committed a bet before it fell silent, and the token may have been revoked since.
// The client sent the bet once, so it would take South's refusal to mean that nothing was recorded.
func TestASecondAttemptThatIsRefusedItsTokenLeavesTheBetUndecided(t *testing.T) {
	// North is never marked down, so each of its bets is sent there first.
	p, stats := startWithStats(t, "fall 2", "fall 1000000")
	harness.Await(t, "every node to pass its probes", func() error { return expectEveryNodeUp(t, stats) })
	p.Fault("pause", "north")
	defer p.Fault("resume", "north")

	revoked := &http.Client{Transport: withToken{p.web.Transport.(withToken).next, "revoked"}}
	for dialect, options := range dialects {
		bets := homewardv1connect.NewBetServiceClient(revoked, p.url, options...)
		place := func(market string) error {
			_, err := bets.PlaceBet(t.Context(), connect.NewRequest(&pb.PlaceBetRequest{Market: market}))
			return err
		}
		harness.Await(t, "a first attempt to be refused, as "+dialect, func() error {
			err := place("south.final")
			return harness.Expect(connect.CodeOf(err) == connect.CodeUnauthenticated, "got %v", err)
		})
		if err := place("north.final"); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("as %s, a bet that North may have accepted got %v", dialect, err)
		}
	}
}

// If a node's connection breaks under a call, HAProxy may tell the client's library that the call was not taken.
// That sends it again, and to the proxy it is a first attempt.
func TestAWriteThatIsRefusedJustAfterARevocationIsUndecided(t *testing.T) {
	p := start(t)
	access := homewardv1connect.NewAccessServiceClient(p.web, p.URL("north-1"))
	created, err := access.CreateToken(t.Context(), connect.NewRequest(&pb.CreateTokenRequest{Token: &pb.Token{Name: "wallet", Role: "bets"}}))
	harness.Must(t, err)
	_, err = access.RevokeToken(t.Context(), connect.NewRequest(&pb.RevokeTokenRequest{Name: "wallet"}))
	harness.Must(t, err)

	revoked := &http.Client{Transport: withToken{p.web.Transport.(withToken).next, created.Msg.Secret}}
	for dialect, options := range dialects {
		bets := homewardv1connect.NewBetServiceClient(revoked, p.url, options...)
		harness.Await(t, "a read to be refused, as "+dialect, func() error {
			_, err := bets.GetBet(t.Context(), connect.NewRequest(&pb.GetBetRequest{Market: "north.final"}))
			return harness.Expect(connect.CodeOf(err) == connect.CodeUnauthenticated, "got %v", err)
		})
		if _, err := bets.PlaceBet(t.Context(), connect.NewRequest(&pb.PlaceBetRequest{Market: "north.final"})); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("as %s, a bet got %v", dialect, err)
		}
		if err := sendEmptyItem(bets.PlaceBets(t.Context())); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("as %s, a stream got %v", dialect, err)
		}
	}
}
