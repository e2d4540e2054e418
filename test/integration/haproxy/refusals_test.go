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
