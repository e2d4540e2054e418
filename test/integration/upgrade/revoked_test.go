package upgrade

import (
	"errors"

	"github.com/kestrel-odds/homeward/client"
	"github.com/kestrel-odds/homeward/test/harness"
)

// mustDeny requires that every bet of a revoked token is denied, and leaves no record.
//
// A denial speaks for one attempt. So the SDK leaves the bet in doubt if it had made another, as it does when a node
// has just started, or is slower than a hedge. New bets are sent until one is denied outright.
func (c *cluster) mustDeny(revoked, wallet *client.Client) {
	c.t.Helper()
	harness.Await(c.t, "a revoked token's bet to be denied outright", func() error {
		b := bet(client.NewRequestID())
		_, placed := revoked.PlaceBet(c.t.Context(), b)
		cause := placed
		doubt, inDoubt := errors.AsType[*client.InDoubtError](placed)
		if inDoubt {
			cause = doubt.Cause
		}
		harness.Must(c.t, harness.Expect(errors.Is(cause, client.ErrDenied), "a token that had been revoked got %v", placed))

		receipt, err := wallet.ResolveBet(c.t.Context(), client.Key{Market: b.Market, Account: b.Account, RequestID: b.RequestID})
		harness.Must(c.t, err)
		harness.Must(c.t, harness.Expect(receipt.Outcome == client.Aborted, "a revoked token's bet has the record %v", receipt))
		return harness.Expect(!inDoubt, "got %v", placed)
	})
}
