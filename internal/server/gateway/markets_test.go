package gateway

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/core/ledger"
	"github.com/kestrel-odds/homeward/internal/core/shard"
)

func TestCheckOnlyPassesNoMarketThatItsOwnerHasNotRead(t *testing.T) {
	for want, code := range map[string]shard.Code{"unavailable": shard.Unavailable, "resource_exhausted": shard.Overloaded} {
		h := start(t, func(r *ledger.Request) *shard.Answer {
			if r.Local { // This replica is behind.
				return &shard.Answer{Reading: &shard.Reading{}}
			}
			return &shard.Answer{Code: code}
		})
		wantError(t, h.post("MarketService/CheckMarkets", `{"markets":[{"id":"north.old","selections":2}]}`), want, "send it again")
	}
}
