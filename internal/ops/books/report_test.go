package books

import (
	"strings"
	"testing"

	"github.com/kestrel-odds/homeward/internal/base/topology"
	"github.com/kestrel-odds/homeward/internal/core/ledger"
)

func TestAnOverdraftIsNotPutDownToLostStakesAlone(t *testing.T) {
	var text strings.Builder
	b := new(ledger.Books)
	b.SetOverdrawn("north.final", 2000)
	err := newReport(map[topology.ShardID]*ledger.Books{topology.Shard(topology.North, 0): b}, nil, nil).Print(&text)
	if said := text.String(); err != nil || !strings.Contains(said, "bets or a reversal") || strings.Contains(said, "no money was made") {
		t.Errorf("got %v and\n%s", err, said)
	}
}

// Nothing tells such a ledger from one that never had an account.
func TestAHoldFailsTheCheckThoughEveryAccountWasLost(t *testing.T) {
	shards := map[topology.ShardID]*ledger.Books{}
	for _, id := range topology.Shards(1) {
		shards[id] = &ledger.Books{OnHold: true}
	}
	if r := newReport(shards, nil, nil); !r.OnHold || r.Err() == nil {
		t.Errorf("the check passes: %+v", r)
	}
}
