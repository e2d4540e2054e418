package sdk

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-odds/homeward/client"
)

// A node of protocol 13 would ignore each of these fields, and answer another request. The fake cluster has that protocol in force.
func TestNoFieldIsSentThatANodeMayIgnore(t *testing.T) {
	simulate(t, func(t *testing.T, f *fakeCluster, options client.Options) {
		c, later := f.connect(options), time.Now().Add(time.Hour)
		_, exclusion := c.SetAccountStatus(t.Context(), client.AccountChange{Account: "north.ana", Status: client.AccountExcluded, Until: later})
		_, backwards := c.ReadAccount(t.Context(), client.AccountRead{Account: "north.ana", Limit: 1, NewestFirst: true})
		_, byTime := c.ReadAccount(t.Context(), client.AccountRead{Account: "north.ana", Limit: 1, Before: later})
		_, _, remaining := c.GetRemaining(t.Context(), client.Key{Market: "north.final", Account: "ana", RequestID: "b"})
		errs := []error{exclusion, backwards, byTime, remaining}
		inBulk := []client.Request{
			client.AccountChange{Account: "north.ana", Status: client.AccountExcluded, Until: later},
			client.AccountRead{Account: "north.ana", Limit: 1, Since: later},
		}
		err := c.SendAll(t.Context(), slices.Values(inBulk), func(_ client.Request, r client.Result) error {
			errs = append(errs, r.Err)
			return nil
		})
		if err != nil || len(errs) != 6 {
			t.Fatalf("SendAll got %v, after %d results in all", err, len(errs))
		}
		for i, err := range errs {
			if !errors.Is(err, client.ErrInvalid) || !strings.Contains(err.Error(), "nothing was sent") {
				t.Errorf("call %d got %v", i, err)
			}
		}
	})
}
