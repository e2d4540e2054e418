package books

import (
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

// Nothing tells such a ledger from one that never had an account.
func TestAHoldFailsTheCheckThoughEveryAccountWasLost(t *testing.T) {
	shards := map[topology.ShardID]*ledger.Books{}
	for _, id := range topology.Shards(1) {
		shards[id] = &ledger.Books{OnHold: true}
	}
	if r := newReport(shards, nil); !r.OnHold || r.Err() == nil {
		t.Errorf("the check passes: %+v", r)
	}
}
