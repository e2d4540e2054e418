package sdk

import (
	"context"
	"errors"
	"testing"

	"github.com/kestrel-odds/homeward/client"
)

func TestSendAllKeepsTwiceAsManyOpenIfTheyTakeTwoRoundTrips(t *testing.T) {
	for account, want := range map[string]int{"ana": 6000, "north.ana": 12_000} {
		simulate(t, func(t *testing.T, f *fakeCluster, o client.Options) {
			c := f.connect(o)
			f.each("", (*fakeNode).pause)
			ctx, cancel := context.WithTimeout(t.Context(), commit)
			defer cancel()
			taken := 0
			err := c.SendAll(ctx, func(yield func(client.Request) bool) {
				for yield(client.Payout{Market: "north.m", Account: account, RequestID: "p", Amount: 1}) {
				}
			}, func(client.Request, client.Result) error { taken++; return nil })
			if taken != want || !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("it took %d payouts to %s, not %d, and ended with %v", taken, account, want, err)
			}
		})
	}
}
