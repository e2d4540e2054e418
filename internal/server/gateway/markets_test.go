package gateway

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/call"
	"github.com/kestrel-odds/homeward/internal/core/schema"
)

func TestCheckOnlyPassesNoMarketThatItsOwnerHasNotRead(t *testing.T) {
	for want, code := range map[string]call.Code{"unavailable": call.Unavailable, "resource_exhausted": call.Overloaded} {
		h := start(t, func(r *schema.Request) *call.Answer {
			if r.Local { // This replica is behind.
				return &call.Answer{Reading: &call.Reading{}}
			}
			return &call.Answer{Code: code}
		})
		wantError(t, h.post("MarketService/CheckMarkets", `{"markets":[{"id":"north.old","selections":2}]}`), want, "send it again")
	}
}
